package io.idgraph.cluster.recovery;

import io.idgraph.cluster.history.LogEntry;
import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.Flags;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.query.Pair;
import io.idgraph.graph.result.Change;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One page of what the salvaged records lack of the old log's end. Run as it stands, an entry would meet records that
 * have it already, profiles that have lost members, the last block list, and no memory of which IDs were repeats. So it
 * leaves alone the profiles that are newer than it, and does only what its {@link Fate}, or else the old changes, show.
 */
final class TailEvents {
    /** One entry can make an event for each of its pairs. */
    private static final int EVENTS_MAX = 4_000;

    private final SalvagedLog made;
    private final TailHolds holds;
    private final KnownGroups groups;
    private final List<Event> events = new ArrayList<>();

    TailEvents(SalvagedLog made, TailHolds holds) {
        this.made = made;
        this.holds = holds;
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
    boolean add(LogEntry entry, Fate fate, @Nullable List<Change> changes) {
        if (!(entry instanceof LogEntry.OfEvent(long position, Event event)) || fate.isDuplicate()) {
            return true;
        }
        if (events.size() + holds.countInPage() >= EVENTS_MAX
                || event.identifiers().stream().anyMatch(groups::isBeingCut)) {
            return false;
        }
        if (event.op() == Op.UNLINK && event.is(Flags.STATED)) {
            holds.noteStated(event);
            return true;
        }
        List<Change> known = changes == null ? List.of() : changes;
        boolean mayHaveSplit = changes == null || known.stream().anyMatch(one -> one.kind() == Change.Kind.SPLIT);
        if (event.op() == Op.UNLINK && !mayHaveSplit && isInPage(event)) {
            return false; // The links that it may cut are not there yet.
        }
        Predicate<Identifier> lacksIt = identifier -> made.positionOf(identifier) < position;
        switch (event.op()) {
            case LINK, RELEASE, RETRY -> join(event, position, fate, known, lacksIt);
            case UNLINK -> addCuts(retraction(event, lacksIt));
            case BLOCK, UNBLOCK -> {} // The block list is the last one already, and what they cut is never linked.
        }
        return true;
    }

    private void join(Event event, long position, Fate fate, List<Change> changes, Predicate<Identifier> lacksIt) {
        holds.note(event, position, fate.held());
        boolean hasLinked = fate.isExact() || !changes.isEmpty();
        if (event.op() != Op.LINK && !hasLinked) {
            return; // It may have been a repeat.
        }
        // A pair that was retried may have lost its hold and its link, which lie on different shards.
        boolean namesLinkedPairs = fate.isExact() || event.identifiers().size() == 2;
        Op op = event.op() == Op.RETRY && namesLinkedPairs ? Op.RELEASE : event.op();
        // Only so can it free a hold that is no older than itself.
        int flags = event.flags() | (op == Op.LINK && hasLinked ? Flags.CONFIRMED : Flags.NONE);
        var model = new Event(op, event.id(), event.ts(), event.identifiers(), flags);
        Collection<List<Identifier>> profiles =
                fate.isExact() ? List.of(event.identifiers()) : groups.after(event.identifiers(), changes);
        for (List<Identifier> profile : profiles) {
            Set<Pair> apart = new HashSet<>(fate.held().keySet());
            Pairs.among(profile).forEach(pair -> {
                if (!fate.holds(pair) && holds.noteIfCut(event, position, fate, pair)) {
                    apart.add(Pairs.name(pair));
                }
            });
            for (List<Identifier> linked :
                    without(apart, profile.stream().filter(lacksIt).toList())) {
                naming(model, op, linked).forEach(events::add);
                groups.join(linked);
            }
        }
    }

    /** The group itself, or if some pairs stay apart, each of its identifiers and each of its other pairs. */
    private static List<List<Identifier>> without(Set<Pair> apart, List<Identifier> group) {
        if (apart.isEmpty()) {
            return List.of(group);
        }
        Stream<List<Identifier>> pairs = Pairs.among(group).filter(pair -> !apart.contains(Pairs.name(pair)));
        return Stream.concat(group.stream().map(List::of), pairs).toList();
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

    /** Without a fate, one that split nothing may be a repeat. It counts, since a split is better than a wrong merge. */
    private Stream<Event> retraction(Event event, Predicate<Identifier> lacksIt) {
        List<List<Identifier>> all = Pairs.among(event.identifiers()).toList();
        all.stream().flatMap(holds::beforeUnlinkOf).forEach(events::add);
        List<List<Identifier>> pairs = all.stream()
                .filter(pair -> !isLinkedSince(event, pair) || lacksIt.test(pair.getLast()))
                .toList();
        Stream<Event> unlinks = pairs.size() == all.size()
                ? Stream.of(event)
                : pairs.stream().flatMap(pair -> naming(event, Op.UNLINK, pair));
        return Stream.concat(unlinks, pairs.stream().flatMap(pair -> lostMark(event, pair, lacksIt)).toList().stream());
    }

    /** An heir may be ahead by its position and yet lack the unlink. Had it seen that, its mark would be no lower. */
    private boolean isLinkedSince(Event unlink, List<Identifier> pair) {
        return made.markOfLink(pair).stream().anyMatch(mark -> mark >= unlink.ts());
    }

    /**
     * The link that an unlink has cut may be dated above it, and an end that is newer than both no longer shows that link.
     * It still knows when it was last seen, which is no earlier.
     */
    private Stream<Event> lostMark(Event unlink, List<Identifier> pair, Predicate<Identifier> lacksIt) {
        if (made.recordOf(pair).mark() >= unlink.ts() || made.isLinked(pair)) {
            return Stream.empty();
        }
        return pair.stream()
                .filter(lacksIt.negate())
                .map(made::lastSeen)
                .min(Long::compare)
                .filter(seen -> seen > unlink.ts())
                .map(seen -> SalvagedEvents.operation(Op.UNLINK, seen, pair))
                .stream();
    }

    private static Stream<Event> naming(Event event, Op op, List<Identifier> identifiers) {
        return identifiers.size() < op.fewestIdentifiers()
                ? Stream.of()
                : Stream.of(new Event(op, event.id(), event.ts(), identifiers, event.flags()));
    }
}
