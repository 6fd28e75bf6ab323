package io.idgraph.cluster.recovery;

import static io.idgraph.cluster.recovery.SalvagedBlocks.isLoginOrEmail;

import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.identifier.Kind;
import io.idgraph.graph.result.HoldReason;
import io.idgraph.graph.result.Trust;
import io.idgraph.graph.rules.Statement;
import io.idgraph.graph.state.PairRecord;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.stream.Stream;

/**
 * Brings back the held pairs that the shards show: by a record, by a link that a block has cut since, or by an end's list.
 * They are stated and not tried, since what a hold keeps follows from how things stood when it began.
 */
record SalvagedHolds(SalvagedLog made, SalvagedBlocks blocks, long endOfLog) {
    /** No block list has this position. */
    private static final long LOST_BLOCK = Long.MAX_VALUE;

    /** @param asOf the position of the shard that has the record */
    Stream<Event> ofRecord(Event stated, long asOf) {
        List<Identifier> pair = stated.identifiers();
        PairRecord record = Statement.OfHold.in(stated).record();
        boolean isOutdated = made.isLinked(pair)
                ? made.positionOf(pair.getFirst()) > asOf
                : isRetractedSince(made.recordOf(pair), record.mark());
        return isOutdated ? Stream.empty() : state(pair, asOf > endOfLog ? record : withLostMark(pair, record));
    }

    /** An end that is newer than the log may have seen a link which the record has lost. Sent again, that must be no news. */
    private PairRecord withLostMark(List<Identifier> pair, PairRecord held) {
        long seen = pair.stream()
                .filter(end -> made.positionOf(end) > endOfLog)
                .mapToLong(made::lastSeen)
                .min()
                .orElse(held.mark());
        HoldReason reason = Objects.requireNonNull(held.reason());
        return held.heldAgain(reason, Math.max(seen, held.mark()), held.trust(), held.block(), held.reserves());
    }

    /** @param asOf the position of the shard whose profile has the link */
    Stream<Event> ofLink(Event link, long asOf) {
        List<Identifier> pair = link.identifiers();
        OptionalLong block = pair.size() == 2 ? blocks.thatCut(pair, asOf) : OptionalLong.empty();
        if (block.isEmpty() || made.isLinked(pair)) {
            return Stream.empty();
        }
        PairRecord known = made.recordOf(pair);
        return isRetractedSince(known, link.ts())
                ? Stream.empty()
                : state(pair, afterCut(pair, known, link.ts(), asOf, block.getAsLong()));
    }

    /** A person's link that a newer list has as held was cut by a block which the home has lost, and no rejoin knows. */
    Stream<Event> ofLinkThatIsListed(Event link, long asOf) {
        List<Identifier> pair = link.identifiers();
        return pair.size() == 2
                        && made.isRetractedInPlaceOfHold(pair)
                        && pair.stream().anyMatch(end -> made.positionOf(end) == asOf)
                        && pair.stream().anyMatch(end -> made.positionOf(end) > asOf && isLoginOrEmail(end))
                ? state(pair, PairRecord.cut(made.recordOf(pair).mark(), LOST_BLOCK, true))
                : Stream.empty();
    }

    /** What a block has made of a link with this mark, unless the record shows that cut or a later one. */
    PairRecord afterCut(List<Identifier> pair, PairRecord known, long mark, long linkedAt, long block) {
        if (known.wasLinked() && known.block() >= block && known.mark() >= mark) {
            return known;
        }
        boolean partedAPerson = mayHaveParted(pair.getFirst(), pair.getLast(), linkedAt, block)
                || mayHaveParted(pair.getLast(), pair.getFirst(), linkedAt, block);
        return PairRecord.cut(Math.max(mark, known.mark()), block, partedAPerson);
    }

    /** An end whose profile has seen the cut lists it, if it parted a person. Of another, the rest may be lost. */
    private boolean mayHaveParted(Identifier blocked, Identifier other, long linkedAt, long block) {
        if (block == SalvagedBlocks.UNRECORDED
                || !isLoginOrEmail(blocked)
                || !blocks.after(blocked, block - 1).equals(OptionalLong.of(block))) {
            return false;
        }
        boolean isBrowser = other.countsAs() == Kind.COOKIE || other.countsAs() == Kind.DEVICE;
        boolean listsIt = linkedAt < block && block <= made.positionOf(other);
        return isLoginOrEmail(other) || (!listsIt && (!isBrowser || blocks.mayBeACustomers(blocked, block)));
    }

