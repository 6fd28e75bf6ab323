package io.idgraph.replication.raft;

import io.idgraph.platform.Loop;
import java.time.Clock;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;

/** MicroRaft counts heartbeats in whole seconds, so it gets a monotonic clock on which a heartbeat lasts one. */
final class LibraryClock extends Clock {
    static final int SILENCE_SECONDS = 4;

    private final Loop loop;
    private final long heartbeatMillis;
    private final long startMillis;
    private long skippedMillis;

    LibraryClock(Loop loop, long heartbeatMillis) {
        this.loop = loop;
        this.heartbeatMillis = heartbeatMillis;
        this.startMillis = loop.millis();
        skipSilence(); // MicroRaft starts as if it had heard from a leader at time zero.
    }

    /** Makes the leader's last word look old enough for an election. */
    void skipSilence() {
        skippedMillis += SILENCE_SECONDS * 1000L;
    }

    long toRealMillis(long libraryMillis) {
        return libraryMillis * heartbeatMillis / 1000;
    }

    @Override
    public long millis() {
        return skippedMillis + (loop.millis() - startMillis) * 1000 / heartbeatMillis;
    }

    @Override
    public Instant instant() {
        return Instant.ofEpochMilli(millis());
    }

    @Override
    public ZoneId getZone() {
        return ZoneOffset.UTC;
    }

    @Override
    public Clock withZone(ZoneId zone) {
        return this;
    }
}
