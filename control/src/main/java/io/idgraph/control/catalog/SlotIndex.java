package io.idgraph.control.catalog;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Finds the values of a {@link PackedList} by a key, of which it keeps only a hash. Any thread may {@link #find}. */
final class SlotIndex<K, T> {
    static final int ABSENT = -1;

    private static final int ENTRIES_PER_BUCKET = 16;
    private static final int GROWTH = 8;

    /** Beyond this the buckets get longer instead, so that growing never holds the loop. */
    private static final int BUCKETS_MAX = 4_096;

    private static final long[] EMPTY = {};

    private final PackedList<T> values;
    private final Function<T, K> keyOf;

    /** An entry is a hash and a slot. A bucket never changes, and has its oldest entry first. */
    private volatile AtomicReferenceArray<long[]> buckets = emptyBuckets(1);

    private int size;

    SlotIndex(PackedList<T> values, Function<T, K> keyOf) {
        this.values = values;
        this.keyOf = keyOf;
    }

    /** The oldest value with this key. */
    @Nullable
    T find(K key) {
        int hash = hashOf(key);
        long[] bucket;
        do {
            bucket = bucketOf(hash);
            for (long entry : bucket) {
                T value = valueIfMatching(entry, hash, key);
                if (value != null) {
                    return value;
                }
            }
            // The loop may have replaced the value meanwhile.
        } while (!Arrays.equals(bucket, bucketOf(hash)));
        return null;
    }

    int slotOf(K key) {
        int hash = hashOf(key);
        for (long entry : bucketOf(hash)) {
            if (valueIfMatching(entry, hash, key) != null) {
                return (int) entry;
            }
        }
        return ABSENT;
    }

    /** Oldest first. */
    List<T> findAll(K key) {
        int hash = hashOf(key);
        List<T> found = new ArrayList<>();
        for (long entry : bucketOf(hash)) {
            T value = valueIfMatching(entry, hash, key);
            if (value != null) {
                found.add(value);
            }
        }
        return found;
    }

    void add(K key, int slot) {
        if (++size > ENTRIES_PER_BUCKET * buckets.length() && buckets.length() < BUCKETS_MAX) {
            var more = emptyBuckets(GROWTH * buckets.length());
            for (int i = 0; i < buckets.length(); i++) {
                Arrays.stream(buckets.get(i)).forEach(entry -> append(more, entry));
            }
            buckets = more;
        }
        append(buckets, (long) hashOf(key) << Integer.SIZE | slot);
    }

    /** For an entry that was added. */
    void remove(K key, int slot) {
        int place = hashOf(key) & (buckets.length() - 1);
        buckets.set(
                place,
                Arrays.stream(buckets.get(place))
                        .filter(entry -> (int) entry != slot)
                        .toArray());
        size--;
    }

    private @Nullable T valueIfMatching(long entry, int hash, K key) {
        T value = hashIn(entry) == hash ? values.get((int) entry) : null;
        return value != null && keyOf.apply(value).equals(key) ? value : null;
    }

    private long[] bucketOf(int hash) {
        var all = buckets;
        return all.get(hash & (all.length() - 1));
    }

    private static void append(AtomicReferenceArray<long[]> buckets, long entry) {
        int place = hashIn(entry) & (buckets.length() - 1);
        long[] longer = Arrays.copyOf(buckets.get(place), buckets.get(place).length + 1);
        longer[longer.length - 1] = entry;
        buckets.set(place, longer);
    }

    private static AtomicReferenceArray<long[]> emptyBuckets(int count) {
        var empty = new long[count][];
        Arrays.fill(empty, EMPTY);
        return new AtomicReferenceArray<>(empty);
    }

    private static int hashOf(Object key) {
        int scattered = key.hashCode() * 0x9E3779B9;
        return scattered ^ scattered >>> 16;
    }

    private static int hashIn(long entry) {
        return (int) (entry >>> Integer.SIZE);
    }
}
