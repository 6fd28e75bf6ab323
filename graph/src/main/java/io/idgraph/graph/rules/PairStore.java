package io.idgraph.graph.rules;

import io.idgraph.graph.policy.Edition;
import io.idgraph.graph.profile.Holds.PairState;
import io.idgraph.graph.profile.Marks;
import io.idgraph.graph.slice.Slice;
import io.idgraph.graph.state.EarlyRetractions;
import io.idgraph.graph.state.Home;
import io.idgraph.graph.state.PairRecord;

/**
 * The pairs that are held or retracted. Linked pairs are not here but in their profile. Each write also updates what
 * the two ends know of each other, and the tenant's count of held pairs.
 */
final class PairStore {
    private final Home home;
    private final Slice slice;
    private final ProfileStore profiles;
    private final Work work;

    PairStore(Home home, Slice slice, ProfileStore profiles, Work work) {
        this.home = home;
        this.slice = slice;
        this.profiles = profiles;
        this.work = work;
    }

    /** The record of a pair that is not linked. */
    PairRecord read(End a, End b) {
        EarlyRetractions early = home.earlyRetractions();
        boolean mayExist =
                (hasUnlinkedPairs(a) && hasUnlinkedPairs(b)) || (!early.isEmpty() && early.mayContain(keyOf(a, b)));
        home.pairsUsed += mayExist ? 1 : 0;
        byte[] value = mayExist ? slice.pair(keyOf(a, b), nameOf(a, b)) : null;
        return value == null ? PairRecord.NEVER_SEEN : PairRecord.of(value);
    }

    /** {@code before} is {@link PairState#NONE} for a pair that was linked until now. */
    void write(End a, End b, PairState before, PairRecord record) {
        slice.putPair(keyOf(a, b), nameOf(a, b), record.toBytes());
        work.addRecordWritten();
        home.pairsUsed++;
        if (record.state() == PairState.NONE) {
            home.earlyRetractions().add(keyOf(a, b));
        }
        changeState(a, b, before, record.state(), record.mark());
    }

    /** Removes the record of a pair that is being linked. */
    void remove(End a, End b, PairRecord record) {
        if (record.isStored()) {
            slice.deletePair(keyOf(a, b), nameOf(a, b));
            changeState(a, b, record.state(), PairState.NONE, Marks.NONE);
        }
    }

    private void changeState(End a, End b, PairState from, PairState to, long mark) {
        if (from != to) {
            home.counters().heldPairs += (to == PairState.HELD ? 1 : 0) - (from == PairState.HELD ? 1 : 0);
            long counted = home.edition() != Edition.FIRST ? mark : Marks.NONE;
            tell(a, b, counted, from, to);
            tell(b, a, counted, from, to);
        }
    }

    private void tell(End end, End partner, long mark, PairState from, PairState to) {
        profiles.willChange(end.draft());
        end.profile().holds().change(end.member, partner.array, partner.offset, partner.kind, mark, from, to);
    }

    private static boolean hasUnlinkedPairs(End end) {
        return end.exists() && end.profile().holds().of(end.member) != null;
    }

    private static byte[] nameOf(End a, End b) {
        return PairRecord.name(a.array, a.offset, b.array, b.offset);
    }

    private long keyOf(End a, End b) {
        return slice.keys().pair(a.key, b.key);
    }
}
