package io.idgraph.cluster.shard;

import io.idgraph.platform.Loop;

/** How long a follower leaves one tenant's batches alone, in the hope of the leader's {@link SharedEffects}. */
final class Patience {
    private static final long WAIT_MILLIS_MAX = 200;

    /** A reader who had to wait is likely to be followed by others. */
    private static final long HURRY_MILLIS = 1_000;

    private final Loop loop;
    private final WorkScheduler scheduler;
    private final Runnable onEnd;
    private long hurriedUntil = Long.MIN_VALUE;
    private boolean isWaiting;

    Patience(Loop loop, WorkScheduler scheduler, Runnable onEnd) {
        this.loop = loop;
        this.scheduler = scheduler;
        this.onEnd = onEnd;
    }

    /** Whether a batch that was committed at this time may wait. If so, {@code onEnd} runs by the end of that. */
    boolean lastsFor(long acceptedAt) {
        long now = loop.millis();
        long left = acceptedAt + WAIT_MILLIS_MAX - now;
        if (left <= 0 || now < hurriedUntil || !scheduler.hasRoomToSpare()) {
            return false;
        }
        if (!isWaiting) {
            isWaiting = true;
            loop.schedule(left, () -> {
                isWaiting = false;
                onEnd.run();
            });
        }
        return true;
    }

    /** Someone is waiting for this replica. */
    void lose() {
        long now = loop.millis();
        if (isWaiting && now >= hurriedUntil) {
            loop.execute(onEnd);
        }
        hurriedUntil = now + HURRY_MILLIS;
    }
}
