package io.idgraph.graph.compat;

import io.idgraph.graph.identifier.Kind;
import io.idgraph.graph.identifier.PackedIdentifier;
import io.idgraph.graph.profile.Arrivals;
import io.idgraph.graph.profile.Holds;
import io.idgraph.graph.profile.Holds.PairState;
import io.idgraph.graph.profile.Marks;
import io.idgraph.graph.profile.PackedList;
import io.idgraph.graph.profile.UnlinkedPairs;

/** Keeps the {@link UnlinkedPairs} of members in step with their pairs. */
final class HoldCounter {
    /** Room for about 450 partners. A hub's list is dropped when it outgrows this. */
    private static final int LIST_BYTES_MAX = 8192;

    private static final byte[] NO_LIST = {};
    private static final UnlinkedPairs NONE =
            new UnlinkedPairs(0, 0, 0, 0, NO_LIST, UnlinkedPairs.NO_TIME, 0, 0, 0, 0, Arrivals.NONE);

    /** A blocked hub leaves the same on each of its partners, so they share one object. */
    private UnlinkedPairs lastFirstHold = NONE;

    /**
     * A pair's passage from one state to another.
     *
     * @param moreDoubted 1 if it has come into doubt, and -1 if it has left it
     * @param moreCut the same for a pair whose cut by a block parted a person
     * @param moreReserved the same for a pair that reserves its ends
     * @param earliestMark its mark, if that counts towards {@link UnlinkedPairs#earliestMark}; else {@link Marks#NONE}
     * @param arrivalMark its mark, if that counts towards {@link UnlinkedPairs#arrivals}; else {@link Marks#NONE}
     */
    record Change(
            PairState from,
            PairState to,
            int moreDoubted,
            int moreCut,
            int moreReserved,
            long earliestMark,
            long arrivalMark) {
        int morePartners() {
            return (to == PairState.NONE ? 0 : 1) - (from == PairState.NONE ? 0 : 1);
        }

        int moreHeld() {
            return (to == PairState.HELD ? 1 : 0) - (from == PairState.HELD ? 1 : 0);
        }

        Change withoutMarks() {
            return new Change(from, to, moreDoubted, moreCut, moreReserved, Marks.NONE, Marks.NONE);
        }
    }

    /** Notes a change in the member's pair with the partner at {@code offset}, which counts as {@code kind}. */
    void change(Holds holds, int member, byte[] array, int offset, Kind kind, Change change) {
        UnlinkedPairs pairs = holds.formerOf(member);
        if (pairs == null && change.to == PairState.HELD && change.moreDoubted == 0 && change.moreReserved == 0) {
            if (!holdsOnly(lastFirstHold, array, offset, kind) || lastFirstHold.cuts() != change.moreCut) {
                lastFirstHold = after(NONE, array, offset, kind, change.withoutMarks());
            }
            holds.set(member, lastFirstHold);
        } else {
            holds.set(member, after(pairs == null ? NONE : pairs, array, offset, kind, change));
        }
    }

    private static boolean holdsOnly(UnlinkedPairs pairs, byte[] array, int offset, Kind kind) {
        return pairs.partners() == 1
                && pairs.emails() == (kind == Kind.EMAIL ? 1 : 0)
                && pairs.listBytes() > 0
                && PackedIdentifier.equal(pairs.heldList(), 0, array, offset);
    }

    private static UnlinkedPairs after(UnlinkedPairs pairs, byte[] array, int offset, Kind kind, Change change) {
        int more = change.morePartners();
        long mark = change.earliestMark();
        boolean isEarliest = mark > UnlinkedPairs.NO_TIME
                && (pairs.earliestMark() == UnlinkedPairs.NO_TIME || mark < pairs.earliestMark());
        boolean notesArrival = change.arrivalMark() != Marks.NONE;
        return new UnlinkedPairs(
                pairs.partners() + more,
                pairs.logins() + (kind == Kind.LOGIN ? more : 0),
                // A hash that came before the upgrade was not counted.
                Math.max(0, pairs.emails() + (kind == Kind.EMAIL ? more : 0)),
                pairs.held() + change.moreHeld(),
                listAfter(pairs, array, offset, kind, change),
                notesArrival ? UnlinkedPairs.NO_TIME : isEarliest ? mark : pairs.earliestMark(),
                pairs.doubtedEmails() + (kind == Kind.EMAIL ? change.moreDoubted() : 0),
                // Nor was a cut.
                Math.max(0, pairs.cutEmails() + (kind == Kind.EMAIL ? change.moreCut() : 0)),
                Math.max(0, pairs.cutLogins() + (kind == Kind.LOGIN ? change.moreCut() : 0)),
                pairs.reservations() + change.moreReserved(),
                notesArrival ? pairs.arrivals().with(change.arrivalMark(), more) : pairs.notedArrivals());
    }

    private static byte[] listAfter(UnlinkedPairs pairs, byte[] array, int offset, Kind kind, Change change) {
        byte[] list = pairs.heldList();
        if (!pairs.isListed()) {
            return NO_LIST;
        }
        if (change.moreHeld() > 0) {
            boolean isCut = change.moreCut() > 0 && (kind == Kind.LOGIN || kind == Kind.EMAIL);
            int at = isCut || change.moreReserved() > 0 ? PackedList.startOf(list, pairs.reservations()) : list.length;
            return insert(list, at, array, offset);
        }
        if (change.moreHeld() < 0) {
            return PackedList.without(list, array, offset);
        }
        if (change.moreReserved() < 0) {
            byte[] others = PackedList.without(list, array, offset);
            return insert(others, others.length, array, offset);
        }
        return list;
    }

    private static byte[] insert(byte[] list, int at, byte[] array, int offset) {
        return list.length + PackedIdentifier.length(array, offset) > LIST_BYTES_MAX
                ? NO_LIST
                : PackedList.with(list, at, array, offset);
    }
}
