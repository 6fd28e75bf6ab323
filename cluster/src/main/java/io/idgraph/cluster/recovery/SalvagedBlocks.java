package io.idgraph.cluster.recovery;

import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.identifier.Kind;
import io.idgraph.graph.rules.Statement;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.TreeSet;
import java.util.stream.Stream;

/** When each of a salvaged tenant's identifiers was blocked, by the positions of the old log. */
final class SalvagedBlocks {
    /** The position of a block from an edition that kept none. */
    static final long UNRECORDED = 0;

    private static final class Listed {
        final Statement.OfBlock last;
        /** The last block's, and those of earlier ones that the log's end has. */
        final NavigableSet<Long> positions = new TreeSet<>();

        boolean stands = true;
        /** Where the log's end lifts the last block, if it does. */
        long liftedAt;

        Listed(Statement.OfBlock last) {
            this.last = last;
            positions.add(last.position());
        }
    }

    /** By the canonical spelling. */
    private final Map<Identifier, Listed> listed = new HashMap<>();

    /** Takes the block list's next event. */
    void add(Event event) {
        Identifier identifier = event.identifiers().getFirst().canonical();
        if (event.op() == Op.BLOCK) {
            listed.put(identifier, new Listed(Statement.OfBlock.in(event)));
        } else {
            Objects.requireNonNull(listed.get(identifier)).stands = false;
        }
    }

    void noteEarlier(Identifier identifier, long position) {
        Listed entry = listed.get(identifier.canonical());
        if (entry != null && (position < entry.last.position() || entry.last.position() == UNRECORDED)) {
            entry.positions.add(position);
        }
    }

    void noteUnblock(Identifier identifier, long position) {
        Listed entry = listed.get(identifier.canonical());
        if (entry != null && entry.liftedAt == 0 && position > entry.last.position()) {
            entry.liftedAt = position;
        }
    }

    boolean isEmpty() {
        return listed.isEmpty();
    }

    /** The block that has cut a pair which was linked at this position. One that stands cuts even a later link. */
    OptionalLong thatCut(List<Identifier> pair, long linkedAt) {
        return pair.stream().flatMapToLong(end -> after(end, linkedAt).stream()).min();
    }

    OptionalLong after(Identifier identifier, long position) {
        Listed entry = listed.isEmpty() ? null : listed.get(identifier.canonical());
        Long next = entry == null ? null : entry.positions.higher(position);
        if (entry == null || (next == null && !entry.stands)) {
            return OptionalLong.empty();
        }
        return OptionalLong.of(next == null || entry.last.position() == UNRECORDED ? entry.last.position() : next);
    }

    /**
     * The block that held a pair at this position, which stays with its former one while that lasts. If it is no end's last
     * block, this gives the position, which no rejoin takes for its own.
     */
    long inTheWay(List<Identifier> pair, long position, long former) {
        List<Long> inForce = entriesOf(pair, position)
                .filter(entry -> entry.stands || position < entry.liftedAt)
                .map(entry -> entry.last.position())
                .toList();
        return inForce.isEmpty() ? position : inForce.contains(former) ? former : inForce.getFirst();
    }

    /** The same for a block that may have been lifted by then. */
    long lastBefore(List<Identifier> pair, long position) {
        return entriesOf(pair, position)
                .mapToLong(entry -> entry.last.position())
                .max()
                .orElse(position);
    }

    private Stream<Listed> entriesOf(List<Identifier> pair, long lastBlockedBy) {
        return pair.stream()
                .map(end -> listed.get(end.canonical()))
                .filter(entry -> entry != null && entry.last.position() <= lastBlockedBy);
    }

    /** The list does not say this of a block before the last, which so may have been. */
    boolean mayBeACustomers(Identifier identifier, long block) {
        Listed entry = listed.get(identifier.canonical());
        return entry != null && (block != entry.last.position() || entry.last.mayBeACustomers());
    }

    static boolean isLoginOrEmail(Identifier identifier) {
        return identifier.countsAs() == Kind.LOGIN || identifier.countsAs() == Kind.EMAIL;
    }
}
