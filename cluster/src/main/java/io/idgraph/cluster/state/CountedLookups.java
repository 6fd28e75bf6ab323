package io.idgraph.cluster.state;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import it.unimi.dsi.fastutil.longs.Long2LongArrayMap;
import it.unimi.dsi.fastutil.longs.Long2LongMap;

/**
 * How far a home has counted each loop's lookups, so that a report counts once however often it is sent. A loop numbers a
 * tenant's lookups from a random start, and so its next process needs no entry of its own.
 */
public final class CountedLookups {
    /** A greater distance is that between two processes' numbers. */
    private static final long LATE_MAX = 1L << 40;

    private final Long2LongMap endsByReporter = new Long2LongArrayMap();

    /** So many of one loop's lookups, from the one with the number {@code first}. Numbers wrap around. */
    public record Range(long reporter, long first, long count) {
        public static Range read(ByteReader in) {
            return new Range(in.i64(), in.i64(), in.varint());
        }

        public void writeTo(ByteWriter out) {
            out.i64(reporter).i64(first).varint(count);
        }
    }

    /** How many of them, from the first, have been counted. */
    public long countedOf(Range range) {
        long ahead = endsByReporter.getOrDefault(range.reporter(), range.first()) - range.first();
        return ahead < 0 || ahead > LATE_MAX ? 0 : Math.min(ahead, range.count());
    }

    /** Gives how many of them are new. */
    public long add(Range range) {
        long fresh = range.count() - countedOf(range);
        if (fresh > 0) {
            endsByReporter.put(range.reporter(), range.first() + range.count());
        }
        return fresh;
    }

    boolean isEmpty() {
        return endsByReporter.isEmpty();
    }

    void writeTo(ByteWriter out) {
        out.list(
                endsByReporter.long2LongEntrySet(),
                (end, item) -> item.i64(end.getLongKey()).i64(end.getLongValue()));
    }

    void restore(ByteReader in) {
        in.list(item -> endsByReporter.put(item.i64(), item.i64()));
    }
}
