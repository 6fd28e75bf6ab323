package io.idgraph.cluster.history;

import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.EventCursor;
import io.idgraph.graph.policy.Policy;
import io.idgraph.graph.profile.ProfileIds;
import io.idgraph.graph.result.Outcomes;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One position of a tenant's log. */
public sealed interface LogEntry {
    /** Before the flag that tells events from a policy, says that a gap in the profile IDs comes first. */
    int AFTER_ID_GAP = 2;

    /** Outcomes of this many bytes could make a record too large to be replayed. */
    int OUTCOME_BYTES_MAX = 1 << 20;

    long position();

    /** The content of a {@link HistoryRecord} in the log. */
    static ByteWriter encode(EventBatch batch) {
        return encode(batch, ProfileIds.NONE, Outcomes.NONE);
    }

    /** The outcomes are those of the batch's last events. Only a salvage reads them, and it can do without. */
    static ByteWriter encode(EventBatch batch, long endOfIdGap, Outcomes outcomes) {
        boolean keepsOutcomes = outcomes.count() > 0 && outcomes.byteSize() <= OUTCOME_BYTES_MAX;
        var content = new ByteWriter(batch.byteSize() + (keepsOutcomes ? outcomes.byteSize() : 0) + 32);
        if (endOfIdGap != ProfileIds.NONE) {
            content.u8(AFTER_ID_GAP).varint(endOfIdGap);
        }
        content.bool(false);
        batch.writeTo(content);
        if (keepsOutcomes) {
            outcomes.writeTo(content);
        }
        return content;
    }

    static ByteWriter encode(Policy policy, boolean isUpgrade) {
        var content = new ByteWriter().bool(true);
        policy.writeTo(content);
        return content.bool(isUpgrade);
    }

    /** Null if the record is of a policy. */
    static @Nullable EventBatch eventsOf(HistoryRecord record) {
        return readEvents(record.content().fork());
    }

    /** Those of the record's last events, or none. Releases before 0.4.0 kept none. */
    static Outcomes outcomesOf(HistoryRecord record) {
        ByteReader in = record.content().fork();
        return readEvents(in) != null && in.hasMore() ? Outcomes.read(in) : Outcomes.NONE;
    }

    private static @Nullable EventBatch readEvents(ByteReader in) {
        readEndOfIdGap(in);
        return in.bool() ? null : EventBatch.of(in);
    }

    /** {@link ProfileIds#NONE} if no gap comes before the record. */
    static long endOfIdGap(HistoryRecord record) {
        return readEndOfIdGap(record.content().fork());
    }

    private static long readEndOfIdGap(ByteReader in) {
        return in.skipIf(AFTER_ID_GAP) ? in.varint() : ProfileIds.NONE;
    }

    static List<LogEntry> decode(HistoryRecord record) {
        ByteReader in = record.content();
        readEndOfIdGap(in);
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
