package io.idgraph.replication.replica;

import io.idgraph.replication.NotLeaderException;
import io.idgraph.replication.StateMachine;
import io.idgraph.replication.checkpoint.Checkpoints;
import io.idgraph.replication.log.Confirmations;
import io.idgraph.replication.log.GroupStore;
import io.idgraph.replication.log.StoredEntry;
import io.idgraph.replication.model.Entry;
import io.idgraph.replication.model.Membership;
import io.idgraph.replication.model.Message.ProbeAck;
import io.idgraph.replication.model.Message.TakeOver;
import io.idgraph.replication.node.NodeContext;
import io.idgraph.replication.raft.RaftCore;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One term as leader. It opens for business once its first entry is applied, and with it all earlier ones. */
final class Leadership {
    private static final Logger LOG = LoggerFactory.getLogger(Leadership.class);
    private static final long UNSYNCED_BYTES_MAX = 64 << 20;

    /** A leader that commits none of its proposals for this many heartbeats gives up, unless full disks are why. */
    private static final int STALLED_HEARTBEATS_MAX = 20;

    /** A leader hands over once a follower's disk or CPU has been much faster than its own for this many heartbeats. */
    private static final int SLOW_HEARTBEATS_MAX = 4;

    /** A follower is caught up if it has applied what was committed this many heartbeats ago. */
    private static final int CAUGHT_UP_HEARTBEATS = 3;

    private final NodeContext context;
    private final GroupStore store;
    private final RaftCore raft;
    private final Applier applier;
    private final int term;
    private final ReadIndex rounds;
    private final Proposals proposals = new Proposals();
    private final Checkpoints checkpoints;
    private final Pacer pacer;
    private final Laggards laggards;
    private final long[] recentCommits = new long[CAUGHT_UP_HEARTBEATS];

    private List<String> wanted = List.of();
    private Predicate<String> isLearnerReady = _ -> true;

    /** The voter being handed the group. Proposals wait meanwhile, so that it can catch up fully. */
    private @Nullable String successor;

    private long successorDeadline;
    private int heartbeats;
    private int stalledHeartbeats;
    private int slowHeartbeats;
    private boolean appendScheduled;
    private boolean awaitsPacer;
    private boolean isLeasedLogNearlyFull;
    private boolean open;
    private boolean closed;

    Leadership(
            NodeContext context,
            GroupStore store,
            RaftCore raft,
            Applier applier,
            Freshness freshness,
            Checkpoints checkpoints) {
        this.context = context;
        this.store = store;
        this.raft = raft;
        this.term = store.term();
        this.applier = applier;
        this.rounds = new ReadIndex(context, store, applier, freshness);
        this.checkpoints = checkpoints;
        this.pacer = new Pacer(store.id(), LogMarks.of(store.log(), context.now()));
        this.laggards = new Laggards(context, store, raft, rounds, checkpoints.leases(), pacer);
        Arrays.fill(recentCommits, store.log().lastIndex());
    }

    int term() {
        return term;
    }

    ReadIndex rounds() {
        return rounds;
    }

    boolean isOpen() {
        return open;
    }

    void open() {
        open = true;
        LOG.info("Leading group {} in term {}", store.id(), term);
    }

    void close() {
        closed = true;
        proposals.close();
        rounds.close();
    }

    CompletableFuture<@Nullable Object> propose(byte[] entry) {
        if (proposals.isOverfull() || !takesProposals()) {
            return CompletableFuture.failedFuture(new NotLeaderException());
        }
        CompletableFuture<@Nullable Object> result = proposals.add(entry, context.now());
        wake();
        return result;
    }

    void applied(long index, @Nullable Object result) {
        proposals.applied(index, result);
    }

    /** Carries on in a later task, so that everything proposed meanwhile shares one append. */
    void wake() {
        if (!appendScheduled && (successor != null || mayAppend() || awaitsPromotion() || Confirmations.isDue(store))) {
            appendScheduled = true;
            context.loop().execute(this::carryOn);
        }
    }

    void moveTo(List<String> nodes, Predicate<String> isLearnerReady) {
        this.isLearnerReady = isLearnerReady;
        wanted = List.copyOf(nodes);
    }

    void handOver(String voter) {
        boolean isStepBack = isOtherVoter(voter) && context.fitness().mayLead() && isMuchSlower(voter);
        if (!isStepBack) {
            beginHandover(voter);
        }
    }

