package io.idgraph.control.api;

import io.idgraph.platform.LoopIds;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;

/**
 * What each loop of a node says of itself when it joins.
 *
 * @param address where other nodes reach it, as {@code host:port}
 * @param url where clients reach it
 * @param zone a name shared by machines that may fail together, or empty
 * @param cores this loop's share of the node's
 * @param memoryBytes the memory that the process may use, which its loops share as they need it
 * @param loops how many the node runs
 */
public record NodeInfo(String id, String address, String url, String zone, int cores, long memoryBytes, int loops) {
    /** The number of further loops is stored above the cores, where releases up to 0.4.0 have zeros. */
    private static final int CORE_BITS = 16;

    /** A node of one loop. */
    public NodeInfo(String id, String address, String url, String zone, int cores, long memoryBytes) {
        this(id, address, url, zone, cores, memoryBytes, 1);
    }

    public static NodeInfo read(ByteReader in) {
        String id = in.string();
        String address = in.string();
        String url = in.string();
        String zone = in.string();
        int counts = in.smallVarint();
        return new NodeInfo(id, address, url, zone, counts % (1 << CORE_BITS), in.varint(), 1 + (counts >> CORE_BITS));
    }

    public void writeTo(ByteWriter out) {
        out.string(id).string(address).string(url).string(zone);
        out.varint(cores + ((long) (loops - 1) << CORE_BITS)).varint(memoryBytes);
    }

    /** One of the loops of this whole node. */
    public NodeInfo loop(int index, int count) {
        return new NodeInfo(LoopIds.of(id, index), address, url, zone, Math.max(1, cores / count), memoryBytes, count);
    }
}
