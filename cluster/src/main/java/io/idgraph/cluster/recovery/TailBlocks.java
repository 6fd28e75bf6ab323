package io.idgraph.cluster.recovery;

import io.idgraph.cluster.history.HistoryRecord;
import io.idgraph.cluster.history.HistoryRequest.Feed;
import io.idgraph.cluster.history.LogEntry;
import io.idgraph.graph.event.Event;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Reads the end of the old log for its blocks, since the block list has only each identifier's last. */
final class TailBlocks {
    private final OldLog log;
    private final SalvagedBlocks blocks;
    private long after;

    TailBlocks(OldLog log, SalvagedBlocks blocks, long after) {
        this.log = log;
        this.blocks = blocks;
        this.after = after;
    }

    /** Reads a page, and says whether that was the last. */
    CompletableFuture<Boolean> readMore() {
        if (after >= log.end() || blocks.isEmpty()) {
            return CompletableFuture.completedFuture(true);
        }
        return log.pageIfKept(Feed.LOG, after, OldLog.EVENTS_PER_PAGE)
                .thenCompose(records ->
                        records == null ? log.firstKept(after) : CompletableFuture.completedFuture(note(records)))
                .thenApply(reached -> {
                    after = reached;
                    return after >= log.end();
                });
    }

    /** Gives the position that it has got to. */
    private long note(List<HistoryRecord> records) {
        Map<Long, Fate> fates = Fate.byPosition(records);
        List<LogEntry> entries = OldLog.entriesAfter(after, records);
        for (LogEntry entry : entries) {
            if (entry instanceof LogEntry.OfEvent(long position, Event event)
                    && !fates.getOrDefault(position, Fate.UNKNOWN).isDuplicate()) {
                switch (event.op()) {
                    case BLOCK -> event.identifiers().forEach(identifier -> blocks.noteEarlier(identifier, position));
                    case UNBLOCK -> event.identifiers().forEach(identifier -> blocks.noteUnblock(identifier, position));
                    default -> {}
                }
            }
        }
        return entries.isEmpty() ? log.end() : entries.getLast().position();
    }
}
