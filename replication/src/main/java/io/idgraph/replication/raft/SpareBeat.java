package io.idgraph.replication.raft;

import io.idgraph.platform.GroupCommit;
import io.idgraph.platform.Loop;
import io.idgraph.replication.log.GroupStore;
import io.idgraph.replication.model.Entry;
import org.jspecify.annotations.Nullable;

/**
 * When a leader sends what no commit waits for: the spare's entries, and news of commits. All of a node's groups keep the
 * same beat, so their batches share a write to the socket and a sync.
 *
 * <p>For a group that is written only at the collectors' ticks, that beat is the tick. Its followers sync then anyway, and all
 * rides on the tick's entry, unless the partner has not committed an entry in time. Other groups keep the short beat, since
 * their followers answer the questions of epochs. See journal/loop-cost.md.
 */
final class SpareBeat {
    private static final long MILLIS = 25;

    /** The tick's own entry comes first, if there is one. */
    private static final int AFTER_TICK_MILLIS = 2;

    private static final int TICKS_REMEMBERED = 2;
    private static final long NONE = 0;

    private final Loop loop;
    private final GroupCommit groupCommit;
    private final GroupStore store;
    private final Runnable send;
    private Loop.@Nullable Timer timer;

    /** The entry whose commit puts the timer off. */
    private long watchedIndex = NONE;

    private boolean waitsForTick;
    private long seenIndex;
    private long lastOffTickMillis;

    SpareBeat(Loop loop, GroupCommit groupCommit, GroupStore store, Runnable send) {
        this.loop = loop;
        this.groupCommit = groupCommit;
        this.store = store;
        this.send = send;
        seenIndex = store.log().lastIndex();
        lastOffTickMillis = loop.millis();
    }

    /** To be called as soon as the log has grown. */
    void noteEntries() {
        seenIndex = Math.max(seenIndex, store.log().baseIndex());
        while (seenIndex < store.log().lastIndex()) {
            if (store.log().get(++seenIndex).kind() != Entry.Kind.CONFIRMATION && !groupCommit.isTickOpening()) {
                lastOffTickMillis = loop.millis();
            }
        }
    }

    boolean isNow() {
        return followsTicks() && groupCommit.isTickOpening();
    }

    /** To be called while anything is held back, after each change of the log or of the commit index. */
    void schedule() {
        long last = store.log().lastIndex();
        boolean isAllCommitted = store.commitIndex() >= last;
        if (waitsForTick ? !isAllCommitted : watchedIndex != NONE && store.commitIndex() >= watchedIndex) {
            cancel();
        }
        if (timer != null) {
            return;
        }
        long millis = MILLIS - Math.floorMod(loop.millis(), MILLIS);
        if (followsTicks()) {
            waitsForTick = isAllCommitted;
            long untilTick = groupCommit.millisUntilCollectorsTick() + AFTER_TICK_MILLIS;
            millis = isAllCommitted ? untilTick : Math.min(untilTick, MILLIS);
            watchedIndex = isAllCommitted || untilTick <= MILLIS ? NONE : last;
        }
        timer = loop.schedule(millis, () -> {
            cancel();
            send.run();
        });
    }

    /** Nothing is held back any more. The short beat's timer stays, since it is likely to be needed again before it fires. */
    void rest() {
        if (followsTicks()) {
            cancel();
        }
    }

    private void cancel() {
        if (timer != null) {
            timer.cancel();
        }
        timer = null;
        watchedIndex = NONE;
        waitsForTick = false;
    }

    private boolean followsTicks() {
        long tick = groupCommit.collectorsTickMillis();
        return tick > MILLIS && loop.millis() - lastOffTickMillis > TICKS_REMEMBERED * tick;
    }
}
