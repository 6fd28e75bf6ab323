package io.idgraph.control.api;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;

/**
 * What a node says of itself when it joins.
 *
 * @param address where other nodes reach it, as {@code host:port}
 * @param url where clients reach it
 * @param zone a name shared by machines that may fail together, or empty
 * @param memoryBytes the memory that the process may use
 */
public record NodeInfo(String id, String address, String url, String zone, int cores, long memoryBytes) {
    public static NodeInfo read(ByteReader in) {
        return new NodeInfo(in.string(), in.string(), in.string(), in.string(), in.smallVarint(), in.varint());
    }

    public void writeTo(ByteWriter out) {
        out.string(id).string(address).string(url).string(zone).varint(cores).varint(memoryBytes);
    }
}
