package io.idgraph.control.catalog;

import io.idgraph.control.api.NodeInfo;
import io.idgraph.platform.LoopIds;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Which cell each node and shard is in. A shard's replicas, and a tenant's home and slices, belong in one cell, so a
 * node talks to few others however large the cluster is. A node's loops share its cell. Whatever was never assigned
 * is in cell 0.
 */
public final class Cells {
    private final Map<String, Integer> ofNodes = new HashMap<>();
    private final Map<Integer, Integer> ofShards = new TreeMap<>();

    public int ofNode(String node) {
        return ofNodes.getOrDefault(LoopIds.nodeOf(node), 0);
    }

    public int ofShard(int shard) {
        return ofShards.getOrDefault(shard, 0);
    }

    void assign(int cell, List<String> nodes, List<Integer> shards) {
        nodes.forEach(node -> ofNodes.put(node, cell));
        shards.forEach(shard -> ofShards.put(shard, cell));
    }

    /** A new node goes where its zone is scarcest, and then to the smallest cell. */
    void admit(NodeInfo newcomer, Collection<NodeEntry> nodes) {
        Map<Integer, Integer> sizes = new TreeMap<>();
        Map<Integer, Integer> inZone = new HashMap<>();
        for (NodeEntry node : nodes) {
            if (node.isActive() && LoopIds.isFirst(node.id())) {
                sizes.merge(ofNode(node.id()), 1, Integer::sum);
                inZone.merge(ofNode(node.id()), node.info().zone().equals(newcomer.zone()) ? 1 : 0, Integer::sum);
            }
        }
        sizes.keySet().stream()
                .min(Comparator.comparing((Integer cell) -> inZone.getOrDefault(cell, 0))
                        .thenComparing(cell -> sizes.getOrDefault(cell, 0)))
                .ifPresent(cell -> ofNodes.put(newcomer.id(), cell));
    }

    void restore(ByteReader in) {
        in.list(item -> ofNodes.put(item.string(), item.smallVarint()));
        in.list(item -> ofShards.put(item.smallVarint(), item.smallVarint()));
    }

    void writeTo(ByteWriter out) {
        out.list(
                new TreeMap<>(ofNodes).entrySet(),
                (node, item) -> item.string(node.getKey()).varint(node.getValue()));
        out.list(
                ofShards.entrySet(),
                (shard, item) -> item.varint(shard.getKey()).varint(shard.getValue()));
    }
}
