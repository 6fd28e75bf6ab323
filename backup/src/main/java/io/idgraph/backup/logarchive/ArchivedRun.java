package io.idgraph.backup.logarchive;

import io.idgraph.cluster.history.HistoryRecord;
import io.idgraph.cluster.history.LogEntry;
import io.idgraph.cluster.history.LogSource;
import io.idgraph.graph.event.Origin;
import io.idgraph.rpc.Sweep;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The archived records that follow a snapshot without a break. They can be read until their {@link ArchivedLog} is closed. */
public final class ArchivedRun implements LogSource {
    private static final int PAGE_BYTES_WANTED = 1 << 20;

    /** A piece, as far as it belongs to the run. */
    record Leg(Piece piece, long through) {}

    private final long start;
    private final List<Leg> legs;
    private final long highest;
    private final @Nullable String flaw;
    private final Doubts doubts;

    ArchivedRun(long start, List<Leg> legs, long highest, @Nullable String flaw) {
        this(start, legs, highest, flaw, Doubts.NONE);
    }

    private ArchivedRun(long start, List<Leg> legs, long highest, @Nullable String flaw, Doubts doubts) {
        this.doubts = doubts;
        this.start = start;
        this.legs = legs;
        this.highest = highest;
        this.flaw = flaw;
    }

    /** The snapshot's position if no record follows it. */
    public long end() {
        return legs.isEmpty() ? start : legs.getLast().through();
    }

    /** The highest position that the archive shows for the tenant, also past a flaw. */
    public long highest() {
        return highest;
    }

    /** The gap, fork or damage for which {@link #end} may not be the last position that was archived, or null. */
    public @Nullable String flaw() {
        return flaw;
    }

    /** The digest at the end, unless no record follows the snapshot. */
    public OptionalLong digest() {
        return legs.isEmpty()
                ? OptionalLong.empty()
                : OptionalLong.of(legs.getLast().piece().end().digest());
    }

    @Override
    public CompletableFuture<List<HistoryRecord>> after(long position) {
        List<HistoryRecord> page = new ArrayList<>();
        List<Leg> wanted = new ArrayList<>();
        long bytes = 0;
        for (int leg = firstLegPast(position); leg < legs.size() && bytes < PAGE_BYTES_WANTED; leg++) {
            wanted.add(legs.get(leg));
            bytes += legs.get(leg).piece().bytes();
        }
        return Sweep.over(
                        wanted,
                        1,
                        leg -> leg.piece().read().thenAccept(read -> {
                            long reached =
                                    page.isEmpty() ? position : page.getLast().lastPosition();
                            read.records().stream()
                                    .filter(record ->
                                            record.lastPosition() > reached && record.before() < leg.through())
                                    .forEach(record -> page.add(LogEntry.part(record, reached, leg.through())));
                        }))
                .thenApply(_ -> page);
    }

    @Override
    public long repairedBefore() {
        return legs.stream()
                .filter(leg -> leg.through() == leg.piece().end().position())
                .mapToLong(leg -> leg.piece().repairedBefore())
                .max()
                .orElse(0);
    }

    /** When its last records were archived, or 0. */
    long millis() {
        return legs.isEmpty() ? 0 : legs.getLast().piece().millis();
    }

    /** Removals are archived beside the log, and so can be ahead of it even if it has no flaw. */
    public boolean mayLackRemovals() {
        return flaw != null || doubts.lastRemoval() > end();
    }

    public Doubts doubts() {
        return doubts;
    }

    ArchivedRun with(Doubts found) {
        return new ArchivedRun(start, legs, highest, flaw, found);
    }

    /** When the last of its entries that has a time was received, or 0. It looks only at the last piece. */
    public CompletableFuture<Long> lastReceivedAt() {
        return after(legs.size() < 2 ? start : legs.get(legs.size() - 2).through())
                .thenApply(records -> records.reversed().stream()
                        .flatMap(record -> LogEntry.decode(record).reversed().stream())
                        .flatMap(entry -> Stream.ofNullable(entry.origin()))
                        .map(Origin::receivedAt)
                        .filter(millis -> millis != Origin.UNDATED)
                        .findFirst()
                        .orElse(0L));
    }

    public ArchivedRun endedBy(String damage) {
        return new ArchivedRun(start, legs, highest, flaw == null ? damage : flaw + "; " + damage, doubts);
    }

    /** The part before an entry that cannot be replayed. */
    public ArchivedRun endedAt(long position, String reason) {
        List<Leg> kept = new ArrayList<>(legs.subList(0, firstLegPast(position)));
        if (position > (kept.isEmpty() ? start : kept.getLast().through())) {
            kept.add(new Leg(legs.get(kept.size()).piece(), position));
        }
        return new ArchivedRun(start, kept, highest, flaw, doubts).endedBy(reason);
    }

    private int firstLegPast(long position) {
        return (int) legs.stream().takeWhile(leg -> leg.through() <= position).count();
    }
}
