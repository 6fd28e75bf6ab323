package io.idgraph.cluster.history;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/**
 * The index of one file of history. An extent is one tenant's records in one frame. They are in order of tenant and
 * then of position, and lie in one array so that the garbage collector has nothing to trace.
 */
final class Extents {
    private static final int FIELDS = 4;

    /** For each: the tenant and the frame's offset; the weight and the bytes; the first position; the last. */
    private final long[] fields;

    private Extents(long[] fields) {
        this.fields = fields;
    }

    static Extents read(ByteReader in) {
        long[] fields = new long[in.count()];
        Arrays.setAll(fields, _ -> in.i64());
        return new Extents(fields);
    }

    ByteWriter writeTo(ByteWriter out) {
        out.varint(fields.length);
        Arrays.stream(fields).forEach(out::i64);
        return out;
    }

    int count() {
        return fields.length / FIELDS;
    }

    int tenant(int extent) {
        return (int) (fields[extent * FIELDS] >>> Integer.SIZE);
    }

    int frameOffset(int extent) {
        return (int) fields[extent * FIELDS];
    }

    int weight(int extent) {
        return (int) (fields[extent * FIELDS + 1] >>> Integer.SIZE);
    }

    int bytes(int extent) {
        return (int) fields[extent * FIELDS + 1];
    }

    long firstPosition(int extent) {
        return fields[extent * FIELDS + 2];
    }

    long lastPosition(int extent) {
        return fields[extent * FIELDS + 3];
    }

    /** The first extent of this tenant or a later one, or {@link #count}. */
    int firstOf(int tenant) {
        int low = 0;
        for (int high = count(); low < high; ) {
            int middle = (low + high) >>> 1;
            if (tenant(middle) < tenant) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    boolean hasAnyThrough(int tenant, long position) {
        int first = firstOf(tenant);
        return first < count() && tenant(first) == tenant && firstPosition(first) <= position;
    }

    /** Takes records in the index's order. */
    static final class Builder {
        private final LongArrayList fields = new LongArrayList();

        void add(HistoryRecord record, long firstPosition, long frameOffset, int bytes) {
            long place = (long) record.tenant() << Integer.SIZE | frameOffset;
            if (fields.isEmpty() || fields.getLong(fields.size() - FIELDS) != place) {
                fields.addElements(fields.size(), new long[] {place, 0, firstPosition, 0});
            }
            int last = fields.size() - FIELDS;
            fields.elements()[last + 1] += (long) record.weight() << Integer.SIZE | bytes;
            fields.elements()[last + 3] = record.lastPosition();
        }

        Extents build() {
            return new Extents(fields.toLongArray());
        }
    }
}
