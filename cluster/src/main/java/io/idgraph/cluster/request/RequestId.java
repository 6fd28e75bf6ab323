package io.idgraph.cluster.request;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;

/**
 * Names one request of a client in all the copies that its gateway sends.
 *
 * @param node a hash of the gateway's node ID, in one of a few series that its starts take in turn
 * @param life random for each start of that node
 * @param oldestOpen the gateway waits for none of its requests with a lower number
 */
public record RequestId(int node, long life, long number, long oldestOpen) {
    public static RequestId read(ByteReader in) {
        int node = in.i32();
        long life = in.i64();
        long number = in.varint();
        return new RequestId(node, life, number, number - in.varint());
    }

    public ByteWriter writeTo(ByteWriter out) {
        return out.i32(node).i64(life).varint(number).varint(number - oldestOpen);
    }
}
