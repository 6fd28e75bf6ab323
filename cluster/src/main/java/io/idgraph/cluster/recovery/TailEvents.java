package io.idgraph.cluster.recovery;

import io.idgraph.cluster.history.LogEntry;
import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.result.Change;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The part of each late entry of the old log that the salvaged records lack. Run as it stands, an entry would meet records
 * that have it already, the last policy and block list in place of its own, and no memory of which IDs were repeats. So it
 * leaves alone the profiles that are newer than it, and the old changes tell whether it joined or split any.
 */
final class TailEvents {
    private final SalvagedLog made;
    private final LongSupplier clock;
    private final Map<Identifier, Long> lastUnblocks = new HashMap<>();
    private long lastPolicy;

    TailEvents(SalvagedLog made, LongSupplier clock) {
        this.made = made;
        this.clock = clock;
    }

    /** To be called for all the entries first, in order. */
    void foresee(LogEntry entry) {
        if (!(entry instanceof LogEntry.OfEvent(long position, Event event))) {
            lastPolicy = entry.position();
        } else if (event.op() == Op.UNBLOCK) {
            event.identifiers().forEach(identifier -> lastUnblocks.put(identifier.canonical(), position));
        }
    }

    /** The changes are those that the entry made, or null if they are no longer kept. Doubt then leaves people apart. */
    Stream<Event> of(LogEntry entry, @Nullable List<Change> changes) {
        if (!(entry instanceof LogEntry.OfEvent(long position, Event event))) {
            return Stream.of();
        }
        boolean hasJoined = changes != null && changes.stream().anyMatch(TailEvents::joins);
        boolean mayHaveSplit = changes == null || changes.stream().anyMatch(one -> one.kind() == Change.Kind.SPLIT);
        Predicate<Identifier> lacksIt = identifier -> made.positionOf(identifier) < position;
        Predicate<Identifier> mayJoin = identifier -> lastUnblocks.getOrDefault(identifier.canonical(), 0L) < position;
        return switch (event.op()) {
            case LINK ->
                link(
                        event,
                        event.identifiers().stream().filter(lacksIt).toList(),
                        changes != null && !hasJoined && position < lastPolicy ? _ -> false : mayJoin);
            case RELEASE, RETRY -> hasJoined ? rejoin(event, lacksIt.and(mayJoin)) : Stream.of();
            case UNLINK -> retract(event, lacksIt, mayHaveSplit);
            case BLOCK -> mayHaveSplit ? cut(event, position, lacksIt) : Stream.of();
            case UNBLOCK -> Stream.of();
        };
    }

    private static boolean joins(Change change) {
        return change.kind() == Change.Kind.CREATED ? change.moved().size() > 1 : change.kind() != Change.Kind.SPLIT;
    }

    /** Those that may not join still come into being. */
    private static Stream<Event> link(Event event, List<Identifier> lacking, Predicate<Identifier> mayJoin) {
        return Stream.concat(
                naming(event, event.op(), lacking.stream().filter(mayJoin).toList()),
                lacking.stream().filter(mayJoin.negate()).flatMap(alone -> naming(event, event.op(), List.of(alone))));
    }

    /** A pair that was retried may have lost its hold and its link, which lie on different shards. */
    private static Stream<Event> rejoin(Event event, Predicate<Identifier> mayJoin) {
        Op op = event.identifiers().size() == 2 ? Op.RELEASE : event.op();
        return naming(event, op, event.identifiers().stream().filter(mayJoin).toList());
    }

    /** One that split nothing and is older than the link may have been a repeat. */
    private Stream<Event> retract(Event event, Predicate<Identifier> lacksIt, boolean mayHaveSplit) {
        List<Identifier> all = event.identifiers();
        List<List<Identifier>> pairs = new ArrayList<>();
        for (int i = 0; i < all.size(); i++) {
            for (Identifier other : all.subList(i + 1, all.size())) {
                OptionalLong mark = made.markOfLink(all.get(i), other);
                if (mark.isEmpty() || (lacksIt.test(other) && (mayHaveSplit || mark.getAsLong() <= event.ts()))) {
                    pairs.add(List.of(all.get(i), other));
                }
            }
        }
        return pairs.size() == all.size() * (all.size() - 1) / 2
                ? Stream.of(event)
                : pairs.stream().flatMap(pair -> naming(event, Op.UNLINK, pair));
    }

    /** The block list is the last one already, so a block that was lifted leaves only its cut. */
    private Stream<Event> cut(Event event, long position, Predicate<Identifier> lacksIt) {
        List<Identifier> lifted = event.identifiers().stream()
                .filter(identifier -> !made.isBlocked(identifier) && lacksIt.test(identifier))
                .toList();
        var dated = new Event(Op.BLOCK, "salvage-cut:" + position, clock.getAsLong(), lifted);
        return Stream.of(Op.BLOCK, Op.UNBLOCK).flatMap(op -> naming(dated, op, lifted));
    }

    private static Stream<Event> naming(Event event, Op op, List<Identifier> identifiers) {
        return identifiers.size() < op.fewestIdentifiers()
                ? Stream.of()
                : Stream.of(new Event(op, event.id(), event.ts(), identifiers, event.flags()));
    }
}