    /**
     * To the voter that has most of the log, so that proposals wait least, except that a stopping node shares its groups
     * among peers with sound disks and CPUs. Before this term is open, only one that has applied the whole log counts as caught
     * up, so it can serve sooner.
     */
    void handOverIfUnfit() {
        boolean mayLead = open && context.fitness().mayLead();
        if (!mayLead || slowHeartbeats >= SLOW_HEARTBEATS_MAX) {
            successors()
                    .filter(voter -> !mayLead || isMuchFaster(voter))
                    .min(Comparator.comparing(
                                    (String voter) -> context.availability().isRetiring() && isMuchSlower(voter))
                            .thenComparingInt(context.availability()::bequestsTo)
                            .thenComparingLong(voter -> -raft.matchIndex(voter)))
                    .ifPresent(this::beginHandover);
        }
    }

    boolean hasRoom() {
        return rounds.hasRoom();
    }

    boolean takesProposals() {
        return context.store().canWrite()
                || (!rounds.hasRoom() && context.store().canWriteFromReserve());
    }

    boolean isSettled() {
        List<String> voters = store.members().voters();
        return !isChanging()
                && successor == null
                && voters.containsAll(wanted)
                && voters.stream().noneMatch(voter -> isOtherVoter(voter) && rounds.follower(voter).isRecovering);
    }

    void acknowledged(String node, ProbeAck ack) {
        if (ack.term() > term) {
            raft.stepDown(ack.term());
        } else if (ack.term() == term && store.members().contains(node)) {
            raft.heardFromFollower(node, ack.commitIndex());
            rounds.acknowledged(node, ack);
            if (context.availability().isRetiring()) {
                handOverIfUnfit();
            }
            reconcile();
        }
    }

    /** An unproven follower answers no probe, so its roll call is what tells of it, and of any later term. */
    void recovering(String node, int itsTerm) {
        if (store.members().contains(node)) {
            rounds.follower(node).isRecovering = true;
            if (itsTerm > term) {
                raft.stepDown(itsTerm);
            }
        }
    }

    /** Whether its first entry has long failed to commit, though a majority answers its probes. */
    boolean cannotOpen() {
        return heartbeats > STALLED_HEARTBEATS_MAX && store.committed().entry().term() < term;
    }

    /** The least that any follower still in touch has of the log. */
    long slowestMatchIndex() {
        long slowest = Long.MAX_VALUE;
        for (String node : store.members().nodes()) {
            if (!node.equals(context.self()) && rounds.isAnswering(node)) {
                slowest = Math.min(slowest, raft.matchIndex(node));
            }
        }
        return slowest;
    }

    void heartbeat() {
        boolean isWaiting = !proposals.isEmpty() && rounds.hasRoom() && store.commitIndex() == commitIndexOfLate();
        stalledHeartbeats = isWaiting ? stalledHeartbeats + 1 : 0;
        boolean stalled = stalledHeartbeats > STALLED_HEARTBEATS_MAX;
        if (stalled || rounds.hasLostMajority() || context.store().log().isFailing()) {
            raft.stepDown(term);
            return;
        }
        rounds.heartbeat();
        if (!closed) {
            if (successor != null && context.now() > successorDeadline) {
                successor = null;
            }
            reconcile();
            laggards.heartbeat();
            isLeasedLogNearlyFull = checkpoints.isLeasedLogNearlyFull() && laggards.isAnyLeaseNeeded();
            slowHeartbeats = successors().anyMatch(this::isMuchFaster) ? slowHeartbeats + 1 : 0;
            handOverIfUnfit();
            wake();
        }
        recentCommits[heartbeats++ % CAUGHT_UP_HEARTBEATS] =
                open ? store.commitIndex() : store.log().lastIndex();
    }

    private void beginHandover(String voter) {
        if (successor == null && !isChanging() && canSucceed(voter)) {
            successor = voter;
            context.availability().handsOverTo(voter);
            successorDeadline = context.now() + context.settings().silenceMillis();
            raft.hurry(voter);
            wake();
        }
    }

    private Stream<String> successors() {
        return store.members().voters().stream().filter(this::canSucceed);
    }

    private boolean canSucceed(String voter) {
        return isOtherVoter(voter)
                && isCaughtUp(voter)
                && rounds.follower(voter).fitness.mayLead();
    }

    private boolean isMuchSlower(String voter) {
        return rounds.follower(voter).fitness.isMuchSlowerThan(context.fitness());
    }

    private boolean isMuchFaster(String voter) {
        return context.fitness().isMuchSlowerThan(rounds.follower(voter).fitness);
    }

