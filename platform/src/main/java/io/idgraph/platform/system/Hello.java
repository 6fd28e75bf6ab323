package io.idgraph.platform.system;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;

/**
 * Who is at one end of a connection.
 *
 * @param address where it listens
 * @param process drawn at each start
 * @param express whether this end dialed the connection for express messages
 */
record Hello(
        String node,
        String address,
        ClusterId cluster,
        Lineage.Origin origin,
        long process,
        long uptimeMillis,
        boolean express) {
    static Hello read(ByteReader in) {
        return new Hello(
                in.string(),
                in.string(),
                ClusterId.read(in),
                Lineage.Origin.read(in),
                in.i64(),
                in.varint(),
                in.bool());
    }

    void writeTo(ByteWriter out) {
        out.string(node)
                .string(address)
                .add(cluster::writeTo)
                .add(origin::writeTo)
                .i64(process)
                .varint(uptimeMillis)
                .bool(express);
    }
}
