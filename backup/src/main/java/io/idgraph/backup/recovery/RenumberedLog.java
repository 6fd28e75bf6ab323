package io.idgraph.backup.recovery;

import io.idgraph.cluster.history.HistoryRecord;
import io.idgraph.cluster.history.LogEntry;
import io.idgraph.cluster.history.LogSource;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.profile.ProfileIds;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A log whose replay gives out none of its source's profile IDs, so that no old ID can name another person. */
final class RenumberedLog implements LogSource {
    private final HomeLog log;
    private long endOfFirstBatch = Long.MAX_VALUE;

    RenumberedLog(HomeLog log) {
        this.log = log;
    }

    @Override
    public CompletableFuture<List<HistoryRecord>> after(long position) {
        return log.after(position)
                .thenApply(page -> page.stream().map(this::withGapIfFirst).toList());
    }

    @Override
    public long repairedBefore() {
        return log.repairedBefore();
    }

    private HistoryRecord withGapIfFirst(HistoryRecord record) {
        EventBatch events = LogEntry.eventsOf(record);
        if (events == null || record.lastPosition() > endOfFirstBatch) {
            return record;
        }
        endOfFirstBatch = record.lastPosition();
        return new HistoryRecord(
                record.tenant(),
                record.lastPosition(),
                record.weight(),
                record.link(),
                LogEntry.encode(events, ProfileIds.farPast(log.home().lastId())).reader());
    }
}
