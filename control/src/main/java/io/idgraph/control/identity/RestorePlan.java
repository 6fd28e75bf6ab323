package io.idgraph.control.identity;

import io.idgraph.control.catalog.Catalog;
import io.idgraph.control.catalog.Change;
import io.idgraph.control.catalog.ShardEntry;
import io.idgraph.replication.Restart;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * How a restored cluster goes on: under a new ID, with each group restarted from its best log.
 *
 * @param generation that of every group
 * @param era the time in seconds that positions and profile IDs leap to
 * @param groups the three members of each, of which the first has the best log
 */
public record RestorePlan(
        ClusterId cluster,
        int generation,
        int era,
        boolean keepsKeys,
        NavigableMap<String, Participant> participants,
        NavigableMap<Integer, List<String>> groups) {

    /** A node of the plan, by the number of its {@link Seal}. */
    public record Participant(long seal, String address) {}

    public static RestorePlan read(ByteReader in) {
        var plan = new RestorePlan(
                ClusterId.read(in), in.smallVarint(), in.smallVarint(), in.bool(), new TreeMap<>(), new TreeMap<>());
        in.list(item -> plan.participants.put(item.string(), new Participant(item.i64(), item.string())));
        in.list(item -> plan.groups.put(item.smallVarint(), item.list(ByteReader::string)));
        return plan;
    }

    public void writeTo(ByteWriter out) {
        out.add(cluster::writeTo).varint(generation).varint(era).bool(keepsKeys);
        out.list(
                participants.entrySet(),
                (node, item) -> item.string(node.getKey())
                        .i64(node.getValue().seal())
                        .string(node.getValue().address()));
        out.list(groups.entrySet(), (group, item) -> item.varint(group.getKey()).strings(group.getValue()));
    }

    public boolean names(String node, Seal seal) {
        Participant named = participants.get(node);
        return named != null && named.seal() == seal.number();
    }

    /** A stand-in that came too late has no data, so it joins as any empty node does. */
    public boolean admits(String node, Seal seal) {
        return seal.isStandIn() || names(node, seal);
    }

    public @Nullable Restart restartOf(int group) {
        List<String> members = groups.get(group);
        return members == null ? null : new Restart(generation, era, members);
    }

    /** Whether this copy of the directory is still from before the restore. */
    public boolean isAwaitedBy(Catalog copy) {
        return copy.generationOf(ShardEntry.CONTROL_GROUP) < generation;
    }

    /** Brings the newest directory that was left into line with this plan. */
    public void applyTo(Catalog catalog, RandomGenerator random) {
        catalog.beginAgain(era, random);
        groups.forEach((id, members) -> {
            if (catalog.group(id) == null) {
                catalog.apply(new Change.ShardCreated(
                        new ShardEntry(id, List.of(), true, members, members, generation, catalog.version())));
            }
            catalog.apply(new Change.ReplicasSeen(id, members, generation, catalog.version()));
            catalog.apply(new Change.ReplicasWanted(id, members));
        });
        catalog.apply(new Change.ClusterRestored(
                keepsKeys,
                List.copyOf(groups.tailMap(ShardEntry.CONTROL_GROUP + 1).keySet())));
    }
}
