package io.idgraph.cluster.history;

import io.idgraph.platform.Loop;
import io.idgraph.replication.log.Attachments;

/**
 * What the histories of one shard replica share.
 *
 * @param eventsKept see {@link Retention}
 * @param fileBytesMax files are smaller than this if so few events are kept that there would be only a few
 * @param onDamage told that a file cannot be read, which only the other replicas can make good
 */
public record HistoryContext(
        Loop loop, Attachments attachments, int shard, long eventsKept, int fileBytesMax, Runnable onDamage) {
    private static final int FILE_BYTES_LEAST = 4 << 10;

    /** An event takes some 64 bytes, so a room is some 64 files. */
    Retention retentionOf(Feed feed) {
        int fileBytes = (int) Math.max(FILE_BYTES_LEAST, Math.min(eventsKept, fileBytesMax));
        return new Retention(feed.weightOf(eventsKept), fileBytes);
    }
}
