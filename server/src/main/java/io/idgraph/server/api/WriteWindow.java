package io.idgraph.server.api;

/**
 * How many bytes of writes a node lets into the cluster at once. While they take longer than a target it is what the
 * cluster saves in that time, which by Little's law keeps the cluster busy and its queues that short.
 *
 * <p>A slow or dead shard must not pass for an overloaded cluster. So each part of a request is timed by itself, one
 * without an answer says nothing, and most must be late for the mean to pass the target.
 */
final class WriteWindow implements Turns.Bound {
    /** A write that takes longer stops counting, and is timed as no slower. */
    static final long STALLED_MILLIS = 500;

    static final long BYTES_MAX = 16 << 20;
    private static final long BYTES_MIN = 256 << 10;

    /** With fewer, the parser, the disks and the rules would each wait for the others. */
    private static final int REQUESTS_MIN = 3;

    /** Well above what a busy cluster takes with empty queues, since no window could bring the wait below that. */
    private static final long TARGET_MILLIS = 400;

    private static final long PERIOD_MILLIS = 200;
    private static final double SMOOTHING = 0.3;

    private volatile long bytes = BYTES_MAX;
    private long largestRequestBytes;
    private long periodBeganAt;
    private double savedBytesPerMilli;
    private long savedBytes;
    private long answeredBytes;
    private long byteMillis;

    long bytes() {
        return bytes;
    }

    /** An account that has less than its equal share may overdraw the window, so it never waits for another's flood. */
    @Override
    public boolean allows(long ownBytes, long bytesOfAll, int accounts) {
        return bytesOfAll < bytes || (ownBytes * accounts < bytes && bytesOfAll < 2 * BYTES_MAX);
    }

    synchronized void noteRequest(long requestBytes) {
        largestRequestBytes = Math.max(largestRequestBytes, requestBytes);
    }

    synchronized void noteSaved(long partBytes, long beganAt, long now) {
        noteAnswer(partBytes, Math.min(STALLED_MILLIS, now - beganAt), now);
        savedBytes += partBytes;
    }

    synchronized void noteRefused(long partBytes, long now) {
        noteAnswer(partBytes, STALLED_MILLIS, now);
    }

    private void noteAnswer(long partBytes, long tookMillis, long now) {
        if (answeredBytes > 0 && now - periodBeganAt >= PERIOD_MILLIS) {
            resize(now - periodBeganAt);
        }
        if (answeredBytes == 0) {
            periodBeganAt = now;
        }
        answeredBytes += partBytes;
        byteMillis += partBytes * tookMillis;
    }

    private void resize(long periodMillis) {
        savedBytesPerMilli += SMOOTHING * ((double) savedBytes / periodMillis - savedBytesPerMilli);
        double lateness = (double) byteMillis / answeredBytes / TARGET_MILLIS;
        double wanted =
                lateness > 1 ? Math.min(bytes, savedBytesPerMilli * TARGET_MILLIS) : bytes * (1.5 - lateness / 2);
        bytes = Math.clamp(Math.max((long) wanted, (REQUESTS_MIN - 1) * largestRequestBytes + 1), BYTES_MIN, BYTES_MAX);
        largestRequestBytes /= 2;
        savedBytes = 0;
        answeredBytes = 0;
        byteMillis = 0;
    }
}
