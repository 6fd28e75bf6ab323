package io.idgraph.cluster.history;

import io.idgraph.graph.result.Changes;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * Consecutive records of a tenant's log or changes.
 */
public record FeedPage(List<HistoryRecord> records, End end) {
    /**
     * How the whole feed stood when the page was begun.
     *
     * @param lastEntry no entry lay beyond this position
     * @param position the tenant's
     */
    public record End(long digest, long lastEntry, long position) {
        /** A former home knows only its own part. */
        public static final End UNKNOWN = new End(0, Long.MAX_VALUE, 0);

        public static End read(ByteReader in) {
            return new End(in.i64(), in.varint(), in.varint());
        }

        public ByteWriter writeTo(ByteWriter out) {
            return out.i64(digest).varint(lastEntry).varint(position);
        }
    }

    /** Takes the rest of the reader. */
    public static FeedPage read(End end, ByteReader in) {
        List<HistoryRecord> records = new ArrayList<>();
        while (in.hasMore()) {
            records.add(HistoryRecord.read(in));
        }
        return new FeedPage(records, end);
    }

    /** The position up to which a reader lacks nothing, once it has the page's entries through this one. */
    public long asOf(long reached) {
        return records.isEmpty() || reached >= end.lastEntry() ? Math.max(reached, end.position()) : reached;
    }

    public int contentBytes() {
        return records.stream().mapToInt(record -> record.content().remaining()).sum();
    }

    /** The feed's digest at the position that the page follows, or at one of its own. */
    public long digestAt(HistoryRequest.Feed feed, long position) {
        if (records.isEmpty()) {
            return end.digest();
        }
        for (HistoryRecord record : records) {
            if (record.lastPosition() > position) {
                return hasEntryThrough(feed, record, position)
                        ? record.link().digest()
                        : record.link().previous();
            }
        }
        return records.getLast().link().digest();
    }

    private static boolean hasEntryThrough(HistoryRequest.Feed feed, HistoryRecord record, long position) {
        if (feed == HistoryRequest.Feed.LOG) {
            return record.before() < position;
        }
        byte[] changes = record.content().fork().raw(record.content().remaining());
        return Changes.select(changes, position, Integer.MAX_VALUE).length < changes.length;
    }
}
