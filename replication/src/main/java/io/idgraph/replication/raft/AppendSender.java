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
 */
final class AppendSender {
    private static final int APPEND_BYTES = 1 << 20;
    private static final int APPEND_ENTRIES = 512;

    /** News of a commit waits this long for an append to ride on. */
    private static final int COMMIT_NOTICE_DELAY_MILLIS = 2;

    private static final class Follower {
        boolean due;
        long flow;
        long toldCommitIndex;
    }

    private final Loop loop;
    private final RaftNodeImpl node;
    private final LeaderState leader;
    private final GroupStore store;
    private final RaftOwner owner;
    private final Map<String, Follower> followers = new TreeMap<>();
    private boolean noticeScheduled;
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
        Follower state = followers.computeIfAbsent(follower, key -> new Follower());
        if (flow != 0) {
            state.due = true;
            state.flow = flow;
        } else if (state.toldCommitIndex < node.state().commitIndex() && !noticeScheduled) {
            noticeScheduled = true;
            loop.schedule(COMMIT_NOTICE_DELAY_MILLIS, this::sendCommitNotices);
        }
    }

    void sendDue() {
        followers.forEach((follower, state) -> {
            if (state.due) {
                state.due = false;
                send(follower, state, state.flow);
            }
        });
    }

    /** Lets a lost notice be sent again at the next heartbeat. */
    void commitReported(String follower, long commitIndex) {
        followers.computeIfAbsent(follower, key -> new Follower()).toldCommitIndex = commitIndex;
    }

    /** MicroRaft would go back one entry a round trip, and never below what the follower once had. */
    void refused(String follower, Message.Refused refusal) {
        FollowerState progress = progress(follower);
        if (progress != null && refusal.previousIndex() == progress.nextIndex() - 1) {
            progress.matchIndex(0);
            progress.nextIndex(Math.min(refusal.retryAfterIndex(), refusal.previousIndex()) + 1);
            progress.resetRequestBackoff();
            resume(follower);
        }
    }

    /** After an answer that brings no progress, MicroRaft would wait for its next heartbeat. */
    void resume(String follower) {
        FollowerState progress = progress(follower);
        if (progress != null && progress.nextIndex() <= store.log().lastIndex()) {
            node.sendAppendEntriesRequest(new Endpoint(follower));
        }
    }

    @Nullable
    FollowerState progress(String follower) {
        return isCurrent() ? leader.getFollowerStateOrNull(new Endpoint(follower)) : null;
    }

    private void sendCommitNotices() {
        noticeScheduled = false;
        followers.forEach((follower, state) -> {
            FollowerState progress = progress(follower);
            if (progress != null && !progress.isRequestBackoffSet() && state.toldCommitIndex < store.commitIndex()) {
                send(follower, state, 0);
            }
        });
    }

    private void send(String follower, Follower state, long flow) {
        FollowerState progress = progress(follower);
        if (progress == null || !owner.isAnswering(follower)) {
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
        state.toldCommitIndex = Math.min(store.commitIndex(), last);
        owner.send(
                follower,
                new Message.Append(
                        store.term(), log.idAt(previous), store.commitIndex(), flow, previous == oldest, entries));
    }
}
