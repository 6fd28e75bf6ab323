package io.idgraph.graph.table;

/**
 * Goes through a {@link SlotTable} in rising ranges of keys, and reads each segment once however short the steps are.
 * It keeps a list between steps, so what it gives for a key that was written since the walk began may be out of date.
 */
public final class SlotWalk {
    private static final int ENTRIES_PER_BUCKET = 16;

    private final SlotTable table;
    private final Entries listed = new Entries();
    private long listedFrom;
    private long listedEnd;

    // A bucket is a range of keys. The order has the list's indexes, bucket by bucket.
    private int[] order = {};
    private int[] bucketStarts = {};
    private long leastKey;
    private int bucketBits;

    public SlotWalk(SlotTable table) {
        this.table = table;
    }

    /** As {@link SlotTable#collect}. */
    public long collect(long from, long to, int count, Entries out) {
        if (from < listedFrom || from >= listedEnd) {
            list(from, Keys.END);
        }
        int buckets = bucketStarts.length - 1;
        int bucket = Math.clamp((from - leastKey) >> bucketBits, 0, buckets - 1);
        int first = bucketStarts[bucket];
        while (bucket < buckets && bucketStarts[bucket] - first < count) {
            bucket++;
        }
        long end = bucket == buckets ? listedEnd : leastKey + ((long) bucket << bucketBits);
        if (bucketStarts[bucket] - first > 2L * (count + ENTRIES_PER_BUCKET)) {
            // The last bucket is crowded. It gets a step of its own, and then buckets of its own.
            if (bucketStarts[bucket - 1] > first) {
                end = leastKey + ((long) --bucket << bucketBits);
            } else if (bucketBits > 0) {
                list(from, end);
                return collect(from, to, count, out);
            }
        }
        end = Math.min(to, end);
        out.reserve(bucketStarts[bucket] - first);
        for (int i = first; i < bucketStarts[bucket]; i++) {
            long key = listed.key(order[i]);
            out.addIfNegative((from - 1 - key) & (key - end), key, listed.value(order[i]));
        }
        return end;
    }

    /** The next step reads the table again. */
    void forget() {
        listedEnd = 0;
    }

    private void list(long from, long to) {
        listed.clear();
        listedFrom = from;
        listedEnd = table.collectSegment(from, to, listed);
        int size = listed.size();
        leastKey = size == 0 ? from : Keys.END;
        long greatestKey = from;
        for (int i = 0; i < size; i++) {
            leastKey = Math.min(leastKey, listed.key(i));
            greatestKey = Math.max(greatestKey, listed.key(i));
        }
        long bucketWidth = (greatestKey - leastKey) / (size / ENTRIES_PER_BUCKET + 1);
        bucketBits = Long.SIZE - 1 - Long.numberOfLeadingZeros(bucketWidth | 1);
        bucketStarts = new int[bucketOf(greatestKey) + 2];
        order = order.length < size ? new int[size] : order;
        for (int i = 0; i < size; i++) {
            bucketStarts[bucketOf(listed.key(i))]++;
        }
        for (int bucket = 1; bucket < bucketStarts.length; bucket++) {
            bucketStarts[bucket] += bucketStarts[bucket - 1];
        }
        for (int i = 0; i < size; i++) {
            order[--bucketStarts[bucketOf(listed.key(i))]] = i;
        }
    }

    private int bucketOf(long key) {
        return (int) ((key - leastKey) >> bucketBits);
    }
}