    private boolean mayAppend() {
        return proposals.canTake()
                && successor == null
                && !awaitsPacer
                && context.store().log().unsyncedBytes() < UNSYNCED_BYTES_MAX;
    }

    /** Two voters can survive no failure, so this does not wait for a heartbeat. */
    private boolean awaitsPromotion() {
        Membership members = store.members();
        return members.voters().size() < Membership.VOTERS
                && !members.learners().isEmpty()
                && !isChanging();
    }

    private long commitIndexOfLate() {
        return recentCommits[heartbeats % CAUGHT_UP_HEARTBEATS];
    }

    private void carryOn() {
        appendScheduled = false;
        if (closed) {
            return;
        }
        if (awaitsPromotion()) {
            reconcile();
        }
        if (Confirmations.isDue(store)) {
            raft.append(List.of(Entry.ofConfirmation(term, store.commitIndex())));
        }
        long lastIndex = store.log().lastIndex();
        if (mayAppend()) {
            appendWhenDue(lastIndex);
        } else if (successor != null && store.commitIndex() == lastIndex && raft.matchIndex(successor) == lastIndex) {
            context.send(successor, store.id(), new TakeOver(term, store.log().last()));
        }
    }

    private void appendWhenDue(long lastIndex) {
        long waitMillis = pacer.dueMillis(proposals.oldestMillis()) - context.now();
        StateMachine machine = applier.machine();
        if (waitMillis > 0 && machine != null && !machine.keepsPaceItself()) {
            awaitsPacer = true;
            context.loop().schedule(waitMillis, () -> {
                awaitsPacer = false;
                wake();
            });
        } else {
            List<Entry> entries = proposals.take(term, applier.kindOfProposals(), lastIndex);
            long bytes = 0;
            for (Entry entry : entries) {
                bytes += entry.payload().length;
            }
            pacer.appended(lastIndex + entries.size(), bytes, context.now());
            raft.append(entries);
        }
    }

    /** The voters that cannot keep up with the writes while another can, and so would be better off elsewhere. */
    List<String> laggards() {
        return laggards.applyingVoters().anyMatch(this::isCaughtUp)
                ? laggards.applyingVoters()
                        .filter(voter -> rounds.follower(voter).lag.isLosingGround())
                        .toList()
                : List.of();
    }

    long paceDebtMillis() {
        return isLeasedLogNearlyFull ? Long.MAX_VALUE : pacer.debtMillis(context.now());
    }

    private void reconcile() {
        if (!open
                || closed
                || isChanging()
                || successor != null
                || !context.store().canWrite()) {
            return;
        }
        switch (Reconciler.next(store.members(), context.self(), wanted, this::isFitForMove, this::hasFailed)) {
            case Reconciler.Change(Membership members) -> {
                LOG.info("Group {} changes to {}", store.id(), members);
                raft.append(List.of(Entry.of(term, members)));
            }
            case Reconciler.HandOver(String voter) -> beginHandover(voter);
            case null -> {}
        }
    }

    /** A group that is short of a sound voter waits for nothing but the log. */
    private boolean isFitForMove(String node) {
        List<String> voters = store.members().voters();
        return isWellRightNow(node)
                && (voters.contains(node)
                        || voters.size() < Membership.VOTERS
                        || voters.stream().filter(this::isOtherVoter).anyMatch(this::hasFailed)
                        || isLearnerReady.test(node));
    }

    private boolean isChanging() {
        StoredEntry change = store.log().lastMemberChange(store.log().lastIndex());
        return change != null && change.index() > store.commitIndex();
    }

    private boolean isOtherVoter(String node) {
        return !node.equals(context.self()) && store.members().voters().contains(node);
    }

    private boolean hasFailed(String node) {
        Follower follower = rounds.follower(node);
        return !rounds.isAnswering(node) || !follower.isReady || follower.isRecovering;
    }

    private boolean isWellRightNow(String node) {
        return isCaughtUp(node)
                && context.now() - rounds.follower(node).heardAtMillis
                        <= context.settings().heartbeatMillis() / 2;
    }

    private boolean isCaughtUp(String node) {
        Follower follower = rounds.follower(node);
        StoredEntry change = store.log().lastMemberChange(store.commitIndex());

        return rounds.isAnswering(node)
                && follower.isReady
                && follower.fitness.canWrite()
                && !follower.isRecovering
                && follower.appliedIndex >= commitIndexOfLate()
                && raft.matchIndex(node) >= Math.max(commitIndexOfLate(), change == null ? 1 : change.index());
    }
}
