package io.idgraph.platform.system;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Who is at one end of a connection.
 *
 * @param address where it listens
 * @param process drawn at each start, and after being turned away
 * @param beaten the last processes with its ID that a peer has decided against
 * @param express whether this end dialed the connection for express messages
 * @param description for the peer's screen, or null while this node makes no claim to its ID: it is starting, or was turned away
 */
record Hello(
        String node,
        String address,
        long process,
        long uptimeMillis,
        List<Long> beaten,
        boolean express,
        byte @Nullable [] description) {
    static Hello read(ByteReader in) {
        return new Hello(
                in.string(),
                in.string(),
                in.i64(),
                in.varint(),
                in.list(ByteReader::i64),
                in.bool(),
                in.optional(ByteReader::blob));
    }

    void writeTo(ByteWriter out) {
        out.string(node)
                .string(address)
                .i64(process)
                .varint(uptimeMillis)
                .list(beaten, (rival, item) -> item.i64(rival))
                .bool(express)
                .optional(description, (bytes, to) -> to.blob(bytes));
    }
}
