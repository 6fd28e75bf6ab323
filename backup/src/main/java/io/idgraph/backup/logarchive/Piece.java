package io.idgraph.backup.logarchive;

import io.idgraph.cluster.history.FeedPage;
import io.idgraph.cluster.history.HistoryRecord;
import io.idgraph.cluster.history.HistoryRequest;
import io.idgraph.wire.ByteReader;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Consecutive records of one lineage, as a reader has sorted them out of the archive's objects.
 *
 * @param millis when the newest of those objects was written
 */
record Piece(
        Point start,
        Point end,
        int bytes,
        long repairedBefore,
        long millis,
        Supplier<CompletableFuture<ByteReader>> content) {
    /** A place in one history. */
    record Point(long position, long digest) {
        static Point before(HistoryRecord record) {
            return new Point(record.follows(), record.link().previous());
        }

        static Point after(HistoryRecord record) {
            return new Point(record.lastPosition(), record.link().digest());
        }
    }

    CompletableFuture<FeedPage> read() {
        return content.get()
                .thenApply(records ->
                        FeedPage.read(new FeedPage.End(end.digest(), end.position(), end.position()), records));
    }

    boolean spans(long position) {
        return start.position() < position && position <= end.position();
    }

    /** Whether its history leads through the point. */
    CompletableFuture<Boolean> passes(Point point) {
        return spans(point.position())
                ? read().thenApply(page -> page.digestAt(HistoryRequest.Feed.LOG, point.position()) == point.digest())
                : CompletableFuture.completedFuture(false);
    }
}
