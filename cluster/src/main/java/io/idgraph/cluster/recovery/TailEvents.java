package io.idgraph.cluster.recovery;

import io.idgraph.cluster.history.LogEntry;
import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.result.Change;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One page of what the salvaged records lack of the old log's end. The log has claims and not results. Run as it stands, an
 * entry would meet records that have it already, profiles that have lost members, the last policy and block list, and no
 * memory of which IDs were repeats. So it leaves alone the profiles that are newer than it, and the old changes tell what
 * it joined or split.
 */
final class TailEvents {
    private final SalvagedLog made;
    private final long nowMillis;
    private final KnownGroups groups;
    private final List<Event> events = new ArrayList<>();

    TailEvents(SalvagedLog made, long nowMillis) {
        this.made = made;
        this.nowMillis = nowMillis;
        groups = new KnownGroups(made);
    }

    List<Event> events() {
        return events;
    }

    /**
     * Returns false if the entry must wait until this page has run.
     *
     * @param changes those that the entry made, or null if they are no longer kept. Doubt then leaves people apart
     */
    boolean add(LogEntry entry, @Nullable List<Change> changes) {
        if (!(entry instanceof LogEntry.OfEvent(long position, Event event))) {
            return true;
        }
        if (event.identifiers().stream().anyMatch(groups::isBeingCut)) {
            return false;
        }
        List<Change> known = changes == null ? List.of() : changes;
        boolean mayHaveSplit = changes == null || known.stream().anyMatch(one -> one.kind() == Change.Kind.SPLIT);
        if (event.op() == Op.UNLINK && !mayHaveSplit && isInPage(event)) {
            return false; // The links that it may cut are not there yet.
        }
        Predicate<Identifier> lacksIt = identifier -> made.positionOf(identifier) < position;
        switch (event.op()) {
            case LINK, RELEASE, RETRY -> join(event, known, lacksIt);
            case UNLINK -> addCuts(retraction(event, lacksIt));
            case BLOCK -> addCuts(mayHaveSplit ? liftedBlock(event, position, lacksIt) : Stream.of());
            case UNBLOCK -> {}
        }
        return true;
    }

    private void join(Event event, List<Change> changes, Predicate<Identifier> lacksIt) {
        if (event.op() != Op.LINK && changes.isEmpty()) {
            return; // It may have been a repeat.
        }
        // A pair that was retried may have lost its hold and its link, which lie on different shards.
        Op op = event.op() == Op.RETRY && event.identifiers().size() == 2 ? Op.RELEASE : event.op();
        for (List<Identifier> group : groups.after(event.identifiers(), changes)) {
            List<Identifier> lacking = group.stream().filter(lacksIt).toList();
            naming(event, op, lacking).forEach(events::add);
            if (op == Op.LINK && !changes.isEmpty() && event.identifiers().size() == 2) {
                // It may have confirmed a pair in doubt, which is salvaged as retracted.
                var release = SalvagedEvents.operation(Op.RELEASE, event.ts(), lacking);
                naming(release, Op.RELEASE, lacking).forEach(events::add);
            }
            groups.join(lacking);
        }
    }

    private boolean isInPage(Event event) {
        return events.stream()
                .anyMatch(earlier ->
                        earlier.op() != Op.UNLINK && !Collections.disjoint(earlier.identifiers(), event.identifiers()));
    }

    private void addCuts(Stream<Event> cuts) {
        cuts.forEach(cut -> {
            events.add(cut);
            cut.identifiers().forEach(groups::cut);
        });
    }

    /** One that split nothing cannot be told from a repeat. It counts, since a split is better than a wrong merge. */
    private Stream<Event> retraction(Event event, Predicate<Identifier> lacksIt) {
        List<Identifier> all = event.identifiers();
        List<List<Identifier>> pairs = new ArrayList<>();
        for (int i = 0; i < all.size(); i++) {
            for (Identifier other : all.subList(i + 1, all.size())) {
                List<Identifier> pair = List.of(all.get(i), other);
                if (!made.isLinked(pair) || lacksIt.test(other)) {
                    pairs.add(pair);
                }
            }
        }
        return pairs.size() == all.size() * (all.size() - 1) / 2
                ? Stream.of(event)
                : pairs.stream().flatMap(pair -> naming(event, Op.UNLINK, pair));
    }

    /** The block list is the last one already, so a block that was lifted leaves only its cut. */
    private Stream<Event> liftedBlock(Event event, long position, Predicate<Identifier> lacksIt) {
        List<Identifier> lifted = event.identifiers().stream()
                .filter(identifier -> !made.isBlocked(identifier) && lacksIt.test(identifier))
                .toList();
        var dated = new Event(Op.BLOCK, "salvage-cut:" + position, nowMillis, lifted);
        return Stream.of(Op.BLOCK, Op.UNBLOCK).flatMap(op -> naming(dated, op, lifted));
    }

    private static Stream<Event> naming(Event event, Op op, List<Identifier> identifiers) {
        return identifiers.size() < op.fewestIdentifiers()
                ? Stream.of()
                : Stream.of(new Event(op, event.id(), event.ts(), identifiers, event.flags()));
    }
}
