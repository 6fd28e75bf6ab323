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
 * @param levels those of its release
 */
public record NodeInfo(
        String id, String address, String url, String zone, int cores, long memoryBytes, int loops, Levels levels) {
    /** The number of further loops is stored above the cores, where releases up to 0.4.0 have zeros. */
    private static final int CORE_BITS = 16;

    /** Added to those counts if the levels follow. Releases up to 0.4.0 stored none. */
    private static final long HAS_LEVELS = 1L << Integer.SIZE;

    /** A node of one loop, and of this release. */
    public NodeInfo(String id, String address, String url, String zone, int cores, long memoryBytes) {
        this(id, address, url, zone, cores, memoryBytes, 1, Levels.OF_THIS_RELEASE);
    }

    public static NodeInfo read(ByteReader in) {
        String id = in.string();
        String address = in.string();
        String url = in.string();
        String zone = in.string();
        long counts = in.varint();
        int cores = (int) counts & ((1 << CORE_BITS) - 1);
        int loops = 1 + ((int) counts >>> CORE_BITS);
        long memoryBytes = in.varint();
        Levels levels = (counts & HAS_LEVELS) == 0 ? new Levels(Levels.FIRST, Levels.FIRST) : Levels.read(in);
        return new NodeInfo(id, address, url, zone, cores, memoryBytes, loops, levels);
    }

    public void writeTo(ByteWriter out) {
        out.string(id).string(address).string(url).string(zone);
        out.varint(cores + ((long) (loops - 1) << CORE_BITS) + HAS_LEVELS);
        out.varint(memoryBytes).add(levels::writeTo);
    }

    public NodeInfo with(Levels next) {
        return new NodeInfo(id, address, url, zone, cores, memoryBytes, loops, next);
    }

    /** One of the loops of this whole node. */
    public NodeInfo loop(int index, int count) {
        return new NodeInfo(
                LoopIds.of(id, index), address, url, zone, Math.max(1, cores / count), memoryBytes, count, levels);
    }
}
