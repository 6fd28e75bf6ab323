package io.idgraph.graph.rules;

import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.policy.Edition;
import io.idgraph.graph.profile.Holds.PairState;
import io.idgraph.graph.profile.Marks;
import io.idgraph.graph.slice.Slice;
import io.idgraph.graph.slice.Table;
import io.idgraph.graph.state.EarlyRetractions;
import io.idgraph.graph.state.Home;
import io.idgraph.graph.state.PairRecord;
import io.idgraph.graph.state.Tidying.Chore;
import io.idgraph.graph.table.Fingerprint;
import java.util.List;

/**
 * The pairs that are held or retracted. Linked pairs are not here but in their profile. Each write also updates what
 * the two ends know of each other, and the tenant's count of held pairs.
 */
final class PairStore {
    private final Home home;
    private final Slice slice;
    private final ProfileStore profiles;
    private final Work work;
    private final HubWatch hubs;

    PairStore(Home home, Slice slice, ProfileStore profiles, Work work) {
        this.home = home;
        this.slice = slice;
        this.profiles = profiles;
        this.work = work;
        hubs = new HubWatch(home);
    }

    /** The record of a pair that is not linked. One that is out of date is put right first, which may change drafts. */
    PairRecord read(End a, End b) {
        EarlyRetractions early = home.earlyRetractions();
        boolean mayExist = (hasUnlinkedPairs(a) && hasUnlinkedPairs(b))
                || home.removals().hasAny()
                || (!early.isEmpty() && early.mayContain(keyOf(a, b)));
        if (!mayExist || !slice.contains(Table.PAIRS, keyOf(a, b))) {
            return PairRecord.NEVER_SEEN;
        }
        home.pairsUsed++;
        if (a.isStandIn() || b.isStandIn()) {
            spellAsStored(a, b);
        }
        byte[] name = spelt(a, b);
        byte[] value = slice.pair(keyOf(a, b), name);
        if (value == null) {
            name = hashed(a, b);
            value = slice.pair(keyOf(a, b), name);
        }
        return value == null ? PairRecord.NEVER_SEEN : upToDate(a, b, name, PairRecord.of(value));
    }

    /** {@code before} is what {@link #read} gave, or {@link PairRecord#NEVER_SEEN} for a pair that was linked. */
    void write(End a, End b, PairRecord before, PairRecord record) {
        if (isForgotten(a, b, record)) {
            remove(a, b, before);
            return;
        }
        if (before.isStored() && isSpelt(before) != isSpelt(record)) {
            slice.deletePair(keyOf(a, b), nameOf(a, b, before));
        }
        boolean needsAge = home.removals().hasAny() && record.state() != PairState.NONE;
        PairRecord stored = needsAge ? record.withNextAge(home.counters().births) : record;
        slice.putPair(keyOf(a, b), nameOf(a, b, record), stored.toBytes());
        work.addRecordWritten();
        home.pairsUsed++;
        if (record.state() == PairState.NONE) {
            home.earlyRetractions().add(keyOf(a, b));
        }
        changeState(a, b, before.state(), record.state(), record.mark());
    }

    /** Removes the record of a pair that is being linked. */
    void remove(End a, End b, PairRecord record) {
        if (record.isStored()) {
            slice.deletePair(keyOf(a, b), nameOf(a, b, record));
            changeState(a, b, record.state(), PairState.NONE, Marks.NONE);
        }
    }

    /** Does what a horizon, the removal of an end or the upgrade has left undone. */
    private PairRecord upToDate(End a, End b, byte[] name, PairRecord record) {
        boolean lostAnEnd = record.state() != PairState.NONE && !(isOf(record, a) && isOf(record, b));
        boolean isOver = lostAnEnd || isForgotten(a, b, record);
        if (!isOver && isSpelt(record) != Fingerprint.isAt(name, 0)) {
            return record;
        }
        slice.deletePair(keyOf(a, b), name);
        if (!isOver) {
            slice.putPair(keyOf(a, b), hashed(a, b), record.toBytes());
            return record;
        }
        if (record.state() == PairState.HELD) {
            home.counters().heldPairs--;
            home.leftovers().removeDeadPair(new Chore(Table.PAIRS, keyOf(a, b), name));
        }
        release(a, b, record);
        release(b, a, record);
        PairRecord retracted = PairRecord.retracted(PairState.NONE, record.mark());
        if (!retracted.isStored() || isForgotten(a, b, retracted)) {
            return PairRecord.NEVER_SEEN;
        }
        write(a, b, PairRecord.NEVER_SEEN, retracted);
        return retracted;
    }

    private void release(End end, End partner, PairRecord record) {
        if (record.state() != PairState.NONE && isOf(record, end)) {
            tell(end, partner, Marks.NONE, record.state(), PairState.NONE);
            hubs.recount(end.profile(), end.member);
        }
    }

    private boolean isOf(PairRecord record, End end) {
        return end.exists()
                && PairRecord.isOfEndAged(
                        record.nextAge(),
                        end.profile().age(end.member),
                        home.removals().firstAge());
    }

    private boolean isForgotten(End a, End b, PairRecord record) {
        return home.horizons().areAbove(record.mark(), a.array, a.offset)
                || home.horizons().areAbove(record.mark(), b.array, b.offset);
    }

    /** A log that is replayed may have a stand-in for an end whose pair has yet to be tidied. */
    private void spellAsStored(End a, End b) {
        slice.forEachEntry(Table.PAIRS, keyOf(a, b), (name, _) -> {
            for (Identifier stored : Fingerprint.isAt(name, 0) ? List.<Identifier>of() : PairRecord.endsOf(name)) {
                for (End end : List.of(a, b)) {
                    if (end.isStandIn() && end.fingerprint(slice.keys()).equals(Fingerprint.of(slice.keys(), stored))) {
                        end.spellAs(stored);
                    }
                }
            }
        });
    }

    private void changeState(End a, End b, PairState from, PairState to, long mark) {
        if (from != to) {
            home.counters().heldPairs += (to == PairState.HELD ? 1 : 0) - (from == PairState.HELD ? 1 : 0);
            long counted = home.edition() == Edition.CURRENT ? mark : Marks.NONE;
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

    /** Only a held pair is ever shown, so a retracted one, which may outlive an erased end, has no use for text. */
    private boolean isSpelt(PairRecord record) {
        return record.state() == PairState.HELD || home.edition() == Edition.FIRST;
    }

    private byte[] nameOf(End a, End b, PairRecord record) {
        return isSpelt(record) ? spelt(a, b) : hashed(a, b);
    }

    private byte[] hashed(End a, End b) {
        return PairRecord.name(a.fingerprint(slice.keys()), b.fingerprint(slice.keys()));
    }

    private static byte[] spelt(End a, End b) {
        return PairRecord.name(a.array, a.offset, b.array, b.offset);
    }

    private long keyOf(End a, End b) {
        return slice.keys().pair(a.key, b.key);
    }
}
