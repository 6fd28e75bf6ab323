package io.idgraph.cluster.history;

import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.EventCursor;
import io.idgraph.graph.policy.Policy;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One position of a tenant's log. */
public sealed interface LogEntry {
    long position();

    /** The content of a {@link HistoryRecord} in the log. */
    static ByteWriter encode(EventBatch batch) {
        var content = new ByteWriter(batch.byteSize() + 16).bool(false);
        batch.writeTo(content);
        return content;
    }

    static ByteWriter encode(Policy policy, boolean isUpgrade) {
        var content = new ByteWriter().bool(true);
        policy.writeTo(content);
        return content.bool(isUpgrade);
    }

    /** Null if the record is of a policy. */
    static @Nullable EventBatch eventsOf(HistoryRecord record) {
        ByteReader in = record.content().fork();
        return in.bool() ? null : EventBatch.of(in);
    }

    static List<LogEntry> decode(HistoryRecord record) {
        ByteReader in = record.content();
        if (in.bool()) {
            return List.of(new OfPolicy(record.lastPosition(), Policy.read(in), in.hasMore() && in.bool()));
        }
        var batch = EventBatch.of(in);
        List<LogEntry> entries = new ArrayList<>(batch.count());
        long position = record.lastPosition() - batch.count();
        for (EventCursor cursor = batch.cursor(); cursor.next(); ) {
            entries.add(new OfEvent(++position, cursor.event()));
        }
        return entries;
    }

    /** A saved event, normalised. */
    record OfEvent(long position, Event event) implements LogEntry {}

    /** The whole policy after a change. The upgrade's is where the current rules begin. */
    record OfPolicy(long position, Policy policy, boolean isUpgrade) implements LogEntry {}
}
