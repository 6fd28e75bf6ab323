package io.idgraph.replication.log;

import java.util.Arrays;

/** How long the log's syncs take. The median of the last few is not moved by one that met a checkpoint. */
final class SyncTimes {
    private static final int KEPT = 9;

    private final long[] millis = new long[KEPT];
    private int next;

    void add(long tookMillis) {
        millis[next] = tookMillis;
        next = (next + 1) % KEPT;
    }

    long median() {
        long[] sorted = millis.clone();
        Arrays.sort(sorted);
        return sorted[KEPT / 2];
    }
}
