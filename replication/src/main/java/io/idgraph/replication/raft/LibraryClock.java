package io.idgraph.replication.raft;

import io.idgraph.platform.Loop;
import java.time.Clock;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;

/**
 * MicroRaft counts heartbeats in whole seconds, so it gets a monotonic clock on which a heartbeat lasts one. The clock is read at every
 * heartbeat, so a longer gap is a pause of this node. That time is left out, since it would count as the peers' silence.
 */
final class LibraryClock extends Clock {
    static final int SILENCE_SECONDS = 4;

    private final Loop loop;
    private final long heartbeatMillis;
    private long readAtMillis;
    private long runningMillis;
    private long skippedMillis;

    LibraryClock(Loop loop, long heartbeatMillis) {
        this.loop = loop;
        this.heartbeatMillis = heartbeatMillis;
        this.readAtMillis = loop.millis();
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
        long now = loop.millis();
        runningMillis += Math.min(now - readAtMillis, heartbeatMillis * 3 / 2);
        readAtMillis = now;
        return skippedMillis + runningMillis * 1000 / heartbeatMillis;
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
