package io.idgraph.testkit.history;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * Times log entries by the writes that were acknowledged around them. Nothing can be logged during an outage, so a time
 * without acknowledgments counts for no more than a change of leader may take.
 */
final class ServingClock {
    private static final long OUTAGE_NANOS_MAX = TimeUnit.SECONDS.toNanos(2);

    /** The clock's reading at each acknowledgment. */
    private final NavigableMap<Long, Long> readings = new TreeMap<>();

    private final NavigableMap<Long, Long> savedBy = new TreeMap<>();
    private final NavigableMap<Long, Long> savedAfter = new TreeMap<>();

    ServingClock(List<Write> writes) {
        List<Write> saved = writes.stream().filter(write -> endOf(write) > 0).toList();
        saved.stream()
                .sorted(Comparator.comparingLong(write -> write.span().endNanos()))
                .forEach(write -> {
                    long reading = readingAt(write.span().endNanos());
                    readings.put(write.span().endNanos(), reading);
                    if (savedBy.ceilingKey(endOf(write)) == null) {
                        savedBy.put(endOf(write), reading);
                    }
                });
        long latest = 0;
        for (Write write : saved.stream()
                .sorted(Comparator.comparingLong(ServingClock::endOf))
                .toList()) {
            latest = Math.max(latest, readingAt(write.span().startNanos()));
            savedAfter.put(endOf(write), latest);
        }
    }

    /** The least time that can have passed between saving one position and a later one. */
    long nanosBetween(long earlier, long later) {
        Map.Entry<Long, Long> from = savedBy.ceilingEntry(earlier);
        Map.Entry<Long, Long> to = savedAfter.floorEntry(later);
        return from == null || to == null ? 0 : Math.max(0, to.getValue() - from.getValue());
    }

    private long readingAt(long nanos) {
        Map.Entry<Long, Long> last = readings.floorEntry(nanos);
        return last == null ? 0 : last.getValue() + Math.min(nanos - last.getKey(), OUTAGE_NANOS_MAX);
    }

    private static long endOf(Write write) {
        return write.results().stream().mapToLong(Result::position).max().orElse(0);
    }
}
