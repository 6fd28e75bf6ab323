package io.idgraph.backup.recovery;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.idgraph.backup.replay.LaterBars;
import io.idgraph.backup.replay.LaterLog;
import io.idgraph.backup.snapshot.Patience;
import io.idgraph.cluster.history.LogEntry;
import io.idgraph.cluster.state.BarsPage;
import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.Flags;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.state.ErasureTombstone;
import io.idgraph.graph.state.Horizons;
import io.idgraph.graph.state.Tombstones;
import io.idgraph.graph.table.Fingerprint;
import io.idgraph.graph.table.Keys;
import io.idgraph.rpc.Sweep;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * What a home has erased, suppressed and unsuppressed since it parted from the archived history. Those events run again at
 * the end of that history, as if they had been sent after the recovery. The floors that they left at the home follow, for
 * the members that a profile had only there.
 *
 * <p>Frozen, since no way of joining two histories is exact. A restored cluster now takes no writes until it knows its
 * archive, so this is left for copies from before level 3, and for an operator's word that was wrong.
 */
final class ForkedErasures {
    private final Keys keys;
    private final long parted;
    private final boolean hasWholeLog;
    private final Map<Fingerprint, ErasureTombstone> floors;
    private final List<LogEntry.OfEvent> erasures = new ArrayList<>();

    /** Those and the {@code unsuppress} events, as the log's pages had them. */
    private final List<List<LogEntry.OfEvent>> pages = new ArrayList<>();

    private ForkedErasures(Keys keys, long parted, boolean hasWholeLog, Map<Fingerprint, ErasureTombstone> floors) {
        this.keys = keys;
        this.parted = parted;
        this.hasWholeLog = hasWholeLog;
        this.floors = floors;
    }

    static CompletableFuture<ForkedErasures> read(
            Patience patience, Keys keys, HomeLog log, LaterBars.Source home, long parted) {
        return floorsOf(home, parted)
                .thenCompose(floors -> patience.with(() -> log.startFrom(parted).thenCompose(start -> {
                    var fork = new ForkedErasures(keys, parted, start == parted, floors);
                    return new LaterLog(patience.loop(), log, start)
                            .forEach(Set.of(Op.ERASE, Op.UNSUPPRESS), fork::take)
                            .thenApply(_ -> fork);
                })));
    }

    /** @param standIn has the archived history up to {@code kept} */
    LaterBars.OtherHistory onto(LaterBars.Source standIn, long kept) {
        return new LaterBars.OtherHistory(
                this::eventsFor,
                (_, taker) -> floorsOf(standIn, kept)
                        .thenCompose(changed -> Sweep.over(pagesBeside(changed.keySet()), 1, taker)));
    }

    private CompletableFuture<?> take(List<LogEntry> entries) {
        List<LogEntry.OfEvent> page = new ArrayList<>();
        for (LogEntry entry : entries) {
            if (entry instanceof LogEntry.OfEvent saved) {
                if (saved.event().op() == Op.UNSUPPRESS) {
                    page.add(saved);
                } else if (hasActed(saved)) {
                    erasures.add(saved);
                    page.add(saved);
                }
            }
        }
        return completedFuture(!page.isEmpty() && pages.add(page));
    }

    private CompletableFuture<List<EventBatch>> eventsFor(LaterBars.Profiles standIn) {
        return new ErasedPeople(keys, floors)
                .meetingStrangers(erasures, standIn)
                .thenApply(misled ->
                        pages.stream().map(page -> batchOf(page, misled)).toList());
    }

    private static EventBatch batchOf(List<LogEntry.OfEvent> page, Set<Long> meetingStrangers) {
        var batch = new EventBatch.Builder();
        for (LogEntry.OfEvent saved : page) {
            Event event = saved.event();
            if (event.op() == Op.UNSUPPRESS) {
                batch.add(event);
            } else if (event.is(Flags.ONLY_NAMED) || meetingStrangers.contains(saved.position())) {
                batch.add(onlyNamed(event));
            } else {
                addErasure(event, batch);
            }
        }
        return batch.build();
    }

    /** The log has no outcomes, and one that was refused must not act now. */
    private boolean hasActed(LogEntry.OfEvent erasure) {
        long position = erasure.position();
        boolean needsMembers = erasure.event().shown() != null;
        return namedBy(erasure)
                .map(floors::get)
                .allMatch(floor -> floor != null
                        && (needsMembers ? floor.removals().contains(position) : floor.mayBeErasedAt(position)));
    }

    /**
     * It can no longer be refused, so where its terms are not met it takes only those that it names. That second form has
     * the same ID, and so does nothing if the first has acted.
     */
    private static void addErasure(Event erasure, EventBatch.Builder batch) {
        // Its sender has not seen who else the profile has in the archive.
        Event whole = erasure.shown() == null ? erasure : withFlags(erasure, erasure.flags() | Flags.IF_ONE_PERSON);
        batch.add(whole);
        if (whole.is(Flags.IF_ONE_PERSON)) {
            batch.add(onlyNamed(erasure));
        }
    }

    private static Event onlyNamed(Event erasure) {
        return withFlags(erasure, (erasure.flags() & ~Flags.IF_ONE_PERSON) | Flags.ONLY_NAMED);
    }

    private static Event withFlags(Event erasure, int flags) {
        return new Event(Op.ERASE, erasure.id(), erasure.ts(), erasure.identifiers(), flags);
    }

    /** An erasure that has changed no floor of the stand-in was the redelivery of an archived one, and leaves none. */
    private List<Tombstones> pagesBeside(Set<Fingerprint> changed) {
        Set<Long> redeliveries = new HashSet<>();
        Set<Fingerprint> named = new HashSet<>();
        for (LogEntry.OfEvent erasure : erasures) {
            if (namedBy(erasure).allMatch(changed::contains)) {
                namedBy(erasure).forEach(named::add);
            } else {
                redeliveries.add(erasure.position());
            }
        }
        return floors.values().stream()
                .filter(floor -> !hasWholeLog
                        || named.contains(floor.of())
                        || floor.removals().stream().anyMatch(at -> at > parted && !redeliveries.contains(at)))
                .gather(Gatherers.windowFixed(BarsPage.FLOORS_SEEN_MAX))
                .map(page -> new Tombstones(Horizons.NONE, page))
                .toList();
    }

    private Stream<Fingerprint> namedBy(LogEntry.OfEvent erasure) {
        return erasure.event().identifiers().stream().map(identifier -> Fingerprint.of(keys, identifier));
    }

    private static CompletableFuture<Map<Fingerprint, ErasureTombstone>> floorsOf(LaterBars.Source source, long after) {
        Map<Fingerprint, ErasureTombstone> floors = new LinkedHashMap<>();
        return source.forEach(after, page -> {
                    page.floors().forEach(floor -> floors.put(floor.of(), floor));
                    return completedFuture(null);
                })
                .thenApply(_ -> floors);
    }
}
