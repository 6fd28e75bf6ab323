package io.idgraph.cluster.write.request;

import io.idgraph.graph.event.EventBatch;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import io.idgraph.wire.MalformedException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Events for the tenants of one shard, as its leader gets them, with at most one <em>part</em> for each tenant. Shared
 * parts go into the log together, as a {@link MultiTenantBatch}. Queued ones go through their tenants' queues. The gateway
 * chooses, so that all copies of a call agree.
 *
 * <pre>
 * call    the shard; a list of parts; a list of spellings; a {@link RequestId}; the {@link Terms}
 * part    the tenant; its spelling's place times 2, plus 1 if it is queued; an {@link EventBatch}
 * </pre>
 */
public final class WriteCall {
    private static final int PART_HEADER_BYTES_MAX = 15;
    private static final int OTHER_BYTES = 96;

    private final byte[] bytes;
    private final int[] tenants;
    private final int[] ways;
    private final int[] starts;
    private final int[] lengths;
    private final List<String> spellings;
    private final RequestId id;
    private final Terms terms;
    private int sharedParts;

    /**
     * How one copy of a call is to be handled.
     *
     * @param patienceMillis how long parts that have ended may wait for the others, to be answered with them
     * @param mayLinger whether its sender gathers events for a while anyway, so that the leader may do so too
     * @param skipsQueued whether the queued parts have been dealt with already
     * @param unawaitedMillis how long before the call's deadline its client stops waiting. Zero below level 3, and then not sent
     */
    public record Terms(long patienceMillis, boolean mayLinger, boolean skipsQueued, long unawaitedMillis) {
        public static final Terms AT_ONCE = atOnce(0);

        public static Terms atOnce(long unawaitedMillis) {
            return new Terms(0, false, false, unawaitedMillis);
        }
    }

    /** Reads what follows the shard, and shares the reader's array. */
    public WriteCall(ByteReader in) {
        bytes = in.array();
        int parts = in.count();
        tenants = new int[parts];
        ways = new int[parts];
        starts = new int[parts];
        lengths = new int[parts];
        int highestWay = 0;
        for (int part = 0; part < parts; part++) {
            tenants[part] = in.smallVarint();
            ways[part] = in.smallVarint();
            lengths[part] = in.count();
            starts[part] = in.skip(lengths[part]);
            highestWay = Math.max(highestWay, ways[part]);
            sharedParts += isQueued(part) ? 0 : 1;
        }
        spellings = in.list(ByteReader::string);
        id = RequestId.read(in);
        terms = new Terms(in.smallVarint(), in.bool(), in.bool(), in.hasMore() ? in.smallVarint() : 0);
        if (highestWay / 2 >= spellings.size()) {
            throw new MalformedException("a part lacks its spelling");
        }
    }

    public RequestId id() {
        return id;
    }

    public Terms terms() {
        return terms;
    }

    public int parts() {
        return tenants.length;
    }

    public int sharedParts() {
        return sharedParts;
    }

    public int tenant(int part) {
        return tenants[part];
    }

    public boolean isQueued(int part) {
        return ways[part] % 2 != 0;
    }

    public String spelling(int part) {
        return spellings.get(ways[part] / 2);
    }

    public int byteSize(int part) {
        return lengths[part];
    }

    /** They have yet to be checked. */
    public EventBatch events(int part) {
        return EventBatch.of(bytes, starts[part], lengths[part]);
    }

    /** Writes the shared parts as a {@link MultiTenantBatch}, in which all but the admitted ones are declined. */
    public void writeMixedBatch(BitSet admitted, ByteWriter out) {
        id.writeTo(out).varint(sharedParts);
        for (int part = 0; part < parts(); part++) {
            if (admitted.get(part)) {
                out.varint(tenants[part]).bool(true).varint(lengths[part]).raw(bytes, starts[part], lengths[part]);
            } else if (!isQueued(part)) {
                out.varint(tenants[part]).bool(false);
            }
        }
    }

    /** Just as much as {@link #writeMixedBatch} writes, so that the entry need not be cut to size. */
    public int mixedBatchBytes(BitSet admitted) {
        int size = id.writeTo(new ByteWriter()).varint(sharedParts).size();
        for (int part = 0; part < parts(); part++) {
            size += isQueued(part) ? 0 : ByteWriter.varintBytes(tenants[part]) + 1;
            size += admitted.get(part) ? ByteWriter.varintBytes(lengths[part]) + lengths[part] : 0;
        }
        return size;
    }

    /** Writes a call. All that the loop has to add comes last, so another thread can write the events in place. */
    public static final class Writer {
        private final ByteWriter out;
        private final List<String> spellings = new ArrayList<>(1);
        private int endOfParts;

        /** @param batchBytes of all the parts together */
        public Writer(int shard, int parts, int batchBytes) {
            out = new ByteWriter(batchBytes + parts * PART_HEADER_BYTES_MAX + OTHER_BYTES);
            endOfParts = out.varint(shard).varint(parts).size();
        }

        /** Leaves room for a batch of this size in {@link #array}, and returns where. */
        public int addPart(int tenant, String spelling, boolean isQueued, int batchBytes) {
            int place = spellings.indexOf(spelling);
            if (place < 0) {
                place = spellings.size();
                spellings.add(spelling);
            }
            out.varint(tenant).varint(2L * place + (isQueued ? 1 : 0)).varint(batchBytes);
            out.reserve(batchBytes);
            endOfParts = out.size() + batchBytes;
            out.resize(endOfParts);
            return endOfParts - batchBytes;
        }

        public byte[] array() {
            return out.array();
        }

        /** It may be called again, for another copy. */
        public ByteWriter finish(RequestId id, Terms terms) {
            out.resize(endOfParts);
            id.writeTo(out.strings(spellings))
                    .varint(terms.patienceMillis)
                    .bool(terms.mayLinger)
                    .bool(terms.skipsQueued);
            return terms.unawaitedMillis == 0 ? out : out.varint(terms.unawaitedMillis);
        }
    }
}
