package io.idgraph.cluster.recovery;

import io.idgraph.cluster.history.HistoryRecord;
import io.idgraph.cluster.history.HistoryRequest;
import io.idgraph.cluster.history.HistoryRequest.Feed;
import io.idgraph.cluster.history.LogEntry;
import io.idgraph.cluster.shard.Histories;
import io.idgraph.graph.event.Event;
import io.idgraph.graph.result.Change;
import io.idgraph.graph.result.Changes;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.ServiceException;
import io.idgraph.wire.ByteReader;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Reads the end of a salvaged tenant's log twice: to learn what comes later in it, and then to add what the records lack. */
final class LogTail {
    private static final int EVENTS_PER_PAGE = 2_000;

    private final Function<HistoryRequest, CompletableFuture<List<HistoryRecord>>> history;
    private final SalvagedLog made;
    private final TailEvents lacking;
    private final long end;
    private final Pass survey;
    private final Pass replay;

    /** Takes some of a page of entries, and gives the position through which it has. */
    private interface Taker {
        CompletableFuture<Long> take(List<LogEntry> entries, long after);
    }

    LogTail(
            Function<HistoryRequest, CompletableFuture<List<HistoryRecord>>> history,
            SalvagedLog made,
            TailEvents lacking,
            long after,
            long end) {
        this.history = history;
        this.made = made;
        this.lacking = lacking;
        this.end = end;
        survey = new Pass(after, this::foresee);
        replay = new Pass(after, this::append);
    }

    /** Says whether that was the last page. */
    CompletableFuture<Boolean> surveyMore() {
        return survey.advance();
    }

    /** Likewise. */
    CompletableFuture<Boolean> replayMore() {
        return replay.advance();
    }

    private CompletableFuture<Long> foresee(List<LogEntry> entries, long after) {
        entries.forEach(lacking::foresee);
        return CompletableFuture.completedFuture(entries.getLast().position());
    }

    private CompletableFuture<Long> append(List<LogEntry> entries, long after) {
        long weight = (long) EVENTS_PER_PAGE * Histories.BYTES_PER_CHANGE;
        return pageIfKept(Feed.CHANGES_FOR_SALVAGE, after, weight).thenCompose(records -> {
            long through = Math.min(
                    entries.getLast().position(),
                    records == null || records.isEmpty()
                            ? end
                            : records.getLast().lastPosition());
            Map<Long, List<Change>> changes = records == null ? null : byPosition(records);
            List<Event> events = entries.stream()
                    .filter(entry -> entry.position() <= through)
                    .flatMap(entry -> lacking.of(
                            entry, changes == null ? null : changes.getOrDefault(entry.position(), List.of())))
                    .toList();
            return made.append(events).thenApply(_ -> through);
        });
    }

    private Map<Long, List<Change>> byPosition(List<HistoryRecord> records) {
        return records.stream()
                .flatMap(record -> {
                    ByteReader packed = record.content();
                    return Changes.decode(made.keys(), packed.raw(packed.remaining())).stream();
                })
                .collect(Collectors.groupingBy(Change::position));
    }

    /** The log can be read after {@code kept}, and not after {@code gone}. */
    private CompletableFuture<Long> firstKept(long gone, long kept) {
        long middle = (gone + kept) >>> 1;
        return middle == gone
                ? CompletableFuture.completedFuture(kept)
                : pageIfKept(Feed.LOG, middle, 1)
                        .thenCompose(page -> page == null ? firstKept(middle, kept) : firstKept(gone, middle));
    }

    private CompletableFuture<@Nullable List<HistoryRecord>> pageIfKept(Feed feed, long after, long weight) {
        return history.apply(new HistoryRequest(feed, after, weight)).handle((records, thrown) -> {
            if (thrown != null && ServiceException.of(thrown).failure() != Failure.GONE) {
                throw ServiceException.of(thrown);
            }
            return records;
        });
    }

    private final class Pass {
        private final Taker taker;
        private long after;

        Pass(long after, Taker taker) {
            this.after = after;
            this.taker = taker;
        }

        CompletableFuture<Boolean> advance() {
            return pageIfKept(Feed.LOG, after, EVENTS_PER_PAGE)
                    .thenCompose(records -> records == null ? firstKept(after, end) : take(records))
                    .thenApply(reached -> (after = reached) >= end);
        }

        private CompletableFuture<Long> take(List<HistoryRecord> records) {
            List<LogEntry> entries = records.stream()
                    .flatMap(record -> LogEntry.decode(record).stream())
                    .filter(entry -> entry.position() > after)
                    .toList();
            return entries.isEmpty() ? CompletableFuture.completedFuture(end) : taker.take(entries, after);
        }
    }
}
