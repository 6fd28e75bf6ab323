package io.idgraph.cluster.history;

import io.idgraph.graph.result.Effects;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The records of the entries that did more than raise marks. Each weighs its bytes, and ends at its last entry. It has rows of
 * {@link Effects}, or else {@link #POLICY} and what the log has of a policy.
 */
public final class EffectiveLog {
    /** No row has this position. */
    private static final int POLICY = 0;

    private EffectiveLog() {}

    /** Adds rows to the tenant's history. The last of them has the given position. */
    public static void append(History history, int tenant, byte[] rows, long lastPosition, int recordBytesWanted) {
        var in = new ByteReader(rows);
        while (in.hasMore()) {
            int start = in.position();
            long position = lastPosition;
            if (in.remaining() <= recordBytesWanted) {
                in.skip(in.remaining());
            }
            while (in.hasMore() && in.position() - start < recordBytesWanted) {
                position = Effects.skipRow(in);
            }
            int bytes = in.position() - start;
            history.append(tenant, position, bytes, ChainLink.NONE, bytes).raw(rows, start, bytes);
        }
    }

    public static HistoryRecord ofPolicy(int tenant, long position, ByteWriter logged) {
        ByteWriter content = new ByteWriter().u8(POLICY).raw(logged.array(), 0, logged.size());
        return new HistoryRecord(tenant, position, content.size(), content.reader());
    }

    /** None for a policy. */
    public static Stream<Effects.Row> rows(HistoryRecord record) {
        ByteReader in = record.content().fork();
        return in.skipIf(POLICY)
                ? Stream.empty()
                : Stream.iterate(in, ByteReader::hasMore, same -> same).map(Effects.Row::read);
    }

    public static Stream<LogEntry> entries(HistoryRecord record) {
        ByteReader in = record.content().fork();
        return in.skipIf(POLICY)
                ? LogEntry.decode(new HistoryRecord(record.tenant(), record.lastPosition(), 1, in)).stream()
                : rows(record).map(LogEntry::of);
    }

    /** A {@link Cut.Trimmer}. */
    public static HistoryRecord after(HistoryRecord record, long position) {
        ByteReader in = record.content().fork();
        if (in.skipIf(POLICY)) {
            return record;
        }
        int kept = in.remaining();
        while (in.hasMore() && Effects.skipRow(in) <= position) {
            kept = in.remaining();
        }
        return last(kept, record);
    }

    /** A {@link Cut.Cutter}. */
    public static @Nullable Cut cut(HistoryRecord record, int bytesKept) {
        ByteReader in = record.content().fork();
        if (in.skipIf(POLICY)) {
            return null;
        }
        long droppedThrough = 0;
        while (in.remaining() > bytesKept) {
            droppedThrough = Effects.skipRow(in);
        }
        return in.hasMore() ? new Cut(droppedThrough, last(in.remaining(), record)) : null;
    }

    private static HistoryRecord last(int bytes, HistoryRecord record) {
        ByteReader rest = record.content().fork();
        rest.skip(rest.remaining() - bytes);
        return new HistoryRecord(record.tenant(), record.lastPosition(), bytes, rest);
    }
}
