package io.idgraph.graph.profile;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import io.idgraph.wire.MalformedException;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.concurrent.TimeUnit;

/**
 * When a member's partners came, as a histogram of a few bins, each an hour and a count. Where there are too many, the
 * bin that is cheapest to move joins its larger neighbour, which stays where it is. So a wrong clock shifts no other
 * partner's time, as it would shift a minimum or a mean.
 */
public final class Arrivals {
    public static final Arrivals NONE = new Arrivals(new int[0]);

    private static final int BINS_MAX = 16;
    private static final long HOUR = TimeUnit.HOURS.toMillis(1);
    private static final int OBJECT_BYTES = 32;
    /** Enough for the stored form too. */
    private static final int BYTES_PER_BIN = 10;

    /** An hour and its count in turn, the earliest first. */
    private final int[] bins;

    private Arrivals(int[] bins) {
        this.bins = bins;
    }

    /**
     * The earliest time, of these and of other partners' marks, once the earliest tenth is left out. Without any, it is
     * {@link Long#MAX_VALUE}.
     */
    public long startWith(long[] sortedMarks) {
        long total = sortedMarks.length;
        for (int at = 0; at < bins.length; at += 2) {
            total += bins[at + 1];
        }
        long start = Long.MAX_VALUE;
        int mark = 0;
        int at = 0;
        for (long passed = 0; passed < total && passed <= total / 10; ) {
            if (at == bins.length || (mark < sortedMarks.length && sortedMarks[mark] < bins[at] * HOUR)) {
                start = sortedMarks[mark++];
                passed++;
            } else {
                start = bins[at] * HOUR;
                passed += bins[at + 1];
                at += 2;
            }
        }
        return start;
    }

    /** These, with more partners at this time, or with fewer near it. A mark that is no date counts for nothing. */
    public Arrivals with(long mark, int more) {
        if (more == 0 || !Marks.isDate(mark) || (more < 0 && isEmpty())) {
            return this;
        }
        int hour = (int) Math.min(mark / HOUR, Integer.MAX_VALUE);
        IntArrayList changed = new IntArrayList(bins);
        int at = 0;
        while (at < bins.length && bins[at] < hour) {
            at += 2;
        }
        if (more < 0) {
            add(changed, at == bins.length || (at > 0 && hour - bins[at - 2] < bins[at] - hour) ? at - 2 : at, more);
        } else if (at < bins.length && bins[at] == hour) {
            add(changed, at, more);
        } else {
            changed.addElements(at, new int[] {hour, more});
        }
        if (changed.size() > 2 * BINS_MAX) {
            joinCheapest(changed);
        }
        return new Arrivals(changed.toIntArray());
    }

    boolean isEmpty() {
        return bins.length == 0;
    }

    int heapBytes() {
        return isEmpty() ? 0 : OBJECT_BYTES + BYTES_PER_BIN * bins.length / 2;
    }

    static Arrivals read(ByteReader in) {
        int count = in.count();
        if (count > BINS_MAX) {
            throw new MalformedException("a profile record has too many bins of arrivals");
        }
        int[] bins = new int[2 * count];
        for (int at = 0; at < bins.length; at++) {
            bins[at] = in.smallVarint();
        }
        return new Arrivals(bins);
    }

    void writeTo(ByteWriter out) {
        out.varint(bins.length / 2);
        for (int value : bins) {
            out.varint(value);
        }
    }

    private static void joinCheapest(IntArrayList bins) {
        int best = 0;
        for (int at = 2; at + 2 < bins.size(); at += 2) {
            best = costOfJoining(bins, at) < costOfJoining(bins, best) ? at : best;
        }
        int leaving = bins.getInt(best + 1) < bins.getInt(best + 3) ? best : best + 2;
        int count = bins.getInt(leaving + 1);
        bins.removeElements(leaving, leaving + 2);
        add(bins, best, count);
    }

    /** How many partners would move, times how far. */
    private static long costOfJoining(IntArrayList bins, int at) {
        return (long) Math.min(bins.getInt(at + 1), bins.getInt(at + 3)) * (bins.getInt(at + 2) - bins.getInt(at));
    }

    private static void add(IntArrayList bins, int at, int more) {
        int count = Math.clamp((long) bins.getInt(at + 1) + more, 0, Integer.MAX_VALUE);
        if (count == 0) {
            bins.removeElements(at, at + 2);
        } else {
            bins.set(at + 1, count);
        }
    }
}
