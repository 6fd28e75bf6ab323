package io.idgraph.cluster.shard;

import io.idgraph.graph.event.EventBatch;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.Arrays;

/** The parts of some mixed batches of one entry, numbered in their order. It joins those of each tenant into one batch. */
final class MultiTenantParts {
    /** In place of a next part. The first part is nobody's next. */
    static final int NONE = 0;

    private final byte[] entry;
    private int[] tenants = {};

    // Where each part's events lie in the entry. One that the leader declined has no length.
    private int[] starts = {};
    private int[] lengths = {};

    /** Each part's {@link EventBatch#header}, noted while its bytes are in the cache. */
    private int[] headers = {};

    /** The same tenant's next part. */
    private int[] nexts = {};

    private int size;

    private final ByteWriter joined = new ByteWriter(0);

    MultiTenantParts(byte[] entry) {
        this.entry = entry;
    }

    int size() {
        return size;
    }

    /** Adds a batch's parts. */
    void read(ByteReader in) {
        int end = size + in.count();
        if (end > tenants.length) {
            tenants = Arrays.copyOf(tenants, Math.max(end, 3 * size));
            starts = Arrays.copyOf(starts, tenants.length);
            lengths = Arrays.copyOf(lengths, tenants.length);
            headers = Arrays.copyOf(headers, tenants.length);
        }
        for (; size < end; size++) {
            tenants[size] = in.smallVarint();
            lengths[size] = in.bool() ? in.count() : 0;
            starts[size] = in.skip(lengths[size]);
            headers[size] = hasEvents(size)
                    ? EventBatch.of(entry, starts[size], lengths[size]).header()
                    : 0;
        }
    }

    void dropFrom(int part) {
        size = part;
    }

    /** To be called after the last {@link #read}. Gives each tenant's first part that has events. */
    int[] linkByTenant() {
        var lastParts = new Int2IntOpenHashMap(size);
        lastParts.defaultReturnValue(-1);
        nexts = new int[size];
        int[] firsts = new int[size];
        int count = 0;
        int bytes = 0;
        for (int part = 0; part < size; part++) {
            if (hasEvents(part)) {
                int before = lastParts.put(tenants[part], part);
                if (before < 0) {
                    firsts[count++] = part;
                } else {
                    nexts[before] = part;

                    bytes += lengths[part];
                }
            }
        }
        for (int i = 0; i < count; i++) {
            bytes += nexts[firsts[i]] == NONE ? 0 : lengths[firsts[i]];
        }
        joined.reserve(bytes);
        return Arrays.copyOf(firsts, count);
    }

    int tenant(int part) {
        return tenants[part];
    }

    boolean hasEvents(int part) {
        return lengths[part] > 0;
    }

    int next(int part) {
        return nexts[part];
    }

    int eventCount(int part) {
        return EventBatch.countIn(headers[part]);
    }

    /** The events of this part and of its tenant's later ones, as {@link EventBatch#writeTo} writes them. */
    ByteReader join(int first) {
        if (nexts[first] == NONE) {
            int prefix = ByteWriter.varintBytes(lengths[first]);
            return new ByteReader(entry, starts[first] - prefix, prefix + lengths[first]);
        }
        int length = EventBatch.HEADER_BYTES;
        int header = 0;
        int part = first;
        do {
            length += lengths[part] - EventBatch.HEADER_BYTES;
            header = EventBatch.joinHeaders(header, headers[part]);
            part = nexts[part];
        } while (part != NONE);
        int start = joined.size();
        joined.varint(length).i32(header);
        part = first;
        do {
            joined.raw(entry, starts[part] + EventBatch.HEADER_BYTES, lengths[part] - EventBatch.HEADER_BYTES);
            part = nexts[part];
        } while (part != NONE);
        return new ByteReader(joined.array(), start, joined.size() - start);
    }
}
