package io.idgraph.replication.replica;

import io.idgraph.replication.Group;
import io.idgraph.replication.LeaderClaim;
import io.idgraph.replication.NotLeaderException;
import io.idgraph.replication.StateMachine;
import io.idgraph.replication.log.GroupStore;
import io.idgraph.replication.model.Membership;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A replica as its users see it. No call here runs Raft or changes the machine, so all are safe from any callback. */
final class ReplicaGroup implements Group {
    private static final long CAUGHT_UP_MILLIS = 8_000;

    private final Replica replica;
    private final GroupStore store;
    private final Freshness freshness;
    private Predicate<String> isLearnerReady = _ -> true;

    ReplicaGroup(Replica replica, GroupStore store, Freshness freshness) {
        this.replica = replica;
        this.store = store;
        this.freshness = freshness;
    }

    @Override
    public int id() {
        return store.id();
    }

    @Override
    public boolean isLeader() {
        return replica.openLeadership() != null;
    }

    @Override
    public @Nullable String leader() {
        return replica.leader();
    }

    @Override
    public long generation() {
        return store.committed().entry().generation();
    }

    @Override
    public List<String> voters() {
        return store.members().voters();
    }

    @Override
    public List<String> committedVoters() {
        return store.committed().members().voters();
    }

    @Override
    public List<String> members() {
        return Stream.concat(store.committed().members().nodes().stream(), store.members().nodes().stream())
                .distinct()
                .toList();
    }

    @Override
    public CompletableFuture<@Nullable Object> propose(byte[] entry) {
        if (entry.length > ENTRY_BYTES_MAX) {
            throw new IllegalArgumentException("an entry of " + entry.length + " bytes is too large");
        }
        Leadership leadership = replica.openLeadership();
        if (leadership == null) {
            return CompletableFuture.failedFuture(new NotLeaderException());
        }
        StateMachine machine = replica.committedState();
        try {
            if (machine != null) {
                machine.checkReadable(entry);
            }
        } catch (RuntimeException bug) {
            return CompletableFuture.failedFuture(new IllegalStateException("an unreadable entry was proposed", bug));
        }
        return leadership.propose(entry);
    }

    @Override
    public CompletableFuture<Void> readBarrier() {
        Leadership leadership = replica.openLeadership();
        return leadership == null
                ? CompletableFuture.failedFuture(new NotLeaderException())
                : leadership.rounds().readBarrier();
    }

    @Override
    public CompletableFuture<LeaderClaim> claim() {
        Leadership leadership = replica.openLeadership();
        return leadership == null
                ? CompletableFuture.failedFuture(new NotLeaderException())
                : leadership.rounds().claim();
    }

    @Override
    public long stalenessMillis() {
        return replica.mayAnswer() ? freshness.stalenessMillis() : Long.MAX_VALUE;
    }

    @Override
    public boolean isCaughtUp() {
        // Without a leader there is nobody to be behind.
        return replica.isLonely() || stalenessMillis() < CAUGHT_UP_MILLIS;
    }

    @Override
    public boolean hasRoom() {
        Leadership leadership = replica.openLeadership();
        return leadership == null || leadership.hasRoom();
    }

    @Override
    public boolean areFollowersBehind() {
        Leadership leadership = replica.openLeadership();
        return leadership != null && leadership.rounds().areFollowersBehind();
    }

    @Override
    public long paceDebtMillis() {
        Leadership leadership = replica.openLeadership();
        return leadership == null ? 0 : leadership.paceDebtMillis();
    }

    @Override
    public void hurry() {
        replica.askToHurry();
    }

    @Override
    public void announceCommits() {
        replica.announceCommits();
    }

    @Override
    public boolean isSettled() {
        Membership members = store.members();
        Leadership leadership = replica.openLeadership();
        return members.voters().size() == Membership.VOTERS
                && members.learners().isEmpty()
                && members.equals(store.committed().members())
                && (leadership == null || leadership.isSettled());
    }

    @Override
    public List<String> laggards() {
        Leadership leadership = replica.openLeadership();
        return leadership == null ? List.of() : leadership.laggards();
    }

    @Override
    public void moveTo(List<String> nodes) {
        if (nodes.size() > Membership.VOTERS || nodes.stream().distinct().count() != nodes.size()) {
            throw new IllegalArgumentException("a group needs at most three different nodes, not " + nodes);
        }
        Leadership leadership = replica.openLeadership();
        if (leadership != null) {
            leadership.moveTo(nodes, learner -> isLearnerReady.test(learner));
        }
    }

    @Override
    public void awaitLearners(Predicate<String> isReady) {
        isLearnerReady = isReady;
    }

    @Override
    public void reloadState() {
        replica.applied().reloadSoon();
    }

    @Override
    public void fetchStateAgain() {
        replica.applied().disownSoon();
    }

    @Override
    public void transferLeadership(String node) {
        Leadership leadership = replica.openLeadership();
        if (leadership != null) {
            leadership.handOver(node);
        }
    }
}
