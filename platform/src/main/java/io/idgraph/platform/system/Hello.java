package io.idgraph.platform.system;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * Who is at one end of a connection.
 *
 * @param address where it listens
 * @param process drawn at each start
 * @param express whether this end dialed the connection for express messages
 * @param description for the peer's screen, or null while this node makes no claim to its ID: it is starting, or was turned away
 */
record Hello(
        String node,
        String address,
        ClusterId cluster,
        Lineage.Origin origin,
        long process,
        long uptimeMillis,
        boolean express,
        byte @Nullable [] description) {
    static Hello read(ByteReader in) {
        return new Hello(
                in.string(),
                in.string(),
                ClusterId.read(in),
                Lineage.Origin.read(in),
                in.i64(),
                in.varint(),
                in.bool(),
                in.optional(ByteReader::blob));
    }

    void writeTo(ByteWriter out) {
        out.string(node)
                .string(address)
                .add(cluster::writeTo)
                .add(origin::writeTo)
                .i64(process)
                .varint(uptimeMillis)
                .bool(express)
                .optional(description, (bytes, to) -> to.blob(bytes));
    }
}
