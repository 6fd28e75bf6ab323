package io.idgraph.control.placement;

import io.idgraph.control.catalog.Catalog;
import io.idgraph.control.catalog.ShardEntry;
import io.idgraph.control.placement.Observations.Leadership;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Notices the moves of replicas that do not end, though every node reports: a disk may be full, or a link cut. The shard's
 * other nodes first take turns to lead it, since one of them may reach all the rest. After that the move is hopeless.
 */
public final class MoveWatch {
    private static final long PATIENCE_MILLIS = 30_000;
    private static final long BYTES_PER_MILLI_MIN = 4 << 10;
    private static final long UNWELL_MILLIS_MAX = 20_000;
    private static final long TURN_MILLIS = 5_000;
    private static final int TURNS = 4;
    private static final long SHUNNED_MILLIS = 60_000;

    /** As long as a promotion waits for a copy of cold history. */
    private static final long COLD_COPY_MILLIS_MAX = 1_800_000;

    /** Or the balancer would soon give a slow node back what was taken from it. */
    private static final long LAGGARD_SHUNNED_MILLIS = 1_800_000;

    /** Each failure doubles a shard's time, so that a copy which is merely slow ends at last. */
    private static final int DOUBLINGS_MAX = 8;

    private static final int DOUBLINGS_PER_RETREAT = 3;
    private static final int RETREATS_COUNTED_MAX = 4;

    private final Map<Integer, Move> moves = new TreeMap<>();
    private final Map<String, Long> shunnedUntil = new HashMap<>();

    /** When each was last said to advance. */
    private final Map<ColdCopy, Long> coldCopies = new HashMap<>();

    /** By shard, when this node heard that its present move was ordered, whoever led. */
    private final Map<Integer, Long> orderedAt = new HashMap<>();

    /** In how many earlier terms this node handed on the control group that it is leaving, and whether it does in this one. */
    private int retreats;

    private boolean isRetreating;

    /**
     * What the planner is told.
     *
     * @param overdue the shards whose moves take too long
     * @param hopeless those of them for which nothing is left to try
     * @param shunned the nodes that such moves have lately been heading for, or that could not keep up with a shard
     * @param leaderless the moving shards that have had no leader for longer than an election or a restart takes
     */
    public record Delays(Set<Integer> overdue, Set<Integer> hopeless, Set<String> shunned, Set<Integer> leaderless) {
        public static final Delays NONE = new Delays(Set.of(), Set.of(), Set.of(), Set.of());
    }

    private record ColdCopy(int shard, String node) {}

    /** To be called regularly. */
    public Delays look(Catalog catalog, Observations seen, long now) {
        coldCopies.values().removeIf(heardAt -> now - heardAt > PATIENCE_MILLIS);
        Set<Integer> overdue = new HashSet<>();
        Set<Integer> hopeless = new HashSet<>();
        Set<Integer> leaderless = new HashSet<>();
        for (ShardEntry shard : catalog.groups()) {
            Move move = follow(shard, now);
            if (move != null && shard.isMoving()) {
                move.update(seen, now);
                if (move.hopeless) {
                    hopeless.add(shard.id());
                    move.targets().forEach(node -> shunnedUntil.put(node, now + (SHUNNED_MILLIS << move.failures)));
                }
                if (move.hopeless || move.turns > 0) {
                    overdue.add(shard.id());
                }
                if (now - move.ledAt > PATIENCE_MILLIS) {
                    leaderless.add(shard.id());
                }
            }
        }
        seen.leaders().values().stream()
                .flatMap(lead -> lead.laggards().stream())
                .forEach(node -> shunnedUntil.merge(node, now + LAGGARD_SHUNNED_MILLIS, Math::max));
        shunnedUntil.values().removeIf(end -> end <= now);
        return new Delays(overdue, hopeless, new HashSet<>(shunnedUntil.keySet()), leaderless);
    }

    public void noteOrder(int shard, long now) {
        orderedAt.put(shard, now);
    }

    /** The shard's size leaves its cold history out, so a move gets more time for as long as that keeps arriving. */
    public void noteColdCopy(int shard, String node, long now) {
        coldCopies.put(new ColdCopy(shard, node), now);
    }

    /** For this node's next term as the control leader. Only the shards' times carry over. */
    public MoveWatch next() {
        var next = new MoveWatch();
        next.retreats = Math.min(RETREATS_COUNTED_MAX, retreats + (isRetreating ? 1 : 0));
        next.orderedAt.putAll(orderedAt);
        return next;
    }

    /** The handover that the shard's leader is to make, which is given only once. */
    public @Nullable LeaderTransfer takeHandover(int shard) {
        Move move = moves.get(shard);
        if (move == null || move.nextLeader == null) {
            return null;
        }
        var handover = new LeaderTransfer(shard, move.nextLeader);
        move.nextLeader = null;
        return handover;
    }

