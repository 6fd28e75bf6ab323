package io.idgraph.cluster.recovery;

import io.idgraph.cluster.history.HistoryRecord;
import io.idgraph.cluster.history.HistoryRequest.Feed;
import io.idgraph.cluster.history.LogEntry;
import io.idgraph.cluster.shard.Histories;
import io.idgraph.graph.event.Event;
import io.idgraph.graph.result.Change;
import io.idgraph.graph.result.Changes;
import io.idgraph.wire.ByteReader;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Reads the end of a salvaged tenant's log beside its changes, and adds what the records lack of it. */
final class LogTail {
    private final OldLog old;
    private final SalvagedLog made;
    private final SalvagePolicies policies;
    private final TailHolds holds;
    private final long end;
    /** What is left of the page that has been read. A write that fails is tried again. */
    private final Deque<Supplier<CompletableFuture<Void>>> writes = new ArrayDeque<>();

    private long after;
    private boolean hasGaps;

    LogTail(OldLog old, SalvagedLog made, TailHolds holds, SalvagePolicies policies, long after) {
        this.old = old;
        this.policies = policies;
        this.after = after;
        this.made = made;
        this.holds = holds;
        end = old.end();
    }

    /** Reads a page or makes one write, and says whether that was the last. The policy must be the linking one. */
    CompletableFuture<Boolean> replayMore() {
        CompletableFuture<Void> step = writes.isEmpty()
                ? old.pageIfKept(Feed.LOG, after, OldLog.EVENTS_PER_PAGE)
                        .thenCompose(records -> records == null ? skipGap() : plan(records))
                        .thenAccept(reached -> after = reached)
                : writes.getFirst().get().thenRun(writes::removeFirst);
        return step.thenApply(_ -> writes.isEmpty() && after >= end);
    }

    /** Whether it has read what became of every event. */
    boolean isWhole() {
        return after >= end && !hasGaps;
    }

    /** A profile from before the gap may have members that it lost there. */
    private CompletableFuture<Long> skipGap() {
        hasGaps = true;
        return old.firstKept(after).thenApply(kept -> {
            if (made.hasSourceBefore(kept)) {
                writes.add(() -> made.append(policies.guarding()));
            }
            return kept;
        });
    }

    /** Gives the position that it has got to. */
    private CompletableFuture<Long> plan(List<HistoryRecord> log) {
        Map<Long, Fate> fates = Fate.byPosition(log);
        List<LogEntry> entries = OldLog.entriesAfter(after, log);
        if (entries.isEmpty()) {
            return CompletableFuture.completedFuture(end);
        }
        hasGaps |= entries.stream()
                .anyMatch(entry -> entry instanceof LogEntry.OfEvent && !fates.containsKey(entry.position()));
        long weight = (long) OldLog.EVENTS_PER_PAGE * Histories.BYTES_PER_CHANGE;
        return old.pageIfKept(Feed.CHANGES_FOR_SALVAGE, after, weight).thenApply(records -> {
            long knownThrough = records == null || records.isEmpty()
                    ? end
                    : records.getLast().lastPosition();
            Map<Long, List<Change>> changes = records == null ? null : byPosition(records);
            var page = new TailEvents(made, holds);
            long reached = Math.min(knownThrough, entries.getLast().position());
            for (LogEntry entry : entries) {
                if (entry.position() > knownThrough
                        || !page.add(
                                entry,
                                fates.getOrDefault(entry.position(), Fate.UNKNOWN),
                                changes == null ? null : changes.getOrDefault(entry.position(), List.of()))) {
                    break;
                }
                reached = entry.position();
            }
            writes.add(() -> made.append(page.events()).thenRun(this::planHolds));
            return reached;
        });
    }

    private void planHolds() {
        List<Event> events = holds.take();
        writes.add(() -> made.append(events));
    }

    private Map<Long, List<Change>> byPosition(List<HistoryRecord> records) {
        return records.stream()
                .flatMap(record -> {
                    ByteReader packed = record.content();
                    return Changes.decode(made.keys(), packed.raw(packed.remaining())).stream();
                })
                .collect(Collectors.groupingBy(Change::position));
    }
}
