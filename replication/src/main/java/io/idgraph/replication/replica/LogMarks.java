package io.idgraph.replication.replica;

import io.idgraph.replication.log.GroupLog;
import java.util.Iterator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** A sparse index of a leader's log, by time and by bytes. It outlasts the entries, which a laggard may have yet to apply. */
final class LogMarks {
    private static final long MARK_MILLIS = 500;
    private static final int MARKS_MAX = 1024;

    /** When the log had first got so far, and how many bytes it had taken by then. */
    private record Mark(long millis, long bytes) {}

    /** By the last index that each covers. */
    private final NavigableMap<Long, Mark> marks = new TreeMap<>();

    private long bytes;

    /** Weighs a sample of the entries of earlier terms, which count as written just now. */
    static LogMarks of(GroupLog log, long now) {
        var earlier = new LogMarks();
        long stride = 1 + (log.lastIndex() - log.baseIndex()) / (MARKS_MAX / 2);
        earlier.marks.put(log.baseIndex(), new Mark(now - MARK_MILLIS, 0));
        for (long index = log.baseIndex() + stride; index <= log.lastIndex(); index += stride) {
            earlier.bytes += stride * log.get(index).length();
            earlier.marks.put(index, new Mark(now, earlier.bytes));
        }
        return earlier;
    }

    void appended(long lastIndex, long added, long now) {
        bytes += added;
        Map.Entry<Long, Mark> newest = marks.lastEntry();
        boolean isRecent = newest != null && now - newest.getValue().millis() < MARK_MILLIS;
        long millis = isRecent ? marks.pollLastEntry().getValue().millis() : now;
        marks.put(lastIndex, new Mark(millis, bytes));
        if (marks.size() > MARKS_MAX) {
            thinOlderHalf();
        }
    }

    long bytes() {
        return bytes;
    }

    /** False for entries that were never weighed, since a replica that races through them would seem slow. */
    boolean isKnownToLag(long index, long sinceMillis) {
        Map.Entry<Long, Mark> next = marks.higherEntry(index);
        return marks.floorKey(index) != null && next != null && next.getValue().millis() <= sinceMillis;
    }

    /** For an index that {@linkplain #isKnownToLag lags}. */
    long bytesThrough(long index) {
        Map.Entry<Long, Mark> before = marks.floorEntry(index);
        Map.Entry<Long, Mark> after = marks.higherEntry(index);
        double part = (double) (index - before.getKey()) / (after.getKey() - before.getKey());
        return before.getValue().bytes()
                + (long) (part * (after.getValue().bytes() - before.getValue().bytes()));
    }

    private void thinOlderHalf() {
        Iterator<Long> indexes = marks.keySet().iterator();
        for (int i = 0; i < MARKS_MAX / 4; i++) {
            indexes.next();
            indexes.next();
            indexes.remove();
        }
    }
}
