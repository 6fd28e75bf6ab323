package io.idgraph.cluster.replay;

import io.idgraph.cluster.history.HistoryRecord;
import io.idgraph.cluster.history.LogEntry;
import io.idgraph.cluster.history.LogSource;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.EventCursor;
import io.idgraph.graph.event.Op;
import io.idgraph.platform.Loop;
import io.idgraph.rpc.Futures;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** The part of a log that a restore leaves out. */
public record LaterLog(Loop loop, LogSource log, long after) {
    /** Hands over its policies, erasures and expiries in their order, a page at a time. */
    public CompletableFuture<Void> forEach(Function<List<LogEntry>, CompletableFuture<?>> taker) {
        var done = new CompletableFuture<Void>();
        goOn(after, taker, done);
        return done;
    }

    /** Its steps are not composed, since a long log would keep a future for each. */
    private void goOn(
            long position, Function<List<LogEntry>, CompletableFuture<?>> taker, CompletableFuture<Void> done) {
        CompletableFuture<List<HistoryRecord>> taken = log.after(position)
                .thenCompose(page -> taker.apply(entriesOf(page)).thenApply(_ -> page));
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

    private List<LogEntry> entriesOf(List<HistoryRecord> page) {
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
                if (position > after && (event.op() == Op.ERASE || event.op() == Op.EXPIRE)) {
                    entries.add(new LogEntry.OfEvent(position, event.event(), null, null));
                }
            }
        }
        return entries;
    }
}
