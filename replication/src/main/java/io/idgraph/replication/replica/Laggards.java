package io.idgraph.replication.replica;

import io.idgraph.replication.checkpoint.LogLeases;
import io.idgraph.replication.log.GroupStore;
import io.idgraph.replication.model.Membership;
import io.idgraph.replication.node.NodeContext;
import io.idgraph.replication.raft.RaftCore;
import io.idgraph.replication.replica.Pacer.Laggard;
import io.idgraph.replication.replica.Pacer.Stage;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Follows how far behind a leader's replicas are, keeps the log for them, and tells the {@link Pacer} whom to wait for. */
final class Laggards {
    /** Several times what it takes to name a slow voter, and to begin its move. */
    private static final long REPLACEMENT_MILLIS = 300_000;

    /** Stands for whichever voter is ahead, since two that are equally slow take turns. */
    private static final String BEST_VOTER = "";

    private final NodeContext context;
    private final GroupStore store;
    private final RaftCore raft;
    private final ReadIndex rounds;
    private final LogLeases leases;
    private final Pacer pacer;

    Laggards(NodeContext context, GroupStore store, RaftCore raft, ReadIndex rounds, LogLeases leases, Pacer pacer) {
        this.context = context;
        this.store = store;
        this.raft = raft;
        this.rounds = rounds;
        this.leases = leases;
        this.pacer = pacer;
    }

    void heartbeat() {
        List<String> others = store.members().without(context.self()).nodes();
        others.forEach(this::observe);
        Laggard awaited = Stream.concat(
                        bestVoter(), others.stream().flatMap(node -> Stream.ofNullable(progressOf(node))))
                .filter(each -> pacer.isFarBehind(each, context.now()))
                .min(Comparator.comparing(each -> !each.isNeeded()))
                .orElse(null);
        pacer.heartbeat(awaited, context.now());
    }

    /** Those that answer, and have their state loaded. */
    Stream<String> applyingVoters() {
        return store.members().without(context.self()).voters().stream().filter(this::isApplying);
    }

    private void observe(String node) {
        Follower follower = rounds.follower(node);
        long now = context.now();
        if (isApplying(node) && follower.fitness.mayLead() && !isLearner(node)) {
            follower.lag.observe(store.commitIndex(), follower.appliedIndex, now);
        } else {
            follower.lag.reset();
        }
        if (!pacer.isFarBehind(follower.appliedIndex, now) && (isApplying(node) || !isLearner(node))) {
            follower.keptUpAtMillis = now;
        }
        long matchIndex = raft.matchIndex(node);
        if (matchIndex > follower.matchIndex) {
            if (matchIndex < store.checkpointIndex() || pacer.isFarBehind(matchIndex, now)) {
                leases.renew(node, matchIndex, 0);
            } else {
                leases.end(node);
            }
        }
        follower.matchIndex = matchIndex;
    }

    /** If even that one is far behind, the group would stop with its leader. */
    private Stream<Laggard> bestVoter() {
        return applyingVoters()
                .filter(this::isWarm)
                .map(voter -> rounds.follower(voter).appliedIndex)
                .max(Comparator.naturalOrder())
                .map(index -> new Laggard(BEST_VOTER, Stage.APPLYING, true, index, 0))
                .stream();
    }

    private @Nullable Laggard progressOf(String node) {
        LogLeases.Lease lease = leases.of(node);
        Follower follower = rounds.follower(node);
        if (lease != null && (!isApplying(node) || lease.index() > follower.matchIndex)) {
            return new Laggard(node, Stage.RECEIVING, mustReceive(node), lease.index(), lease.fetchedBytes());
        }
        return isApplying(node) && isWarm(node)
                ? new Laggard(node, Stage.APPLYING, isNeeded(node), follower.appliedIndex, 0)
                : null;
    }

    /** Whether any peer that the log is kept for is one that the group needs. */
    boolean isAnyLeaseNeeded() {
        return store.members().nodes().stream().anyMatch(node -> leases.of(node) != null && mustReceive(node));
    }

    /** A voter that lacks entries leaves them with too few copies. */
    private boolean mustReceive(String node) {
        return !isLearner(node) || isNeeded(node);
    }

    /**
     * Not a voter that can be replaced or may get its CPU back, or one slow machine would slow every shard that it has.
     * Nor a learner beside three sound voters, whose move can wait or be called off. Either is in the end.
     */
    private boolean isNeeded(String node) {
        Follower follower = rounds.follower(node);
        boolean isOverdue = context.now() - follower.keptUpAtMillis > REPLACEMENT_MILLIS;
        if (!store.members().learners().isEmpty()) {
            return isLearner(node) && (isOverdue || lacksSoundVoter());
        }
        return isOverdue || !(context.guide().hasSpareNode() || follower.fitness.isStarved());
    }

    private boolean lacksSoundVoter() {
        long soundFollowers = applyingVoters()
                .map(rounds::follower)
                .filter(voter -> voter.isReady && !voter.isRecovering && voter.fitness.canWrite())
                .filter(voter -> !pacer.isFarBehind(voter.appliedIndex, context.now()))
                .count();
        return soundFollowers < Membership.VOTERS - 1;
    }

    private boolean isLearner(String node) {
        return store.members().learners().contains(node);
    }

    private boolean isApplying(String node) {
        return rounds.isAnswering(node) && rounds.follower(node).appliedIndex > 0;
    }

    /** A starting node runs cold code, so its rate says little of what it will soon do. */
    private boolean isWarm(String node) {
        return !rounds.follower(node).fitness.isLoading();
    }
}
