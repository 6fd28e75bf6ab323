package io.idgraph.cluster.write.request;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;

/**
 * Names one request of a client in all the copies that its gateway sends.
 *
 * @param node a hash of the gateway's node ID, in one of a few series that its starts take in turn
 * @param life random for each start of that node
 * @param number rises. From the second level its upper bits are the second in which the request began
 * @param oldestOpen the gateway waits for none of its requests with a lower number
 */
public record RequestId(int node, long life, long number, long oldestOpen) {
    private static final int BITS_PER_SECOND = 20;

    /** That of 1978. No gateway counts this far by itself. */
    private static final long FIRST_DATED = 1L << 48;

    static long firstNumberAt(long millis) {
        return (millis / 1_000) << BITS_PER_SECOND;
    }

    static boolean isDated(long number) {
        return number >= FIRST_DATED;
    }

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