    /** A shard's failures are remembered until one of its moves ends. */
    private @Nullable Move follow(ShardEntry shard, long now) {
        return moves.compute(shard.id(), (_, last) -> {
            if (last == null || !last.shard.replicas().equals(shard.replicas())) {
                return shard.isMoving() ? new Move(shard, 0, now) : null;
            }
            return last.shard.wanted().equals(shard.wanted())
                    ? last
                    : new Move(shard, Math.min(DOUBLINGS_MAX, last.failures + (last.hopeless ? 1 : 0)), now);
        });
    }

    private final class Move {
        private final ShardEntry shard;
        private final int failures;
        private long lookedAt;
        private long ledAt;
        private long inheritedMillis;
        private long ledMillis;
        private long excusedThroughMillis;
        private long unwellMillis;
        private int turns;
        private boolean hopeless;
        private @Nullable String nextLeader;

        Move(ShardEntry shard, int failures, long now) {
            this.shard = shard;
            this.failures = failures;
            lookedAt = now;
            ledAt = now;
            if (shard.id() != ShardEntry.CONTROL_GROUP) {
                // The turns are taken again, since the shard may have had no leader to take them.
                inheritedMillis = now - orderedAt.getOrDefault(shard.id(), now);
            }
        }

        List<String> targets() {
            return shard.wanted().stream().filter(node -> !shard.staysOn(node)).toList();
        }

        void update(Observations seen, long now) {
            long passed = now - lookedAt;
            lookedAt = now;
            Leadership lead = seen.leaders().get(shard.id());
            if (lead == null) {
                return;
            }
            ledAt = now;
            ledMillis += passed;
            boolean isUnwell = targets().stream().anyMatch(node -> seen.healthOf(node) == Health.RECOVERING);
            unwellMillis = isUnwell ? unwellMillis + passed : 0;
            long allowedMillis = (PATIENCE_MILLIS + seen.bytesOf(shard.id()) / BYTES_PER_MILLI_MIN) << failures;
            if (awaitsColdCopy(seen) && inheritedMillis + ledMillis < allowedMillis + COLD_COPY_MILLIS_MAX) {
                excusedThroughMillis = ledMillis + TURN_MILLIS;
            }
            long lateMillis = ledMillis - Math.max(excusedThroughMillis, allowedMillis - inheritedMillis);
            hopeless |= unwellMillis > UNWELL_MILLIS_MAX << failures || lateMillis >= TURNS * TURN_MILLIS;
            if (!hopeless && lateMillis >= turns * TURN_MILLIS) {
                nextLeader = nextLeader(seen, lead.node());
                turns++;
            }
            if (shard.id() == ShardEntry.CONTROL_GROUP) {
                nextLeader =
                        shard.wanted().contains(lead.node()) ? nextControlLeader(lead.node()) : successorOfLeaver(seen);
            }
        }

        /** A shard that has lost a replica does not wait for one, so something else is holding it up. */
        private boolean awaitsColdCopy(Observations seen) {
            return targets().stream().anyMatch(node -> coldCopies.containsKey(new ColdCopy(shard.id(), node)))
                    && shard.replicas().stream()
                            .map(seen::healthOf)
                            .noneMatch(health -> health == Health.DOWN || health == Health.GONE);
        }

        /**
         * A new control leader begins the turns afresh, so a node that stays hands the group only to one that
         * does not or is new. The leaving node comes after the shards have had their turns.
         */
        private @Nullable String nextControlLeader(String leader) {
            if (hopeless || !shard.staysOn(leader) || ledMillis < 2 * TURN_MILLIS) {
                return null;
            }
            return (turns < TURNS ? shard.wanted() : shard.replicas())
                    .stream().filter(node -> !shard.staysOn(node)).findFirst().orElse(null);
        }

        /** The group may come back, so it is kept longer each time, and every wait ends at last. */
        private @Nullable String successorOfLeaver(Observations seen) {
            List<String> staying = shard.wanted().stream()
                    .filter(node -> shard.staysOn(node) && seen.healthOf(node) == Health.UP)
                    .toList();
            if (staying.isEmpty() || ledMillis < (2 * TURN_MILLIS) << (DOUBLINGS_PER_RETREAT * retreats)) {
                return null;
            }
            isRetreating = true;
            return staying.get((int) (ledMillis / TURN_MILLIS % staying.size()));
        }

        /** Every other turn is the target's, which can lead only once the turn before has made it a voter. */
        private @Nullable String nextLeader(Observations seen, String leader) {
            List<String> others = (turns % 2 == 0 ? shard.replicas() : targets())
                    .stream()
                            .filter(node -> !node.equals(leader) && seen.healthOf(node) == Health.UP)
                            .toList();
            return others.isEmpty() ? null : others.get(turns / 2 % others.size());
        }
    }
}
