package io.idgraph.cluster.history;

import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.EventCursor;
import io.idgraph.graph.event.Origin;
import io.idgraph.graph.policy.Policy;
import io.idgraph.graph.result.Effects;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The content of a {@link HistoryRecord} in a log. This is a stored format:
 *
 * <pre>
 * events   0; an {@link EventBatch}, at consecutive positions; their {@link Effects}
 * policy   1; the {@link Policy}; whether it is the upgrade's; its {@link Origin}
 * </pre>
 *
 * Earlier releases wrote less at the end of each.
 */
public final class LogRecords {
    private LogRecords() {}

    /** The batch and its effects must follow. */
    public static ByteWriter beginEvents(ByteWriter out) {
        return out.bool(false);
    }

    public static HistoryRecord of(int tenant, LogEntry.OfPolicy entry) {
        var content = new ByteWriter().bool(true).add(entry.policy()::writeTo).bool(entry.isUpgrade());
        Origin origin = entry.origin();
        if (origin != null) {
            origin.writeTo(content);
        }
        return new HistoryRecord(tenant, entry.position(), 1, content.reader());
    }

    /** For events without effects. */
    public static HistoryRecord of(int tenant, EventBatch batch, long lastPosition) {
        ByteWriter content =
                beginEvents(new ByteWriter(batch.byteSize() + Long.BYTES)).add(batch::writeTo);
        return new HistoryRecord(tenant, lastPosition, batch.count(), content.reader());
    }

    /** The record of events with as many others in their place. */
    public static HistoryRecord withEvents(HistoryRecord record, EventBatch batch) {
        ByteReader effects = record.content().fork();
        effects.bool();
        EventBatch.of(effects);
        byte[] content = beginEvents(new ByteWriter()).add(batch::writeTo).followedBy(effects);
        return new HistoryRecord(record.tenant(), record.lastPosition(), record.weight(), new ByteReader(content));
    }

    /** Null if the record is of a policy. */
    public static @Nullable EventBatch eventsOf(HistoryRecord record) {
        ByteReader in = record.content().fork();
        return in.bool() ? null : EventBatch.of(in);
    }

    public static List<LogEntry> decode(HistoryRecord record) {
        ByteReader in = record.content().fork();
        if (in.bool()) {
            return List.of(new LogEntry.OfPolicy(
                    record.lastPosition(),
                    Policy.read(in),
                    in.hasMore() && in.bool(),
                    in.hasMore() ? Origin.read(in) : null));
        }
        var batch = EventBatch.of(in);
        List<LogEntry> entries = new ArrayList<>(batch.count());
        long position = record.lastPosition() - batch.count();
        for (EventCursor cursor = batch.cursor(); cursor.next(); ) {
            List<Effects.Noted> notes = List.of();
            if (nextPosition(in) == ++position) {
                in.varint();
                notes = Effects.readNotes(in);
            }
            entries.add(new LogEntry.OfEvent(position, cursor.event(), cursor.origin(), notes));
        }
        return entries;
    }

    /** Of the effects' next row, or else beyond every position. */
    public static long nextPosition(ByteReader effects) {
        return effects.hasMore() ? effects.fork().varint() : Long.MAX_VALUE;
    }

    public static void skipRow(ByteReader effects) {
        effects.varint();
        Effects.skipNotes(effects);
    }

    /** For a record of events on both sides of the position. */
    static HistoryRecord after(HistoryRecord record, long position) {
        ByteReader in = record.content().fork();
        in.bool();
        var batch = EventBatch.of(in);
        int kept = (int) (record.lastPosition() - position);
        ByteWriter content = beginEvents(new ByteWriter());
        batch.cursor(batch.count() - kept).copyNext(kept, content);
        while (nextPosition(in) <= position) {
            skipRow(in);
        }
        content.raw(in.array(), in.position(), in.remaining());
        return new HistoryRecord(record.tenant(), record.lastPosition(), kept, content.reader());
    }
}
