package io.idgraph.control.api;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;

/**
 * What one of a node's {@linkplain io.idgraph.platform.LoopIds loops} says of itself when it joins.
 *
 * @param address where other nodes reach it, as {@code host:port}
 * @param url where clients reach the node
 * @param zone a name shared by machines that may fail together, or empty
 * @param cores this loop's share, as is {@code memoryBytes}
 * @param endpoint where clients reach this very loop
 * @param loops how many the node has
 */
public record NodeInfo(
        String id, String address, String url, String zone, int cores, long memoryBytes, String endpoint, int loops) {
    /** For a node with one loop. */
    public NodeInfo(String id, String address, String url, String zone, int cores, long memoryBytes) {
        this(id, address, url, zone, cores, memoryBytes, url, 1);
    }

    public static NodeInfo read(ByteReader in) {
        NodeInfo node = readWithoutLoops(in);
        return new NodeInfo(
                node.id,
                node.address,
                node.url,
                node.zone,
                node.cores,
                node.memoryBytes,
                in.string(),
                in.smallVarint());
    }

    /** As releases up to 0.2.0 stored it. */
    public static NodeInfo readWithoutLoops(ByteReader in) {
        return new NodeInfo(in.string(), in.string(), in.string(), in.string(), in.smallVarint(), in.varint());
    }

    public void writeTo(ByteWriter out) {
        out.string(id).string(address).string(url).string(zone).varint(cores).varint(memoryBytes);
        out.string(endpoint).varint(loops);
    }
}
