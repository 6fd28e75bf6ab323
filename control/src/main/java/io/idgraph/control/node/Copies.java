package io.idgraph.control.node;

import io.idgraph.control.catalog.Catalog;
import io.idgraph.control.catalog.Lists;
import io.idgraph.control.catalog.ShardEntry;
import io.idgraph.replication.Member;
import io.idgraph.replication.Replicas;
import io.idgraph.replication.Stall;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Which nodes of a {@link StallSurvey} have which shards. A shard of which none has a copy has no replica to report it. */
final class Copies {
    private final Set<String> haveReadTheirDisks = new HashSet<>();
    private final Set<Integer> held = new HashSet<>();
    private final Map<Integer, List<String>> lackedBy = new TreeMap<>();
    private final Map<Integer, List<String>> listedOn = new TreeMap<>();

    /** The open shards, or the control group, that the catalog has on this node and that its disk lacks. */
    static Stream<ShardEntry> lacked(Replicas replicas, Catalog catalog) {
        Member self = replicas.self();
        return self == null
                ? Stream.empty()
                : catalog.groups().stream()
                        .filter(shard -> !catalog.isUnborn(shard.id())
                                && shard.replicas().contains(self.node())
                                && !replicas.copies().contains(shard.id()));
    }

    static void write(Replicas replicas, Catalog catalog, ByteWriter out) {
        Lists.writeShards(replicas.copies(), out);
        out.list(
                lacked(replicas, catalog).toList(),
                (shard, item) -> item.varint(shard.id()).strings(shard.nodes()));
        out.bool(replicas.self() != null);
    }

    /** The reopened group needs a majority. */
    static void acceptLoss(Stall stall, List<String> gone, Replicas replicas, Catalog catalog) {
        if (stall.group() != ShardEntry.CONTROL_GROUP
                && stall.forgetful().size() > 1
                && gone.containsAll(stall.absent())
                && isToFoundAgain(stall, replicas)) {
            lacked(replicas, catalog)
                    .filter(shard -> shard.id() == stall.group())
                    .findFirst()
                    .ifPresent(shard -> replicas.acceptTotalLoss(shard.id(), shard.replicas(), gone));
        }
    }

    static boolean isToFoundAgain(Stall stall, Replicas replicas) {
        Member self = replicas.self();
        return self != null && stall.best().equals(self.node());
    }

    void read(String node, ByteReader in) {
        held.addAll(Lists.readShards(in));
        for (int left = in.count(); left > 0; left--) {
            int shard = in.smallVarint();
            lackedBy.computeIfAbsent(shard, _ -> new ArrayList<>()).add(node);
            listedOn.put(shard, Lists.readNodes(in));
        }
        if (in.bool()) {
            haveReadTheirDisks.add(node);
        }
    }

    List<Stall> ofShardsWithoutAny() {
        return lackedBy.entrySet().stream()
                .filter(shard -> !held.contains(shard.getKey()))
                .map(shard ->
                        stall(shard.getKey(), shard.getValue().stream().sorted().toList()))
                .toList();
    }

    private Stall stall(int shard, List<String> empty) {
        List<String> absent = listedOn.getOrDefault(shard, List.of()).stream()
                .filter(node -> !haveReadTheirDisks.contains(node))
                .toList();
        return new Stall(
                shard,
                empty.size() > 1 ? Stall.Cause.NO_COPY : Stall.Cause.ABSENT_NODES,
                empty.getFirst(),
                absent,
                empty,
                List.of());
    }
}
