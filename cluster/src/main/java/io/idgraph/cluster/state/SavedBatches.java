package io.idgraph.cluster.state;

import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.Stubs;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ObjLongConsumer;

/** The batches that a lane has saved and that have no positions yet. Some never get any, when a draft is given up. */
public final class SavedBatches {
    /** The home voids a draft that has missed more, so any later write set lets a lane drop it. Far above the usual ten. */
    static final int MISSED_EPOCHS_MAX = 100;

    private final Map<Long, Entry> byTicket = new LinkedHashMap<>();
    private final ObjLongConsumer<EventBatch> history;

    /** The history gets each batch's repeats, with stubs for its other events, and the position of its last event. */
    public SavedBatches(ObjLongConsumer<EventBatch> history) {
        this.history = history;
    }

    public void add(Entry entry) {
        byTicket.put(entry.ticket, entry);
    }

    public boolean isEmpty() {
        return byTicket.isEmpty();
    }

    /** Only repeats are kept, since any other event may name a value that was erased, which the home logs by hash. */
    void file(Filing filing) {
        Entry entry = byTicket.remove(filing.ticket());
        int first = 0;
        for (EventBatch batch : entry == null ? List.<EventBatch>of() : entry.batches) {
            int before = first;
            first += batch.count();
            history.accept(
                    Stubs.thin(batch, event -> !filing.repeats().get(before + event), EpochHeader.NO_SHARD),
                    filing.after() + first);
        }
        forgetDraftsBefore(filing.oldestUsableEpoch());
    }

    public void forgetDraftsBefore(long epoch) {
        byTicket.values().removeIf(unused -> unused.afterEpoch < epoch);
    }

    public void writeTo(ByteWriter out) {
        out.list(byTicket.values(), Entry::writeTo);
    }

    public void restore(ByteReader in) {
        in.list(Entry::read).forEach(this::add);
    }

    /** The batches of one draft, which began when the home was at this epoch. */
    public record Entry(long ticket, long afterEpoch, List<EventBatch> batches) {
        public static Entry read(ByteReader in) {
            return new Entry(in.i64(), in.varint(), in.list(from -> EventBatch.of(from)));
        }

        public void writeTo(ByteWriter out) {
            out.reserve(batches.stream().mapToInt(EventBatch::byteSize).sum() + Long.BYTES * (batches.size() + 3));
            out.i64(ticket).varint(afterEpoch).list(batches, EventBatch::writeTo);
        }
    }
}
