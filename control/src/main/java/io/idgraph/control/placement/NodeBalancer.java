package io.idgraph.control.placement;

import io.idgraph.control.placement.Observations.Relief;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Evens out replicas over the nodes of each cell. */
final class NodeBalancer {
    /** Under load. */
    private static final double BYTES_COPIED_PER_SECOND = 10 << 20;

    /** A machine that has been starved for this long, beyond twice its cell's usual, gets no replica that could stay put. */
    private static final double STARVED_SECONDS_WHEN_UNFIT = 30;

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
        Move best = null;
        for (PlannedShard shard : host.shards) {
            Reason reason = reasonToMove(shard, host);
            if (reason != null && shard.takesTenants() && shard.isSoundWithout(host) && layout.canSend(shard)) {
                double gainMin = reason == Reason.EVENNESS ? 0 : Double.NEGATIVE_INFINITY;
                Move move = bestMove(shard, host, reason, best == null ? gainMin : Math.max(gainMin, best.gain()));
                best = move == null ? best : move;
            }
        }
        if (best != null) {
            layout.moveReplica(best.shard(), host, best.to());
        }
    }

    /** A busy home's writes are slowed while a new replica catches up, so it is moved only off a starved machine. */
    private static @Nullable Reason reasonToMove(PlannedShard shard, Host host) {
        if (!shard.isKept && host.isAbove(Fill.AMPLE) && shard.weight.takesMemory()) {
            return Reason.ROOM;
        }
        if (shedsForCpu(host)) {
            return Reason.CPU;
        }
        if (shard.isKept || host.effort.isStarved()) {
            return null;
        }
        return host.keptFor != null && host.keptFor.isBeingCleared ? Reason.BUSY_HOME : Reason.EVENNESS;
    }

    private @Nullable Move bestMove(PlannedShard shard, Host from, Reason reason, double gainMin) {
        double offer = from.replicas.offerFor(shard.weight);
        Fill fill = shard.weight.takesMemory() ? fillToRelieve(from) : Fill.AMPLE;
        double usualSeconds = from.cell.usualStarvedSeconds();
        List<Host> targets = new ReplicaTargets(layout, shard)
                .within(fill).stream()
                        .filter(to -> keepsZones(shard, from, to) && isWorthIt(shard, from, to, reason, usualSeconds))
                        .toList();
        Move best = null;
        for (Host to : Host.preferred(targets)) {
            double gain = offer - to.replicas.costOf(shard.weight);
            if (gain > (best == null ? gainMin : best.gain()) && layout.canReceive(to)) {
                best = new Move(shard, to, gain);
            }
        }
        return best;
    }

    private static boolean isWorthIt(PlannedShard shard, Host from, Host to, Reason reason, double usualSeconds) {
        // A node that is not hot gives up only what it would if no shard had any work.
        var idle = new Weight(shard.weight.bytes(), 0, shard.weight.count());
        double secondsThereAndBack = 2 * shard.weight.bytes() / BYTES_COPIED_PER_SECOND;
        // Being no worse than the giver is not enough, or two bad machines would pass their data back and forth.
        boolean isFit =
                to.effort.isAsSteadyAs(from.effort) && !to.effort.isWorseThan(usualSeconds, STARVED_SECONDS_WHEN_UNFIT);
        return switch (reason) {
            case CPU ->
                to.keptFor == null
                        && to.effort.mayRelieve(from.effort, secondsThereAndBack)
                        && from.effort.isWorseThan(usualSeconds, secondsThereAndBack);
            case ROOM -> from.isAbove(Fill.TIGHT) || isFit;
            case BUSY_HOME -> isFit && to.keptFor == null && to.effort.hasTimeToSpare();
            case EVENNESS ->
                isFit
                        && to.keptFor == null
                        && ((from.effort.mayShedWork() && to.effort.hasTimeToSpare())
                                || to.replicas.costOf(idle) < from.replicas.offerFor(idle));
        };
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

    private enum Reason {
        CPU,
        /** A nearly full node sheds data at any price but a zone. Its targets have room, so nothing comes back. */
        ROOM,
        BUSY_HOME,
        EVENNESS
    }

    private record Move(PlannedShard shard, Host to, double gain) {}
}
