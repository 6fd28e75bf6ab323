package io.idgraph.cluster.history;

import io.idgraph.graph.result.Changes;
import io.idgraph.wire.ByteReader;
import org.jspecify.annotations.Nullable;

/** The kinds of history that a shard keeps of each tenant. The ordinal is stored. */
public enum Feed {
    /** Every entry. A record weighs as many as it has. */
    LOG,
    /** The entries that did more than raise marks, in the same form. */
    EFFECTIVE,
    /** What entries did to profiles. A record weighs its bytes. */
    CHANGES,
    /** At a lane, the repeats of which the home's log has only stubs. In the log's form, with gaps. */
    REPEATS;

    /** A change takes about this many. */
    public static final int BYTES_PER_CHANGE = 64;

    /** The weight of so many entries or changes. */
    public long weightOf(long items) {
        return this == CHANGES ? items * BYTES_PER_CHANGE : items;
    }

    long firstPosition(HistoryRecord record) {
        return this == CHANGES ? record.content().fork().varint() : record.lastPosition() - record.weight() + 1;
    }

    /** The part of the record that follows a position, or null if none does. */
    public @Nullable HistoryRecord after(HistoryRecord record, long position) {
        if (record.lastPosition() <= position) {
            return null;
        }
        if (firstPosition(record) > position) {
            return record;
        }
        if (this != CHANGES) {
            return LogRecords.after(record, position);
        }
        ByteReader content = record.content().fork();
        byte[] later = Changes.select(content.raw(content.remaining()), position, Integer.MAX_VALUE)
                .changes();
        return later.length == 0
                ? null
                : new HistoryRecord(record.tenant(), record.lastPosition(), later.length, new ByteReader(later));
    }
}
