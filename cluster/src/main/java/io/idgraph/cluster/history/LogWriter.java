package io.idgraph.cluster.history;

import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.EventCursor;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.event.Origin;
import io.idgraph.graph.result.Effects;
import io.idgraph.graph.table.Keys;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;

/** Puts decided events in the log, and each run of effective ones in the feed for those too. */
public final class LogWriter {
    private static final int BUFFER_BYTES_MAX = 1 << 20;

    private final History log;
    private final History effective;

    /** Stays where a batch's last piece ended, since finding that again would walk all its earlier events. */
    private final EventCursor next = new EventCursor();

    private final EventCursor nextEffective = new EventCursor();
    private final EventCursor runStart = new EventCursor();
    private ByteWriter content = new ByteWriter();

    /** The tenant whose events are added. */
    public interface Home {
        Keys keys();

        /** Hears of each erasure that was no duplicate. */
        void erased(long position, long receivedAt);
    }

    public LogWriter(History log, History effective) {
        this.log = log;
        this.effective = effective;
    }

    /** Takes so many events of the batch, from this one and this position on. */
    public void add(
            int tenant, Home home, EventBatch batch, int firstEvent, int count, long firstPosition, byte[] effects) {
        boolean isWhole = count == batch.count();
        if ((!isWhole || effects.length > 0) && (firstEvent == 0 || !next.isBefore(batch, firstEvent))) {
            batch.start(next, firstEvent);
        }
        if (effects.length > 0 && Effects.hidesAny(effects)) {
            var redacted = Redaction.of(home.keys(), next, count, firstPosition, effects);
            add(tenant, home, redacted.events(), 0, count, firstPosition, redacted.effects());
            return;
        }
        if (effects.length > 0) {
            nextEffective.follow(next);
            addEffective(tenant, home, firstPosition, new ByteReader(effects));
            runStart.clear();
            nextEffective.clear();
        }
        if (isWhole) {
            batch.writeTo(begin());
        } else {
            next.copyNext(count, begin());
        }
        log.append(new HistoryRecord(
                tenant, firstPosition + count - 1, count, content.raw(effects).reader()));
        if (firstEvent + count == batch.count()) {
            next.clear();
        }
        if (content.size() > BUFFER_BYTES_MAX) {
            content = new ByteWriter();
        }
    }

    public void add(int tenant, LogEntry.OfPolicy entry) {
        HistoryRecord record = LogRecords.of(tenant, entry);
        log.append(record);
        effective.append(record);
    }

    private void addEffective(int tenant, Home home, long firstPosition, ByteReader effects) {
        for (long position = firstPosition; effects.hasMore(); ) {
            for (long first = LogRecords.nextPosition(effects); position < first; position++) {
                nextEffective.next();
            }
            int firstRow = effects.position();
            int count = 0;
            runStart.follow(nextEffective);
            for (; LogRecords.nextPosition(effects) == position; position++, count++) {
                LogRecords.skipRow(effects);
                nextEffective.next();
                if (nextEffective.op() == Op.ERASE) {
                    Origin origin = nextEffective.origin();
                    home.erased(position, origin == null ? nextEffective.ts() : origin.receivedAt());
                }
            }
            runStart.copyNext(count, begin());
            content.raw(effects.array(), firstRow, effects.position() - firstRow);
            effective.append(new HistoryRecord(tenant, position - 1, count, content.reader()));
        }
    }

    private ByteWriter begin() {
        content.resize(0);
        return LogRecords.beginEvents(content);
    }
}
