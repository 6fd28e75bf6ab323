package io.idgraph.graph.rules;

import io.idgraph.graph.profile.Holds.Standing;
import io.idgraph.graph.slice.Slice;

/**
 * The pairs that are held or retracted. Linked pairs are not here but in their profile. Each write also updates what
 * the two ends know of each other, and the tenant's count of held pairs. The stronger end always comes first.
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
        EarlyRetractions early = home.earlyRetractions;
        boolean mayExist =
                (hasUnlinkedPairs(a) && hasUnlinkedPairs(b)) || (!early.isEmpty() && early.mayContain(keyOf(a, b)));
        home.pairsUsed += mayExist ? 1 : 0;
        byte[] value = mayExist ? slice.pair(keyOf(a, b), PairRecord.name(a, b)) : null;
        return value == null ? PairRecord.NEVER_SEEN : PairRecord.of(value);
    }

    /** {@code before} is {@link Standing#NONE} for a pair that was linked until now. */
    void write(End a, End b, Standing before, PairRecord record) {
        slice.putPair(keyOf(a, b), PairRecord.name(a, b), record.toBytes());
        work.addRecordWritten();
        home.pairsUsed++;
        if (record.standing() == Standing.NONE) {
            home.earlyRetractions.add(keyOf(a, b));
        }
        changeStanding(a, b, before, record.standing());
    }

    /** Removes the record of a pair that is being linked. */
    void remove(End a, End b, PairRecord record) {
        if (record.isStored()) {
            slice.deletePair(keyOf(a, b), PairRecord.name(a, b));
            changeStanding(a, b, record.standing(), Standing.NONE);
        }
    }

    private void changeStanding(End a, End b, Standing from, Standing to) {
        if (from != to) {
            home.counters.heldPairs += (to == Standing.HELD ? 1 : 0) - (from == Standing.HELD ? 1 : 0);
            tell(a, b, from, to);
            tell(b, a, from, to);
        }
    }

    private void tell(End end, End partner, Standing from, Standing to) {
        profiles.willChange(end.draft());
        end.profile().holds().change(end.member, partner.array, partner.offset, from, to);
    }

    private static boolean hasUnlinkedPairs(End end) {
        return end.exists() && end.profile().holds().of(end.member) != null;
    }

    private long keyOf(End a, End b) {
        return slice.keys().pair(a.key, b.key);
    }
}
