package io.idgraph.cluster.history;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.function.Predicate;

/**
 * Records that are not in a file yet, in the order in which they came. Adding one touches nothing but the ends of two
 * arrays, which are used again: most records are an event or two of a tenant whose own memory is out of cache.
 */
final class Tail {
    private final ByteWriter records;

    /** For each record, its tenant above its offset. */
    private final LongArrayList index = new LongArrayList();

    Tail(int capacity) {
        records = new ByteWriter(capacity);
    }

    void add(HistoryRecord record) {
        index.add((long) record.tenant() << Integer.SIZE | records.size());
        record.writeTo(records);
    }

    int bytes() {
        return records.size();
    }

    int capacity() {
        return records.array().length;
    }

    ByteReader reader() {
        return records.reader();
    }

    void clear() {
        records.resize(0);
        index.clear();
    }

    /** Gives the tenant's records, oldest first, while the taker wants more. */
    void offer(int tenant, Predicate<HistoryRecord> taker) {
        long[] entries = index.elements();
        for (int i = 0; i < index.size(); i++) {
            if (entries[i] >>> Integer.SIZE == tenant && !taker.test(at(entries[i]))) {
                return;
            }
        }
    }

    /** All records, by tenant and then by age. */
    Iterator<HistoryRecord> byTenant() {
        return Arrays.stream(index.toLongArray()).sorted().mapToObj(this::at).iterator();
    }

    private HistoryRecord at(long entry) {
        int offset = (int) entry;
        return HistoryRecord.read(new ByteReader(records.array(), offset, records.size() - offset));
    }
}
