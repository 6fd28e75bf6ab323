package io.idgraph.graph.compat;

import io.idgraph.graph.draft.Decision;
import io.idgraph.graph.draft.End;
import io.idgraph.graph.draft.ProfileStore;
import io.idgraph.graph.draft.Work;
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

    private final HoldCounter counter = new HoldCounter();

    PairStore(Decision decision) {
        home = decision.home();
        slice = decision.slice();
        profiles = decision.profiles();
        work = decision.work();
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

    /** {@code before} is {@link PairRecord#NEVER_SEEN} for a pair that was linked until now. */
    void write(End a, End b, PairRecord before, PairRecord record) {
        slice.putPair(keyOf(a, b), nameOf(a, b), record.toBytes());
        work.addRecordWritten();
        home.pairsUsed++;
        if (record.state() == PairState.NONE) {
            home.earlyRetractions().add(keyOf(a, b));
        }
        changeState(a, b, before, record);
    }

    /** Removes the record of a pair that is being linked. */
    void remove(End a, End b, PairRecord record) {
        if (record.isStored()) {
            slice.deletePair(keyOf(a, b), nameOf(a, b));
            changeState(a, b, record, PairRecord.NEVER_SEEN);
        }
    }

    private void changeState(End a, End b, PairRecord from, PairRecord to) {
        if (from.state() == to.state() && from.isDoubted() == to.isDoubted() && from.reserves() == to.reserves()) {
            return;
        }
        home.counters().heldPairs += (to.isHeld() ? 1 : 0) - (from.isHeld() ? 1 : 0);
        var change = new HoldCounter.Change(
                from.state(),
                to.state(),
                (to.isDoubted() ? 1 : 0) - (from.isDoubted() ? 1 : 0),
                (to.partedAPerson() ? 1 : 0) - (from.partedAPerson() ? 1 : 0),
                (to.reserves() ? 1 : 0) - (from.reserves() ? 1 : 0),
                home.edition() == Edition.SECOND ? to.mark() : Marks.NONE,
                home.edition() == Edition.THIRD ? Math.max(from.mark(), to.mark()) : Marks.NONE);
        tell(a, b, change);
        tell(b, a, change);
    }

    private void tell(End end, End partner, HoldCounter.Change change) {
        profiles.willChange(end.draft());
        counter.change(end.profile().holds(), end.member, partner.array, partner.offset, partner.kind, change);
    }

    private static boolean hasUnlinkedPairs(End end) {
        return end.exists() && end.profile().holds().formerOf(end.member) != null;
    }

    private static byte[] nameOf(End a, End b) {
        return PairRecord.name(a.array, a.offset, b.array, b.offset);
    }

    private long keyOf(End a, End b) {
        return slice.keys().pair(a.key, b.key);
    }
}
