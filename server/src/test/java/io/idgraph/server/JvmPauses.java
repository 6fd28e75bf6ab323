package io.idgraph.server;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/** Notices pauses of this JVM without the nodes' help, so that a test can tell whether they have made one up. */
final class JvmPauses {
    private static final long PULSE_NANOS = Duration.ofMillis(10).toNanos();

    /** Far below the nodes' own threshold, since threads do not stop and wake at the same moment. */
    private static final long PAUSE_NANOS_MIN = Duration.ofMillis(100).toNanos();

    private volatile long lastPulse = System.nanoTime();
    private volatile long lastPauseEnd = lastPulse;

    JvmPauses() {
        Thread.ofPlatform().name("jvm-pauses").daemon().start(this::watch);
    }

    boolean hasPausedSince(long nanoTime) {
        return System.nanoTime() - lastPulse >= PAUSE_NANOS_MIN || lastPauseEnd >= nanoTime;
    }

    private void watch() {
        while (!Thread.interrupted()) {
            LockSupport.parkNanos(PULSE_NANOS);
            long now = System.nanoTime();
            if (now - lastPulse >= PAUSE_NANOS_MIN) {
                lastPauseEnd = now;
            }
            lastPulse = now;
        }
    }
}
