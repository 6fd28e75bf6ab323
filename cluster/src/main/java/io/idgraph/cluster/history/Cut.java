package io.idgraph.cluster.history;

import io.idgraph.graph.result.Changes;
import io.idgraph.wire.ByteReader;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * A record without its oldest positions.
 *
 * @param droppedThrough the last of those
 */
public record Cut(long droppedThrough, HistoryRecord rest) {
    public static @Nullable Cut ofEvents(HistoryRecord record, int eventsKept) {
        long droppedThrough = record.lastPosition() - eventsKept;
        return LogEntry.eventsOf(record) == null
                ? null
                : new Cut(droppedThrough, LogEntry.part(record, droppedThrough, record.lastPosition()));
    }

    /** A position's changes stay together. */
    public static @Nullable Cut ofChanges(HistoryRecord record, int bytesKept) {
        byte[] all = record.content().fork().raw(record.content().remaining());
        var droppedThrough = new AtomicLong();
        Changes.forEachRun(all, record.lastPosition(), 0, (ofOnePosition, position) -> {
            if (all.length - ofOnePosition.position() > bytesKept) {
                droppedThrough.set(position);
            }
        });
        return droppedThrough.get() == record.lastPosition()
                ? null
                : new Cut(droppedThrough.get(), changesAfter(record, droppedThrough.get()));
    }

    public static HistoryRecord eventsAfter(HistoryRecord record, long position) {
        return LogEntry.part(record, position, Long.MAX_VALUE);
    }

    public static HistoryRecord changesAfter(HistoryRecord record, long position) {
        if (Changes.firstPosition(record.content()) > position) {
            return record;
        }
        byte[] all = record.content().fork().raw(record.content().remaining());
        byte[] newest = Changes.select(all, position, Integer.MAX_VALUE);
        return new HistoryRecord(
                record.tenant(),
                record.lastPosition(),
                newest.length,
                record.link().ofRest(),
                new ByteReader(newest));
    }

    /** Like a {@link Cutter}, by position. */
    public interface Trimmer {
        /** For a record that ends after the position. */
        HistoryRecord after(HistoryRecord record, long position);
    }

    /** Knows the format of a history's records. */
    public interface Cutter {
        /** Keeps at most this much of a record that weighs more. Null if no position is left. */
        @Nullable
        Cut cut(HistoryRecord record, int weightKept);
    }
}
