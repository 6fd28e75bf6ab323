package io.idgraph.control.placement;

import io.idgraph.control.message.LeaderTransfer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Evens out replicas and leaders over the nodes. */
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

    List<LeaderTransfer> moveLeaders() {
        for (PlannedShard shard : layout.openShards) {
            if (shard.leader != null) {
                shard.leader.leaders.add(leadership(shard));
            }
        }
        Bin.share(layout.availableHosts.stream().map(host -> host.leaders).toList(), layout.floor());
        List<LeaderTransfer> handovers = new ArrayList<>();
        for (PlannedShard shard : layout.openShards) {
            Host leader = shard.leader;
            Weight weight = leadership(shard);
            if (leader != null && leader.isAvailable() && shard.isSound()) {
                shard.hosts.stream()
                        .filter(host ->
                                host.isAvailable() && host.leaders.costOf(weight) < leader.leaders.offerFor(weight))
                        .min(Comparator.comparingDouble(host -> host.leaders.costOf(weight)))
                        .ifPresent(successor -> {
                            leader.leaders.remove(weight);
                            successor.leaders.add(weight);
                            handovers.add(new LeaderTransfer(shard.id(), successor.id()));
                        });
            }
        }
        return handovers;
    }

    private void lighten(Host host) {

        Move best = null;
        for (PlannedShard shard : host.shards) {
            if (shard.takesTenants() && shard.isSound() && layout.canSend(shard)) {
                // An overfull node sheds data at any price. Its targets have room, so nothing comes back.
                double gainMin = host.isOverfull() && shard.weight.bytes() > 0 ? Double.NEGATIVE_INFINITY : 0;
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
        List<Host> staying =
                shard.hosts.stream().filter(host -> !host.equals(from)).toList();
        boolean addsZone = from.isApartFrom(staying);
        Move best = null;
        for (Host to : layout.availableHosts) {
            double gain = offer - to.replicas.costOf(shard.weight);
            if (gain > (best == null ? gainMin : best.gain())
                    && layout.canReceive(to, shard)
                    && (to.hasAmpleRoomFor(shard.weight) || from.isOverfull())
                    && (!addsZone || to.isApartFrom(staying))) {
                best = new Move(shard, to, gain);
            }
        }
        return best;
    }

    private static Weight leadership(PlannedShard shard) {
        return new Weight(0, shard.leaderWork, 1);
    }

    private record Move(PlannedShard shard, Host to, double gain) {}
}
