package io.idgraph.graph.state;

import io.idgraph.graph.state.Sweep.Owed;
import io.idgraph.graph.state.Tidying.Chore;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/**
 * What removals have left to be tidied. A removal changes only its own profile, so each held pair of the identifier
 * stays in the pair table, and on its partner's list. Such a pair is <i>dead</i>: nothing shows it or counts it.
 */
public final class Leftovers {
    /** Some 15,000 pairs. Any more are left for a sweep to find. */
    private static final int NAME_BYTES_MAX = 1 << 20;

    private static final int BYTES_PER_PAIR = 200;

    /** Each with the position at which it died, oldest first. */
    private final SequencedMap<Chore, Long> deadPairs = new LinkedHashMap<>();

    private int nameBytes;
    private Sweep sweep = Sweep.NONE;
    private Owed owedByNextSweep = Owed.NOTHING;
    private boolean expiryChanged;
    private boolean mayHaveMissedSome;
    private long lastErasure;
    private long tidiedThrough;
    private long scrubbedThrough;

    Leftovers() {}

    public void addDeadPair(Chore pair, long position) {
        if (nameBytes >= NAME_BYTES_MAX) {
            noteUnlistedDeadPairs(position);
        } else if (deadPairs.putIfAbsent(pair, position) == null) {
            nameBytes += pair.nameBytes().length;
        }
    }

    public void noteUnlistedDeadPairs(long position) {
        owedByNextSweep = owedByNextSweep.and(new Owed(position, true, false));
    }

    /** The pair is no longer held. */
    public void removeDeadPair(Chore pair) {
        if (deadPairs.remove(pair) != null) {
            nameBytes -= pair.nameBytes().length;
        }
    }

    public List<Chore> deadPairs(int most) {
        return deadPairs.keySet().stream().limit(most).toList();
    }

    public void noteErasure(long position) {
        lastErasure = position;
    }

    /** Its position, or 0. */
    public long lastErasure() {
        return lastErasure;
    }

    /** Whether a pair that died at or before this position is still queued, and so still spells its ends. */
    public boolean hasDeadPairsThrough(long position) {
        return !deadPairs.isEmpty() && deadPairs.firstEntry().getValue() <= position;
    }

    /** It has gone to another record, which the sweep may have passed. */
    public void noteDueMemberMoved() {
        mayHaveMissedSome = true;
    }

    public boolean mayHaveMissedSome() {
        return mayHaveMissedSome;
    }

    public Sweep sweep() {
        return sweep;
    }

    /** Whether a new sweep should begin now, whatever the time. */
    public boolean needsNewSweep() {
        return expiryChanged || (sweep.isOver() && !owedByNextSweep.equals(Owed.NOTHING));
    }

    /** Whether a step would do some good even without a sweep. */
    public boolean needsTidying() {
        return !deadPairs.isEmpty() || scrubbedThrough < Math.min(lastErasure, firstOwed() - 1);
    }

    /** Call when a step's chores are done. A step that comes twice, or late, does no harm. Returns whether a sweep begins. */
    public boolean tidied(Sweep reached, long position) {
        boolean begins = reached.number() == sweep.number() + 1;
        if (begins) {
            sweep = sweep.next(reached.startedAt()).owing(owedByNextSweep);
            owedByNextSweep = Owed.NOTHING;
            expiryChanged = false;
            mayHaveMissedSome = false;
        } else if (reached.number() == sweep.number() && reached.stage().compareTo(sweep.stage()) >= 0) {
            sweep = reached;
        }
        // One step behind, since the home keeps a step's write sets, which name its pairs, until the next.
        scrubbedThrough = tidiedThrough;
        tidiedThrough = Math.min(position, firstOwed() - 1);
        return begins;
    }

    long scrubbedThrough(long position) {
        return scrubbedThrough >= lastErasure ? position : scrubbedThrough;
    }

    int deadPairCount() {
        return deadPairs.size();
    }

    void noteUpgrade(long position) {
        owedByNextSweep = owedByNextSweep.and(new Owed(position, false, true));
    }

    void noteExpiryChanged() {
        expiryChanged = true;
    }

    long bytes() {
        return (long) BYTES_PER_PAIR * deadPairs.size() + nameBytes;
    }

    void writeTo(ByteWriter out) {
        out.list(deadPairs.entrySet(), (pair, to) -> pair.getKey().writeTo(to.varint(pair.getValue())));
        sweep.writeTo(out);
        owedByNextSweep.writeTo(out);
        out.bool(expiryChanged)
                .bool(mayHaveMissedSome)
                .varint(lastErasure)
                .varint(tidiedThrough)
                .varint(scrubbedThrough);
    }

    void restore(ByteReader in) {
        for (int left = in.count(); left > 0; left--) {
            long position = in.varint();
            addDeadPair(Chore.read(in), position);
        }
        sweep = Sweep.read(in);
        owedByNextSweep = Owed.read(in);
        expiryChanged = in.bool();
        mayHaveMissedSome = in.bool();
        lastErasure = in.varint();
        tidiedThrough = in.varint();
        scrubbedThrough = in.varint();
    }

    private long firstOwed() {
        long bySweeps = sweep.owed().and(owedByNextSweep).from();
        return deadPairs.isEmpty()
                ? bySweeps
                : Math.min(bySweeps, deadPairs.firstEntry().getValue());
    }
}
