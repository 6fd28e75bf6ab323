package io.idgraph.cluster.history;

import io.idgraph.graph.result.Changes;
import io.idgraph.wire.ByteReader;
import java.util.ArrayList;
import java.util.List;

/**
 * Consecutive records of a tenant's log or changes.
 *
 * @param endDigest that of the whole feed. It says something of the page only if that is empty
 */
public record FeedPage(List<HistoryRecord> records, long endDigest) {
    /** Takes the rest of the reader. */
    public static FeedPage read(long endDigest, ByteReader in) {
        List<HistoryRecord> records = new ArrayList<>();
        while (in.hasMore()) {
            records.add(HistoryRecord.read(in));
        }
        return new FeedPage(records, endDigest);
    }

    public int contentBytes() {
        return records.stream().mapToInt(record -> record.content().remaining()).sum();
    }

    /** The feed's digest at the position that the page follows, or at one of its own. */
    public long digestAt(HistoryRequest.Feed feed, long position) {
        if (records.isEmpty()) {
            return endDigest;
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
