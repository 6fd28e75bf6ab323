package io.idgraph.cluster.recovery;

import io.idgraph.cluster.history.HistoryRecord;
import io.idgraph.cluster.history.HistoryRequest;
import io.idgraph.cluster.history.HistoryRequest.Feed;
import io.idgraph.cluster.history.LogEntry;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.ServiceException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The feeds of a tenant that is being salvaged, whose start may have expired. */
record OldLog(Function<HistoryRequest, CompletableFuture<List<HistoryRecord>>> history, long end) {
    static final int EVENTS_PER_PAGE = 2_000;

    static List<LogEntry> entriesAfter(long after, List<HistoryRecord> log) {
        return log.stream()
                .flatMap(record -> LogEntry.decode(record).stream())
                .filter(entry -> entry.position() > after)
                .toList();
    }

    CompletableFuture<@Nullable List<HistoryRecord>> pageIfKept(Feed feed, long after, long weight) {
        return history.apply(new HistoryRequest(feed, after, weight)).handle((records, thrown) -> {
            if (thrown != null && ServiceException.of(thrown).failure() != Failure.GONE) {
                throw ServiceException.of(thrown);
            }
            return records;
        });
    }

    /** The first position after which the log can be read, given one after which it cannot. */
    CompletableFuture<Long> firstKept(long gone) {
        return firstKept(gone, end);
    }

    private CompletableFuture<Long> firstKept(long gone, long kept) {
        long middle = (gone + kept) >>> 1;
        return middle == gone
                ? CompletableFuture.completedFuture(kept)
                : pageIfKept(Feed.LOG, middle, 1)
                        .thenCompose(page -> page == null ? firstKept(middle, kept) : firstKept(gone, middle));
    }
}
