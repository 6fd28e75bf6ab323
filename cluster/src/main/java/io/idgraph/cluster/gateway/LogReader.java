package io.idgraph.cluster.gateway;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.idgraph.cluster.api.HistoryPage;
import io.idgraph.cluster.history.EffectiveLog;
import io.idgraph.cluster.history.FeedPage;
import io.idgraph.cluster.history.HistoryRecord;
import io.idgraph.cluster.history.HistoryRequest;
import io.idgraph.cluster.history.HistoryRequest.Feed;
import io.idgraph.cluster.history.LogEntry;
import io.idgraph.cluster.shard.Histories;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.result.Effects;
import io.idgraph.platform.Loop;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.ServiceException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Reads one page of a tenant's log. What events did to their pairs is stored once, in the effective log, and joined in here. */
record LogReader(Loop loop, HistoryReader history, TenantEntry tenant, long after, int limit, long deadline) {
    private static final long REST_MILLIS = 20;

    CompletableFuture<HistoryPage<LogEntry>> all() {
        return history.page(tenant, new HistoryRequest(Feed.LOG, after, limit), deadline)
                .thenCompose(page -> {
                    var notes = new Notes(page);
                    return notes.readAfter(after).thenCompose(_ -> shown(Feed.LOG, page, notes.bytes, notes::entries));
                });
    }

    CompletableFuture<HistoryPage<LogEntry>> effective() {
        return effectivePage(after, (long) limit * Histories.BYTES_PER_EFFECTIVE_ENTRY)
                .thenCompose(page -> shown(
                        Feed.EFFECTIVE, page, 0, () -> page.records().stream().flatMap(EffectiveLog::entries)));
    }

    private CompletableFuture<FeedPage> effectivePage(long position, long bytes) {
        return history.page(tenant, new HistoryRequest(Feed.EFFECTIVE, position, bytes), deadline);
    }

    private CompletableFuture<HistoryPage<LogEntry>> shown(
            Feed feed, FeedPage page, long moreBytes, Supplier<Stream<LogEntry>> entries) {
        return Concealment.of(history.router(), tenant, feed, page.records(), deadline)
                .thenApply(concealment -> new HistoryPage<>(
                        page.contentBytes() + moreBytes,
                        () -> entries.get()
                                .filter(entry -> entry.position() > after)
                                .limit(limit)
                                .map(concealment::shown)
                                .toList(),
                        position -> feed == Feed.LOG ? page.digestAt(feed, position) : 0,
                        page::asOf));
    }

    /** The effective records for a page of the log. */
    private final class Notes {
        private final FeedPage log;
        private final long through;
        private final List<HistoryRecord> records = new ArrayList<>();
        private long knownAfter;
        long bytes;

        Notes(FeedPage log) {
            this.log = log;
            through = log.records().isEmpty() ? 0 : log.records().getLast().lastPosition();
        }

        CompletableFuture<Void> readAfter(long position) {
            if (position >= through) {
                return completedFuture(null);
            }
            return effectivePage(position, log.contentBytes())
                    .thenApply(this::add)
                    .exceptionallyCompose(thrown -> positionAfterFailure(position, ServiceException.of(thrown)))
                    .thenCompose(this::readAfter);
        }

        Stream<LogEntry> entries() {
            Map<Long, List<Effects.Note>> notes = new HashMap<>();
            records.stream().flatMap(EffectiveLog::rows).forEach(row -> notes.put(row.position(), row.notes()));
            return log.records().stream()
                    .flatMap(record -> LogEntry.decode(record).stream())
                    .map(entry -> entry instanceof LogEntry.OfEvent(long position, var event, var origin, var _)
                                    && position > knownAfter
                            ? new LogEntry.OfEvent(position, event, origin, notes.getOrDefault(position, List.of()))
                            : entry);
        }

        private long add(FeedPage page) {
            records.addAll(page.records());
            bytes += page.contentBytes();
            return page.records().isEmpty() ? through : records.getLast().lastPosition();
        }

        private CompletableFuture<Long> positionAfterFailure(long position, ServiceException failure) {
            // A large page uses up the tenant's share itself, so beginning again would never get further.
            if (failure.failure() == Failure.OVERLOADED && loop.millis() + REST_MILLIS < deadline) {
                return Futures.sleep(loop, REST_MILLIS).thenApply(_ -> position);
            }
            if (failure.failure() != Failure.GONE) {
                throw failure;
            }
            return history.starts(tenant, deadline, deadline).handle((starts, thrown) -> {
                // A tenant that is set aside answers for its log alone.
                if (thrown != null && ServiceException.of(thrown).failure() != Failure.SET_ASIDE) {
                    throw ServiceException.of(thrown);
                }
                long start = thrown == null ? starts.after(Feed.EFFECTIVE) : position;
                knownAfter = start > position ? start : through;
                return knownAfter;
            });
        }
    }
}
