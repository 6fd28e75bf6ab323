package io.idgraph.cluster.recovery;

import io.idgraph.cluster.history.HistoryRecord;
import io.idgraph.cluster.history.HistoryRequest;
import io.idgraph.cluster.history.HistoryRequest.Feed;
import io.idgraph.cluster.history.LogEntry;
import io.idgraph.cluster.shard.Histories;
import io.idgraph.graph.event.Event;
import io.idgraph.graph.policy.Policy;
import io.idgraph.graph.result.Change;
import io.idgraph.graph.result.Changes;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.ServiceException;
import io.idgraph.wire.ByteReader;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Reads the end of a salvaged tenant's log beside its changes, and adds what the records lack of it. */
final class LogTail {
    private static final int EVENTS_PER_PAGE = 2_000;

    private final Function<HistoryRequest, CompletableFuture<List<HistoryRecord>>> history;
    private final SalvagedLog made;
    private final SalvagePolicies policies;
    private final TailHolds holds;
    private final LongSupplier clock;
    private final long end;
    /** What is left of the page that has been read. A write that fails is tried again. */
    private final Deque<Supplier<CompletableFuture<Void>>> writes = new ArrayDeque<>();

    private Policy policyOfLinks;
    private long after;

    LogTail(
            Function<HistoryRequest, CompletableFuture<List<HistoryRecord>>> history,
            SalvagedLog made,
            SalvagePolicies policies,
            LongSupplier clock,
            long after,
            long end) {
        this.history = history;
        this.made = made;
        this.policies = policies;
        holds = new TailHolds(made);
        policyOfLinks = policies.linking();
        this.clock = clock;
        this.after = after;
        this.end = end;
    }

    /** Reads a page or makes one write, and says whether that was the last. The policy must be the linking one. */
    CompletableFuture<Boolean> replayMore() {
        CompletableFuture<Void> step = writes.isEmpty()
                ? pageIfKept(Feed.LOG, after, EVENTS_PER_PAGE)
                        .thenCompose(records -> records == null ? skipGap() : plan(records))
                        .thenAccept(reached -> after = reached)
                : writes.getFirst().get().thenRun(writes::removeFirst);
        return step.thenApply(_ -> writes.isEmpty() && after >= end);
    }

    /** A profile from before the gap may have members that it lost there. */
    private CompletableFuture<Long> skipGap() {
        return firstKept(after, end).thenApply(kept -> {
            if (made.hasSourceBefore(kept)) {
                policyOfLinks = policies.guarding();
                writes.add(() -> made.append(policyOfLinks));
            }
            return kept;
        });
    }

    /** Gives the position that it has got to. */
    private CompletableFuture<Long> plan(List<HistoryRecord> log) {
        Map<Long, Fate> fates = Fate.byPosition(log);
        List<LogEntry> entries = log.stream()
                .flatMap(record -> LogEntry.decode(record).stream())
                .filter(entry -> entry.position() > after)
                .toList();
        if (entries.isEmpty()) {
            return CompletableFuture.completedFuture(end);
        }
        long weight = (long) EVENTS_PER_PAGE * Histories.BYTES_PER_CHANGE;
        return pageIfKept(Feed.CHANGES_FOR_SALVAGE, after, weight).thenApply(records -> {
            long knownThrough = records == null || records.isEmpty()
                    ? end
                    : records.getLast().lastPosition();
            Map<Long, List<Change>> changes = records == null ? null : byPosition(records);
            var page = new TailEvents(made, holds, clock.getAsLong());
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
        if (!events.isEmpty()) {
            List<Event> claims = events.stream()
                    .filter(event -> made.meetsAWait(event, policies.own()))
                    .toList();
            if (!claims.isEmpty()) {
                writes.add(() -> made.append(policies.guarding()));
                writes.add(() -> made.append(claims));
            }
            writes.add(() -> made.append(policies.holding()));
            writes.add(() -> made.append(events));
            writes.add(() -> made.append(policyOfLinks));
        }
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
}
