package io.idgraph.control.placement;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Evens out leaderships. A shard can only be led from its three nodes, and with about one shard to a node those are
 * often all taken. So a leadership may go to a node that passes one of its own on, and so forth. Only a
 * node that is hot, or leads two more than another, gives any up. One that is starved of CPU gives up all, and only then
 * does a busy home change its leader.
 */
final class LeaderBalancer {
    private static final int CHAIN_LENGTH_MAX = 4;

    /** Where nodes lead many shards a single handover does, and longer chains would be too many to search. */
    private static final int SHARDS_TRIED_MAX = 2;

    private static final double BUSY_GAP_MIN = 0.25;

    private final Layout layout;

    /** What each node leads and may yet hand over in this round. */
    private final Map<Host, List<PlannedShard>> movable = new HashMap<>();

    /** @param cost the strain that it adds, on all nodes but the one that begins it */
    private record Chain(
            PlannedShard shard,
            Host to,
            double cost,
            @Nullable Chain rest) {}

    LeaderBalancer(Layout layout) {
        this.layout = layout;
    }

    List<LeaderTransfer> run() {
        for (PlannedShard shard : layout.openShards) {
            if (shard.leader != null) {
                shard.leader.leaders.add(weightOf(shard));
                boolean mayMove = shard.leader.needsRelief() || (shard.leader.isAvailable() && !shard.isKept);
                if (mayMove && shard.isSoundWithout(shard.leader)) {
                    movableOn(shard.leader).add(shard);
                }
            }
        }
        for (Cell cell : layout.cells.values()) {
            Bin.share(cell.availableHosts().stream().map(host -> host.leaders).toList(), layout.floor());
        }
        List<LeaderTransfer> handovers = new ArrayList<>();
        for (PlannedShard shard : layout.openShards) {
            Host from = shard.leader;
            if (from != null && movableOn(from).contains(shard)) {
                double offer = from.effort.isStarved() ? Double.MAX_VALUE : from.leaders.offerFor(weightOf(shard));
                Chain chain = offer > 0 ? cheapest(shard, List.of(from), offer) : null;
                for (; chain != null; from = chain.to(), chain = chain.rest()) {
                    movableOn(from).remove(chain.shard());
                    from.leaders.remove(weightOf(chain.shard()));
                    chain.to().leaders.add(weightOf(chain.shard()));
                    handovers.add(
                            new LeaderTransfer(chain.shard().id(), chain.to().id()));
                }
            }
        }
        return handovers;
    }

    /** Null if there is none below the limit. A chain is only looked for if no single handover will do. */
    private @Nullable Chain cheapest(PlannedShard shard, List<Host> visited, double limit) {
        Weight weight = weightOf(shard);
        Host from = visited.getLast();
        List<Host> takers = Host.preferred(shard.hosts.stream()
                .filter(host -> host.isAvailable() && !host.effort.isStarved() && !visited.contains(host))
                .filter(host ->
                        from.effort.isStarved() ? host.effort.mayRelieve(from.effort, 0) : host.welcomesWorkOf(from))
                .toList());
        Chain best = null;
        for (Host to : takers) {
            Host first = visited.getFirst();
            boolean isWanted = mayTakeWorkOf(first, to)
                    || first.effort.isStarved()
                    || to.leaders.load().count() + 1 < first.leaders.load().count();
            double cost = isWanted ? to.leaders.costOf(weight) : Double.POSITIVE_INFINITY;
            best = cost < (best == null ? limit : best.cost()) ? new Chain(shard, to, cost, null) : best;
        }
        if (best != null || visited.size() == CHAIN_LENGTH_MAX) {
            return best;
        }
        for (Host to : takers) {
            List<Host> further = Stream.concat(visited.stream(), Stream.of(to)).toList();
            for (PlannedShard next :
                    movableOn(to).stream().limit(SHARDS_TRIED_MAX).toList()) {
                double swap = to.leaders.costOf(weight.minus(weightOf(next)));
                Chain rest = cheapest(next, further, (best == null ? limit : best.cost()) - swap);
                best = rest == null ? best : new Chain(shard, to, swap + rest.cost(), rest);
            }
        }
        return best;
    }

    /** The taker must be so much calmer that it will not be the next to be hot. */
    private static boolean mayTakeWorkOf(Host from, Host to) {
        return from.effort.mayShedWork()
                && to.effort.hasTimeToSpare()
                && (!from.effort.hot() || to.effort.busy() + BUSY_GAP_MIN < from.effort.busy());
    }

    private List<PlannedShard> movableOn(Host host) {
        return movable.computeIfAbsent(host, _ -> new ArrayList<>());
    }

    private static Weight weightOf(PlannedShard shard) {
        return new Weight(0, shard.leaderWork, 1);
    }
}
