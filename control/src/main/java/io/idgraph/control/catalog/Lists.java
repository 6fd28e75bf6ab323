package io.idgraph.control.catalog;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.List;

/** The encoding of lists of node IDs and of shard IDs. */
public final class Lists {
    private Lists() {}

    public static List<String> readNodes(ByteReader in) {
        return List.copyOf(in.list(ByteReader::string));
    }

    public static void writeNodes(List<String> nodes, ByteWriter out) {
        out.strings(nodes);
    }

    public static List<Integer> readShards(ByteReader in) {
        return List.copyOf(in.list(ByteReader::smallVarint));
    }

    public static void writeShards(List<Integer> shards, ByteWriter out) {
        out.list(shards, (shard, item) -> item.varint(shard));
    }
}
