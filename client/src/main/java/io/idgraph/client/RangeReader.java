package io.idgraph.client;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the entries of a range in the effective log, whoever sent them. It throws a 410 unless the range is kept whole. */
record RangeReader(Revert.EffectiveLog log, long keptFrom, long end) {
    private static final int PAGE = 10_000;
    private static final int PROBE = 100;

    /** Far more than requests can overtake each other, or clocks that agree can differ. */
    private static final long DISORDER_MILLIS = Duration.ofMinutes(15).toMillis();

    void read(LogRange range, Consumer<LogEntry> taker) {
        read(range, taker, passed -> {});
    }

    /** Times are a little out of order, so other entries can lie among a range's. */
    void read(LogRange range, Consumer<LogEntry> taker, Consumer<LogEntry> ofOthers) {
        if (range.byTime()) {
            readTimes(range.from(), range.to(), taker, ofOthers);
        } else if (Math.max(1, range.from()) < keptFrom) {
            throw notKept("");
        } else {
            after(Math.max(0, range.from() - 1))
                    .takeWhile(entry -> entry.position() <= range.to())
                    .forEach(taker);
        }
    }

    /** The cluster's own entries count with the last entry before them that has a time. */
    private void readTimes(long from, long to, Consumer<LogEntry> taker, Consumer<LogEntry> ofOthers) {
        long start = positionBefore(from - DISORDER_MILLIS);
        boolean isWhole = keptFrom == 1 || start >= keptFrom;
        long time = Long.MIN_VALUE;
        for (var entries = after(start).iterator(); time <= to + DISORDER_MILLIS && entries.hasNext(); ) {
            LogEntry entry = entries.next();
            Long own = timeOf(entry);
            if (own != null) {
                time = own;
                isWhole |= time < from;
            }
            if (from <= time && time <= to) {
                taker.accept(entry);
            } else {
                ofOthers.accept(entry);
            }
        }
        if (!isWhole) {
            throw notKept(", and has no entry from before " + Instant.ofEpochMilli(from));
        }
    }

    /** Bisects, since a day's log can be long. In doubt it stays early. */
    private long positionBefore(long millis) {
        long low = keptFrom - 1;
        for (long high = end; high - low > PROBE; ) {
            long middle = (low + high) / 2;
            if (nextTimeAfter(middle) < millis) {
                low = middle;
            } else {
                high = middle;
            }
        }
        return low;
    }

    private long nextTimeAfter(long position) {
        try {
            return log.page(position, PROBE).stream()
                    .map(RangeReader::timeOf)
                    .filter(Objects::nonNull)
                    .findFirst()
                    .orElse(Long.MAX_VALUE);
        } catch (IdgraphException e) {
            if (e.status() != 410) { // A restore leaps over positions.
                throw e;
            }
            return Long.MAX_VALUE;
        }
    }

    Stream<LogEntry> after(long position) {
        return Stream.iterate(
                        log.page(position, PAGE),
                        page -> !page.isEmpty(),
                        page -> log.page(page.get(page.size() - 1).position(), PAGE))
                .flatMap(List::stream)
                .takeWhile(entry -> entry.position() <= end);
    }

    /** Only a policy's time can be from a clock that the others disagree with. Release 0.5.1 shows 0 for none. */
    static @Nullable Long timeOf(LogEntry entry) {
        Long time = entry.receivedAt();
        return entry.op().equals("policy") || time == null || time == 0 ? null : time;
    }

    private IdgraphException notKept(String more) {
        return new IdgraphException(
                410,
                "gone",
                "the range is not kept whole: the effective log begins at position " + keptFrom + more,
                null);
    }
}
