package io.idgraph.cluster.history;

import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.EventCursor;
import io.idgraph.graph.event.Origin;
import io.idgraph.graph.policy.Policy;
import io.idgraph.graph.profile.ProfileIds;
import io.idgraph.graph.result.Effects;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One position of a tenant's log. */
public sealed interface LogEntry {
    /** Before the flag that tells events from a policy, says that a gap in the profile IDs comes first. */
    int AFTER_ID_GAP = 2;

    /** Next, says that all splits before some position had been repaired. */
    int AFTER_REPAIRS = 3;

    long position();

    /** Null for the system's own entries, and for those that a release before 0.5.0 took. */
    @Nullable
    Origin origin();

    /** The content of a {@link HistoryRecord} in the log. */
    static ByteWriter encode(EventBatch batch) {
        return encode(batch, ProfileIds.NONE);
    }

    static ByteWriter encode(EventBatch batch, long endOfIdGap) {
        return write(batch, endOfIdGap, 0, new ByteWriter(sizeOf(batch, endOfIdGap, 0)));
    }

    static int sizeOf(EventBatch batch, long endOfIdGap, long repairedBefore) {
        int gapBytes = endOfIdGap == ProfileIds.NONE ? 0 : 1 + ByteWriter.varintSize(endOfIdGap);
        int repairBytes = repairedBefore == 0 ? 0 : 1 + ByteWriter.varintSize(repairedBefore);
        return gapBytes + repairBytes + 1 + ByteWriter.varintSize(batch.byteSize()) + batch.byteSize();
    }

    static ByteWriter write(EventBatch batch, long endOfIdGap, long repairedBefore, ByteWriter content) {
        if (endOfIdGap != ProfileIds.NONE) {
            content.u8(AFTER_ID_GAP).varint(endOfIdGap);
        }
        if (repairedBefore != 0) {
            content.u8(AFTER_REPAIRS).varint(repairedBefore);
        }
        content.bool(false);
        batch.writeTo(content);
        return content;
    }

    static ByteWriter encode(Policy policy, boolean isUpgrade) {
        return encode(policy, isUpgrade, null);
    }

    static ByteWriter encode(Policy policy, boolean isUpgrade, @Nullable Origin origin) {
        var content = new ByteWriter().bool(true);
        policy.writeTo(content);
        content.bool(isUpgrade);
        return origin == null ? content : origin.writeTo(content);
    }

    /** Null if the record is of a policy. In records of 0.4.0 the events' outcomes follow, which nothing reads. */
    static @Nullable EventBatch eventsOf(HistoryRecord record) {
        ByteReader in = record.content().fork();
        readEndOfIdGap(in);
        readRepairedBefore(in);
        return in.bool() ? null : EventBatch.of(in);
    }

    /** The events of the record that lie in {@code (after, through]}. The part keeps the digest of the whole. */
    static HistoryRecord part(HistoryRecord record, long after, long through) {
        int from = (int) Math.max(0, after - record.before());
        int to = (int) Math.min(record.weight(), through - record.before());
        if (to - from == record.weight()) {
            return record;
        }
        EventBatch events = Objects.requireNonNull(eventsOf(record)).slice(from, to);
        return new HistoryRecord(
                record.tenant(),
                record.before() + to,
                to - from,
                from == 0 ? record.link() : record.link().ofRest(),
                encode(events, from == 0 ? endOfIdGap(record) : ProfileIds.NONE).reader());
    }

    /** {@link ProfileIds#NONE} if no gap comes before the record. */
    static long endOfIdGap(HistoryRecord record) {
        return readEndOfIdGap(record.content().fork());
    }

    private static long readEndOfIdGap(ByteReader in) {
        return in.skipIf(AFTER_ID_GAP) ? in.varint() : ProfileIds.NONE;
    }

    /** All splits before the result had been repaired when the record began. 0 says nothing. */
    static long repairedBefore(HistoryRecord record) {
        ByteReader in = record.content().fork();
        readEndOfIdGap(in);
        return readRepairedBefore(in);
    }

    private static long readRepairedBefore(ByteReader in) {
        return in.skipIf(AFTER_REPAIRS) ? in.varint() : 0;
    }

    static List<LogEntry> decode(HistoryRecord record) {
        ByteReader in = record.content().fork();
        readEndOfIdGap(in);
        readRepairedBefore(in);
        if (in.bool()) {
            return List.of(new OfPolicy(
                    record.lastPosition(),
                    Policy.read(in),
                    in.hasMore() && in.bool(),
                    in.hasMore() ? Origin.read(in) : null));
        }
        var batch = EventBatch.of(in);
        List<LogEntry> entries = new ArrayList<>(batch.count());
        long position = record.lastPosition() - batch.count();
        for (EventCursor cursor = batch.cursor(); cursor.next(); ) {
            entries.add(new OfEvent(++position, cursor.event(), cursor.origin(), null));
        }
        return entries;
    }

    static LogEntry of(Effects.Row row) {
        EventCursor event = row.event();
        event.next();
        return new OfEvent(row.position(), event.event(), event.origin(), row.notes());
    }

    /**
     * A saved event, normalised.
     *
     * @param notes what it did to its pairs. Only the effective log has that, and without it this is null
     */
    record OfEvent(
            long position,
            Event event,
            @Nullable Origin origin,
            @Nullable List<Effects.Note> notes) implements LogEntry {}

    /** The whole policy after a change. The upgrade's is where the current rules begin. */
    record OfPolicy(
            long position,
            Policy policy,
            boolean isUpgrade,
            @Nullable Origin origin) implements LogEntry {}
}
