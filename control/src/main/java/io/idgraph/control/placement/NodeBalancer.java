package io.idgraph.control.placement;

import io.idgraph.control.placement.Observations.Relief;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Evens out replicas over the nodes of each cell. */
final class NodeBalancer {
    private final Layout layout;

    NodeBalancer(Layout layout) {
        this.layout = layout;
    }

    /** The most strained nodes go first, and each gives up at most one replica in a round. */
    void moveReplicas() {
        layout.hosts.stream()
                .filter(host -> host.isAvailable() || shedsForCpu(host))
                .sorted(Comparator.comparingDouble(host -> -host.replicas.strain()))
                .toList()
                .forEach(this::lighten);
    }

    private void lighten(Host host) {
        // A nearly full node sheds data at any price but a zone. Its targets have room, so nothing comes back.
        boolean mustShed = host.isAbove(Fill.AMPLE);

        Move best = null;
        for (PlannedShard shard : host.shards) {
            boolean relieves = (mustShed && shard.weight.takesMemory()) || shedsForCpu(host);
            if (shard.takesTenants() && shard.isSoundWithout(host) && layout.canSend(shard)) {
                double gainMin = relieves ? Double.NEGATIVE_INFINITY : 0;
                Move move = bestMove(shard, host, best == null ? gainMin : Math.max(gainMin, best.gain()));
                best = move == null ? best : move;
            }
        }
        if (best != null) {
            layout.moveReplica(best.shard(), host, best.to());
        }
    }

    private @Nullable Move bestMove(PlannedShard shard, Host from, double gainMin) {
        double offer = from.replicas.offerFor(shard.weight);
        // A node that is neither hot nor full gives up only what it would if no shard had any work.
        boolean mustShed = shedsForCpu(from) || from.isAbove(Fill.AMPLE);
        var idle = new Weight(shard.weight.bytes(), 0, shard.weight.count());
        Fill fill = shard.weight.takesMemory() ? fillToRelieve(from) : Fill.AMPLE;
        Move best = null;
        for (Host to : new ReplicaTargets(layout, shard).within(fill)) {
            double gain = offer - to.replicas.costOf(shard.weight);
            if (gain > (best == null ? gainMin : best.gain())
                    && (mustShed
                            || (from.effort.mayShedWork() && to.effort.hasTimeToSpare())
                            || to.replicas.costOf(idle) < from.replicas.offerFor(idle))
                    && layout.canReceive(to)
                    && keepsZones(shard, from, to)) {
                best = new Move(shard, to, gain);
            }
        }
        return best;
    }

    private static boolean shedsForCpu(Host host) {
        return host.needsRelief() && host.effort.relief() == Relief.REPLICAS;
    }

    /** A target may be filled up to the level that the node is above, so the replica never comes back. */
    private static Fill fillToRelieve(Host host) {
        if (host.isAbove(Fill.FULL)) {
            return Fill.FULL;
        }
        return host.isAbove(Fill.TIGHT) ? Fill.TIGHT : Fill.AMPLE;
    }

    private static boolean keepsZones(PlannedShard shard, Host from, Host to) {
        List<Host> staying = shard.hostsWithout(from);
        return !from.isApartFrom(staying) || to.isApartFrom(staying);
    }

    private record Move(PlannedShard shard, Host to, double gain) {}
}
