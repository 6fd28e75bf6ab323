package io.idgraph.replication.replica;

import io.idgraph.platform.Loop;
import io.idgraph.replication.LeaderClaim;
import io.idgraph.replication.NotLeaderException;
import io.idgraph.replication.log.Confirmations;
import io.idgraph.replication.log.GroupStore;
import io.idgraph.replication.model.Membership;
import io.idgraph.replication.model.Message.Probe;
import io.idgraph.replication.model.Message.ProbeAck;
import io.idgraph.replication.model.Message.Stamp;
import io.idgraph.replication.node.NodeContext;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Proves that a leader still leads: Raft's read index, with no lease. If a majority is still in this term after a round
 * began, nothing was committed at that moment beyond the leader's commit index. MicroRaft's own round travels with
 * appends, where every read would wait for a follower's fsync.
 */
final class ReadIndex {
    /** A read asks one follower, and the others only if that one takes this long. */
    private static final int SECOND_OPINION_MILLIS = 3;

    private static final int CROWD = 3;

    private record Round(
            long number,
            Stamp startedAt,
            long commitIndex,
            Map<Follower, Stamp> stamps,
            List<CompletableFuture<Void>> readers) {}

    private final NodeContext context;
    private final GroupStore store;
    private final Applier applier;
    private final Freshness freshness;
    private final int term;
    private final Map<String, Follower> followers = new TreeMap<>();
    private final ArrayDeque<Round> unproven = new ArrayDeque<>();
    private final ArrayDeque<Round> unapplied = new ArrayDeque<>();

    private List<CompletableFuture<Void>> waitingReaders = new ArrayList<>();
    private long lastRound;
    private int heartbeatsSinceProof;
    private int lastRoundReaders;
    private long lastRoundMillis;
    private @Nullable String quickestVoter;
    private Loop.@Nullable Timer secondOpinion;
    private boolean closed;

    ReadIndex(NodeContext context, GroupStore store, Applier applier, Freshness freshness) {
        this.context = context;
        this.store = store;
        this.applier = applier;
        this.freshness = freshness;
        this.term = store.term();
    }

    Follower follower(String node) {
        return followers.computeIfAbsent(node, key -> new Follower(context.now()));
    }

    boolean isAnswering(String node) {
        return context.now() - follower(node).heardAtMillis < context.settings().silenceMillis();
    }

    boolean areFollowersBehind() {
        return followers.keySet().stream()
                        .filter(node -> follower(node).isBehind && isAnswering(node))
                        .count()
                >= store.members().majority();
    }

    /** It counts heartbeats and not time, since a leader that was paused has yet to read the answers. */
    boolean hasLostMajority() {
        return heartbeatsSinceProof * context.settings().heartbeatMillis()
                >= context.settings().silenceMillis();
    }

    /** False if full disks are why no majority takes writes. Silent voters alone are a matter for an election. */
    boolean hasRoom() {
        Membership members = store.members();
        int writable = 0;
        boolean isAnyFull = false;
        for (String voter : members.voters()) {
            boolean isSelf = voter.equals(context.self());
            boolean canWrite = isSelf
                    ? context.store().canWrite()
                    : follower(voter).fitness.canWrite();
            writable += canWrite && (isSelf || isAnswering(voter)) ? 1 : 0;
            isAnyFull |= !canWrite;
        }
        return !isAnyFull || writable >= members.majority();
    }

    void heartbeat() {
        heartbeatsSinceProof++;
        followers.keySet().removeIf(node -> !store.members().contains(node));
        Map<Follower, Stamp> stamps = new LinkedHashMap<>();
        followers.values().forEach(follower -> stamps.put(follower, follower.stamp));
        begin(stamps);
        store.members().nodes().forEach(this::probe);
        advance();
    }

    CompletableFuture<Void> readBarrier() {
        CompletableFuture<Void> reader = new CompletableFuture<>();
        waitingReaders.add(reader);
        if (waitingReaders.size() == 1 && unproven.isEmpty()) {
            beginSoon();
        }
        return reader;
    }

