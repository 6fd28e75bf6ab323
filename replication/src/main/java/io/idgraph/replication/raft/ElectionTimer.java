package io.idgraph.replication.raft;

import io.idgraph.platform.Loop;
import org.jspecify.annotations.Nullable;

/**
 * Tells a follower when to give its leader up. MicroRaft looks only once a heartbeat, and every write to the group waits
 * meanwhile.
 */
final class ElectionTimer {
    private static final int SILENT_HEARTBEATS = 3;

    private final Loop loop;
    private final Runnable onTimeout;

    /** The end of the wait has its own timer, so that a node which was itself paused first reads what has arrived. */
    private final long graceMillis;

    private final long suspectAfterMillis;

    private Loop.@Nullable Timer timer;
    private boolean isSuspect;
    private long heardAtMillis;
    private boolean hasExcusedSilence;

    ElectionTimer(Loop loop, long heartbeatMillis, Runnable onTimeout) {
        this.loop = loop;
        this.onTimeout = onTimeout;
        this.graceMillis = heartbeatMillis / 5;
        this.suspectAfterMillis = SILENT_HEARTBEATS * heartbeatMillis - graceMillis;
    }

    void heardFromLeader() {
        heardAtMillis = loop.millis();
        hasExcusedSilence = false;
        isSuspect = false;
        if (timer == null) {
            timer = loop.schedule(suspectAfterMillis, this::check);
        }
    }

    /** Leaves the leader only the grace period to speak. */
    void suspect() {
        if (!isSuspect) {
            stop();
            isSuspect = true;
            timer = loop.schedule(graceMillis, this::check);
        }
    }

    /** Until a leader is next heard. */
    void stop() {
        if (timer != null) {
            timer.cancel();
            timer = null;
        }
    }

    private void check() {
        timer = null;
        long millisLeft = heardAtMillis + suspectAfterMillis - loop.millis();
        if (isSuspect) {
            onTimeout.run();
        } else if (millisLeft > 0) {
            timer = loop.schedule(millisLeft, this::check);
        } else if (-millisLeft > graceMillis && !hasExcusedSilence) {
            // This node stood still, and whatever stopped it may have stopped the leader too.
            hasExcusedSilence = true;
            timer = loop.schedule(Math.min(-millisLeft, suspectAfterMillis), this::check);
        } else {
            suspect();
        }
    }
}
