package io.idgraph.backup.replay;

import io.idgraph.cluster.history.HistoryRecord;
import io.idgraph.cluster.history.LogEntry;
import io.idgraph.cluster.history.LogSource;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.EventCursor;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.policy.Edition;
import io.idgraph.platform.Loop;
import io.idgraph.rpc.Futures;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** The part of a log that a restore leaves out. */
public record LaterLog(Loop loop, LogSource log, long after) {
    /** Hands over its policies, erasures and expiries in their order, a page at a time. */
    public CompletableFuture<Void> forEach(Function<List<LogEntry>, CompletableFuture<?>> taker) {
        return forEach(Set.of(Op.ERASE, Op.EXPIRE), taker);
    }

    /** The same for its policies and these events. */
    public CompletableFuture<Void> forEach(Set<Op> ops, Function<List<LogEntry>, CompletableFuture<?>> taker) {
        return forEachPage(page -> taker.apply(entriesOf(page, ops)));
    }

    /** The position of its last erasure, or 0. */
    public CompletableFuture<Long> lastErasure() {
        long[] last = {0};
        return forEach(Set.of(Op.ERASE), entries -> {
                    entries.stream()
                            .filter(LogEntry.OfEvent.class::isInstance)
                            .forEach(erasure -> last[0] = erasure.position());
                    return CompletableFuture.completedFuture(null);
                })
                .thenApply(_ -> last[0]);
    }

    /** The position after which it first goes over to a later edition, if it does. */
    public CompletableFuture<Optional<Long>> endOf(Edition edition) {
        List<Long> ends = new ArrayList<>();
        return forEachPage(page -> {
                    page.stream()
                            .filter(record -> LogEntry.eventsOf(record) == null
                                    && LogEntry.decode(record).getFirst() instanceof LogEntry.OfPolicy entry
                                    && !edition.isAtLeast(entry.policy().edition()))
                            .forEach(record -> ends.add(record.follows()));
                    return CompletableFuture.completedFuture(null);
                })
                .thenApply(_ -> ends.stream().findFirst());
    }

    private CompletableFuture<Void> forEachPage(Function<List<HistoryRecord>, CompletableFuture<?>> taker) {
        var done = new CompletableFuture<Void>();
        goOn(after, taker, done);
        return done;
    }

    /** Its steps are not composed, since a long log would keep a future for each. */
    private void goOn(
            long position, Function<List<HistoryRecord>, CompletableFuture<?>> taker, CompletableFuture<Void> done) {
        CompletableFuture<List<HistoryRecord>> taken =
                log.after(position).thenCompose(page -> taker.apply(page).thenApply(_ -> page));
        Futures.whenDone(taken, loop, (page, failure) -> {
            if (failure != null) {
                done.completeExceptionally(failure);
            } else if (page.isEmpty()) {
                done.complete(null);
            } else {
                goOn(page.getLast().lastPosition(), taker, done);
            }
        });
    }

    private List<LogEntry> entriesOf(List<HistoryRecord> page, Set<Op> ops) {
        List<LogEntry> entries = new ArrayList<>();
        for (HistoryRecord record : page) {
            EventBatch events = LogEntry.eventsOf(record);
            if (events == null) {
                entries.addAll(LogEntry.decode(record));
                continue;
            }
            long position = record.before();
            for (EventCursor event = events.cursor(); event.next(); ) {
                position++;
                if (position > after && ops.contains(event.op())) {
                    entries.add(new LogEntry.OfEvent(position, event.event(), null, null));
                }
            }
        }
        return entries;
    }
}