    /**
     * Adds the cut or the reservation that an end lists, if the pair's record lacks it.
     *
     * @param isRecent whether the list's shard lacks nothing of the old log
     */
    Stream<Event> ofListedClaim(Event stated, long asOf, boolean isRecent) {
        List<Identifier> pair = stated.identifiers();
        PairRecord listed = Statement.OfHold.in(stated).record();
        if ((!listed.partedAPerson() && !listed.reserves()) || made.isLinked(pair)) {
            return Stream.empty();
        }
        PairRecord known = made.recordOf(pair);
        // An older list may be from before a retraction, or before a try that ended the reservation.
        boolean mayBeOutdated = !isRecent && known.isStored() && !known.wasLinked();
        if (mayBeOutdated || !(known.isHeld() || isMissing(pair, listed.mark(), asOf))) {
            return Stream.empty();
        }
        long mark = known.isHeld() ? known.mark() : listed.mark();
        long block = blocks.lastBefore(pair, asOf);
        if (listed.partedAPerson()) {
            if (known.wasLinked() && known.block() > asOf) {
                return Stream.empty();
            }
            PairRecord cut = known.partedAPerson()
                    ? known
                    : PairRecord.cut(mark, known.wasLinked() ? known.block() : block, true);
            boolean isAsLeft = cut.block() == listed.block()
                    && pair.stream().anyMatch(end -> !isLoginOrEmail(end) && made.isAsGiven(end, asOf));
            return state(pair, new Statement.OfHold(cut, isAsLeft));
        }
        if (known.isHeld()) {
            return known.wasLinked() ? Stream.empty() : state(pair, reserving(known));
        }
        return state(
                pair,
                pair.stream().anyMatch(made::isBlocked)
                        ? known.heldAgain(HoldReason.BLOCKED, mark, Trust.PLAIN, block, true)
                        : known.heldAgain(HoldReason.SHARED, mark, Trust.PLAIN, 0, true));
    }

    /** A pair that only a list holds, though the log's end is whole and never held it, was cut there. */
    Stream<Event> ofListedCut(Event stated, long asOf, long startOfTail) {
        List<Identifier> pair = stated.identifiers();
        OptionalLong block = blocks.thatCut(pair, startOfTail);
        return block.isPresent() && block.getAsLong() > startOfTail && isMissing(pair, stated.ts(), asOf)
                ? state(pair, afterCut(pair, made.recordOf(pair), stated.ts(), startOfTail, block.getAsLong()))
                : ofListed(stated, asOf);
    }

    /** A list has no reasons or doubts, so a pair of which nothing else is known is retracted. */
    Stream<Event> ofListed(Event stated, long asOf) {
        return isMissing(stated.identifiers(), stated.ts(), asOf)
                ? Stream.of(SalvagedEvents.inPlaceOfHold(stated.ts(), stated.identifiers()))
                : Stream.empty();
    }

    /** An older shard may still have the pair as it was before the link that is held. */
    private boolean isMissing(List<Identifier> pair, long seen, long asOf) {
        PairRecord known = made.recordOf(pair);
        return !made.isLinked(pair)
                && (!known.isStored()
                        || (made.hasSourceBefore(asOf)
                                && !known.isHeld()
                                && known.mark() < seen
                                && !made.isRetractedInPlaceOfHold(pair)));
    }

    /** The events that give a pair this record, whatever it has now. */
    Stream<Event> state(List<Identifier> pair, PairRecord record) {
        return state(pair, new Statement.OfHold(record));
    }

    private Stream<Event> state(List<Identifier> pair, Statement.OfHold hold) {
        PairRecord record = hold.record();
        boolean isLinked = made.isLinked(pair);
        if (!record.isHeld() || (!isLinked && !hold.pieceIsAsLeft() && record.equals(made.recordOf(pair)))) {
            return Stream.empty();
        }
        Stream<Event> first = isLinked
                ? Stream.of(new Event(Op.UNLINK, "salvage-cut:" + made.position(), record.mark(), pair))
                : pair.stream()
                        .filter(end -> made.profileOf(end) == null)
                        .map(end -> SalvagedEvents.link(record.mark(), List.of(end)));
        return Stream.concat(first, Stream.of(hold.about(pair)));
    }

    static boolean isRetractedSince(PairRecord known, long mark) {
        return known.isStored() && !known.isHeld() && known.mark() >= mark;
    }

    private static PairRecord reserving(PairRecord held) {
        HoldReason reason = Objects.requireNonNull(held.reason());
        return held.heldAgain(reason, held.mark(), held.trust(), held.block(), true);
    }
}