    CompletableFuture<LeaderClaim> claim() {
        var claim = new LeaderClaim(
                store.id(),
                context.self(),
                term,
                store.commitIndex(),
                store.members().voters());
        long index = indexToApply();
        if (index <= applier.appliedIndex()) {
            return CompletableFuture.completedFuture(claim);
        }
        var applied = new CompletableFuture<Void>();
        unapplied.add(new Round(0, Stamp.NONE, index, Map.of(), List.of(applied)));
        return applied.thenApply(_ -> claim);
    }

    void acknowledged(String node, ProbeAck ack) {
        follower(node).heard(ack, context.now());
        if (!unproven.isEmpty()
                && ack.round() >= unproven.getFirst().number()
                && store.members().voters().contains(node)) {
            quickestVoter = node;
            advance();
        }
    }

    void releaseReaders() {
        while (!unapplied.isEmpty() && unapplied.getFirst().commitIndex() <= applier.appliedIndex()) {
            unapplied.removeFirst().readers().forEach(reader -> reader.complete(null));
        }
    }

    void close() {
        closed = true;
        List<CompletableFuture<Void>> readers = new ArrayList<>();
        unapplied.forEach(round -> readers.addAll(round.readers()));
        unproven.forEach(round -> readers.addAll(round.readers()));
        readers.addAll(waitingReaders);
        readers.forEach(reader -> reader.completeExceptionally(new NotLeaderException()));
    }

    /** A round costs more than a lookup, so while readers come in crowds there is at most one a millisecond. */
    private void beginSoon() {
        if (lastRoundReaders + waitingReaders.size() >= CROWD && context.now() == lastRoundMillis) {
            context.loop().schedule(1, this::beginForReaders);
        } else {
            context.loop().executeFirst(this::beginForReaders);
        }
    }

    private void beginForReaders() {
        if (closed || waitingReaders.isEmpty() || !unproven.isEmpty()) {
            return;
        }
        begin(Map.of());
        if (quickestVoter != null) {
            probe(quickestVoter);
        }
        secondOpinion = context.loop().schedule(SECOND_OPINION_MILLIS, () -> {
            store.members().voters().stream()
                    .filter(node -> !node.equals(quickestVoter))
                    .forEach(this::probe);
        });
        advance();
    }

    /** Until an entry of its own term commits, a leader does not know how far its predecessors got. */
    private long indexToApply() {
        return store.log().idAt(store.commitIndex()).term() == term
                ? Confirmations.decidedIndex(store)
                : store.log().lastIndex();
    }

    private void begin(Map<Follower, Stamp> stamps) {
        unproven.add(new Round(++lastRound, freshness.stamp(), indexToApply(), stamps, waitingReaders));
        lastRoundReaders = waitingReaders.size();
        lastRoundMillis = context.now();
        waitingReaders = new ArrayList<>();
    }

    private void probe(String node) {
        if (!closed && !node.equals(context.self())) {
            Follower follower = follower(node);
            context.send(
                    node,
                    store.id(),
                    new Probe(term, lastRound, store.commitIndex(), follower.freshAt, follower.freshIndex, !hasRoom()));
        }
    }

    private void advance() {
        while (!unproven.isEmpty() && isProven(unproven.getFirst())) {
            Round round = unproven.removeFirst();
            heartbeatsSinceProof = 0;
            round.stamps().forEach((follower, stamp) -> {
                follower.freshAt = stamp;
                follower.freshIndex = round.commitIndex();
            });
            freshness.learn(round.startedAt(), round.commitIndex(), applier.appliedIndex());
            if (!round.readers().isEmpty()) {
                unapplied.add(round);
            }
        }
        if (unproven.isEmpty() && secondOpinion != null) {
            secondOpinion.cancel();
            secondOpinion = null;
        }
        if (unproven.isEmpty() && !waitingReaders.isEmpty()) {
            beginSoon();
        }
        releaseReaders();
    }

    private boolean isProven(Round round) {
        Membership members = store.members();
        int count = 0;
        for (String voter : members.voters()) {
            count += voter.equals(context.self()) || follower(voter).round >= round.number() ? 1 : 0;
        }
        return count >= members.majority();
    }
}
