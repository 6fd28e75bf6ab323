package io.idgraph.control.placement;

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
        layout.availableHosts.stream()
                .sorted(Comparator.comparingDouble(host -> -host.replicas.strain()))
                .toList()
                .forEach(this::lighten);
    }

    private void lighten(Host host) {

        Move best = null;
        for (PlannedShard shard : host.shards) {
            if (shard.takesTenants() && shard.isSound() && layout.canSend(shard) && !shard.equals(host.reservedFor)) {
                // A nearly full node sheds data at any price. Its targets have room, so nothing comes back.
                double gainMin =
                        host.reservedFor != null || (!host.hasAmpleRoomFor(Weight.NONE) && shard.weight.bytes() > 0)
                                ? Double.NEGATIVE_INFINITY
                                : 0;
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
        List<Host> staying = shard.hostsBut(from);
        // A node that is neither hot nor full gives up only what it would if no shard had any work.
        boolean mayShed = from.effort.mayShedWork() || from.reservedFor != null || !from.hasAmpleRoomFor(Weight.NONE);
        var idle = new Weight(shard.weight.bytes(), 0, shard.weight.count());
        boolean addsZone = from.isApartFrom(staying);
        Move best = null;
        for (Host to : layout.availableFor(shard)) {
            double gain = offer - to.replicas.costOf(shard.weight);
            if (gain > (best == null ? gainMin : best.gain())
                    && (mayShed || to.replicas.costOf(idle) < from.replicas.offerFor(idle))
                    && layout.canReceive(to, shard)
                    && to.reservedFor == null
                    && (to.hasAmpleRoomFor(shard.weight) || from.isOverfull())
                    && (addsZone ? to.isApartFrom(staying) : !to.sharesMachineWith(staying))) {
                best = new Move(shard, to, gain);
            }
        }
        return best;
    }

    private record Move(PlannedShard shard, Host to, double gain) {}
}
