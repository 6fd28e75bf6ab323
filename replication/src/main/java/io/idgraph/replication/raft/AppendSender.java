package io.idgraph.replication.raft;

import io.idgraph.platform.Loop;
import io.idgraph.replication.model.Entry;
import io.idgraph.replication.model.Message;
import io.idgraph.replication.storage.GroupLog;
import io.idgraph.replication.storage.GroupStore;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.FollowerState;
import io.microraft.impl.state.LeaderState;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Sends one leader's appends. MicroRaft decides when a follower is due; what it gets is made up here, from our log. So
 * an append is bounded in bytes, and can reach back past MicroRaft's window, where MicroRaft would send a snapshot.
 *
 * <p>Among three voters a commit needs only one follower, so only the <em>partner</em> gets entries at once. The other gets them in lumps,
 * which saves most of its messages and syncs, and becomes the partner as soon as it is the first to acknowledge one.
 * News of a commit rides on the next append, or goes with the next lump.
 */
final class AppendSender {
    static final int LUMP_MILLIS = 25;

    /** How long a follower that has asked gets everything at once. */
    static final int HURRY_MILLIS = 100;

    private static final int APPEND_BYTES = 1 << 20;
    private static final int APPEND_ENTRIES = 512;

    private static final class Follower {
        final String node;
        boolean due;
        long flow;
        long toldCommitIndex;
        boolean wasSentAll;
        long hurriedUntilMillis = Long.MIN_VALUE;

        Follower(String node) {
            this.node = node;
        }
    }

    private final Loop loop;
    private final RaftNodeImpl node;
    private final LeaderState leader;
    private final GroupStore store;
    private final RaftOwner owner;
    private final Map<String, Follower> followers = new TreeMap<>();
    private @Nullable String partner;
    private long partnerIndex;
    private boolean lumpScheduled;
    private boolean stopped;

    AppendSender(Loop loop, RaftNodeImpl node, GroupStore store, RaftOwner owner) {
        this.loop = loop;
        this.node = node;
        this.leader = node.state().leaderState();
        this.store = store;
        this.owner = owner;
    }

    boolean isCurrent() {
        return !stopped && leader.equals(node.state().leaderState());
    }

    void stop() {
        stopped = true;
    }

    /** A flow of zero means that the follower has every entry and MicroRaft expects no answer. */
    void markDue(String follower, long flow) {
        if (flow != 0) {
            Follower state = follower(follower);
            state.due = true;
            state.flow = flow;
        }
    }

    void sendDue() {
        for (Follower follower : followers.values()) {
            if (isOwed(follower)) {
                if (mayWait(follower)) {
                    scheduleLump();
                } else {
                    send(follower);
                }
            }
        }
    }

    void hurry(String follower) {
        if (progress(follower) != null) {
            follower(follower).hurriedUntilMillis = loop.millis() + HURRY_MILLIS;
            sendDue();
        }
    }

    /** Lets lost news of a commit be sent again after the next heartbeat. */
    void commitReported(String follower, long commitIndex) {
        Follower state = follower(follower);
        state.toldCommitIndex = commitIndex;
        if (isOwed(state)) {
            scheduleLump();
        }
    }

    void acknowledged(String follower) {
        FollowerState progress = progress(follower);
        if (progress != null
                && progress.matchIndex() > partnerIndex
                && node.state().isVotingMember(new Endpoint(follower))) {
            partner = follower;
            partnerIndex = progress.matchIndex();
        }
        resume(follower);
    }

    /** MicroRaft would go back one entry a round trip, and never below what the follower once had. */
    void refused(String follower, Message.Refused refusal) {
        FollowerState progress = progress(follower);
        if (progress != null && refusal.previousIndex() == progress.nextIndex() - 1) {
            progress.matchIndex(0);
            progress.nextIndex(Math.min(refusal.retryAfterIndex(), refusal.previousIndex()) + 1);
            progress.resetRequestBackoff();
            follower(follower).wasSentAll = false;
            resume(follower);
        }
    }

    @Nullable
    FollowerState progress(String follower) {
        return isCurrent() ? leader.getFollowerStateOrNull(new Endpoint(follower)) : null;
    }

    /** After an answer that brings no progress, MicroRaft would wait for its next heartbeat. */
    private void resume(String follower) {
        FollowerState progress = progress(follower);
        if (progress != null && progress.nextIndex() <= store.log().lastIndex()) {
            node.sendAppendEntriesRequest(new Endpoint(follower));
        }
    }

    private Follower follower(String follower) {
        return followers.computeIfAbsent(follower, Follower::new);
    }

    /** While an append is unanswered, news of a commit waits for the answer. */
    private boolean isOwed(Follower follower) {
        if (follower.due || follower.toldCommitIndex >= store.commitIndex()) {
            return follower.due;
        }
        FollowerState progress = progress(follower.node);
        return progress != null && !progress.isRequestBackoffSet() && owner.isAnswering(follower.node);
    }

    private boolean mayWait(Follower follower) {
        boolean isSpare = follower.wasSentAll
                && partner != null
                && !partner.equals(follower.node)
                && node.state().logReplicationQuorumSize() <= 2;
        return (isSpare || !follower.due) && loop.millis() >= follower.hurriedUntilMillis;
    }

    /** All of a node's groups keep the same beat, so their lumps share a write to the socket and a sync. */
    private void scheduleLump() {
        if (!lumpScheduled) {
            lumpScheduled = true;
            loop.schedule(LUMP_MILLIS - Math.floorMod(loop.millis(), LUMP_MILLIS), this::sendLumps);
        }
    }

    private void sendLumps() {
        lumpScheduled = false;
        for (Follower follower : followers.values()) {
            if (isOwed(follower)) {
                send(follower);
            }
        }
    }

    private void send(Follower follower) {
        long flow = follower.due ? follower.flow : 0;
        follower.due = false;
        FollowerState progress = progress(follower.node);
        if (progress == null || !owner.isAnswering(follower.node)) {
            return;
        }
        GroupLog log = store.log();
        long oldest = log.oldestKnownIndex();
        long previous = Math.max(progress.nextIndex() - 1, oldest);
        boolean wantsEntries = flow != 0 && previous == progress.nextIndex() - 1;
        List<Entry> entries = new ArrayList<>();
        long last = previous;
        try {
            long bytes = 0;
            while (wantsEntries && last < log.lastIndex() && bytes < APPEND_BYTES && entries.size() < APPEND_ENTRIES) {
                entries.add(log.get(last + 1).read());
                bytes += log.get(++last).length();
            }
        } catch (IOException e) {
            owner.entryUnreadable(last + 1, e);
            return;
        }
        follower.toldCommitIndex = flow == 0 ? store.commitIndex() : Math.min(store.commitIndex(), last);
        follower.wasSentAll = last == log.lastIndex();
        owner.send(
                follower.node,
                new Message.Append(
                        store.term(), log.idAt(previous), store.commitIndex(), flow, previous == oldest, entries));
    }
}
