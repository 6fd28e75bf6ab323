package io.idgraph.graph.state;

import io.idgraph.graph.identifier.HashedEmails;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.identifier.PackedIdentifier;
import io.idgraph.graph.profile.Holds.PairState;
import io.idgraph.graph.profile.Marks;
import io.idgraph.graph.result.HeldPair;
import io.idgraph.graph.result.Hold;
import io.idgraph.graph.result.HoldReason;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * What the pair table keeps for a pair that is not linked. A pair that was retracted without ever being linked or held
 * has {@link PairState#NONE}: it makes nobody a partner.
 *
 * @param reason null unless the pair is held
 * @param wasLinked whether it has been held ever since a block cut it. It is stored last, and only if true
 */
public record PairRecord(PairState state, @Nullable HoldReason reason, long mark, boolean wasLinked) {
    public static final PairRecord NEVER_SEEN = retracted(PairState.NONE, Marks.NONE);

    private static final PairState[] STATES = PairState.values();
    private static final HoldReason[] REASONS = HoldReason.values();

    public static PairRecord held(HoldReason reason, long mark, boolean wasLinked) {
        return new PairRecord(PairState.HELD, reason, mark, wasLinked);
    }

    public static PairRecord retracted(PairState state, long mark) {
        return new PairRecord(state, null, mark, false);
    }

    /** The pair with this name and value in the pair table, in its canonical spelling, or null if it is retracted. */
    public static @Nullable Hold hold(byte[] name, byte[] value) {
        PairRecord record = of(value);
        if (record.reason == null) {
            return null;
        }
        ByteReader ends = new ByteReader(name);
        HeldPair pair = HeldPair.of(Identifier.read(ends), Identifier.read(ends), record.reason);
        return new Hold(pair, record.mark == Marks.NONE ? null : record.mark, record.wasLinked);
    }

    /** A pair's name in the pair table: the canonical spellings of its ends, in the stored order. */
    public static byte[] name(byte[] a, int offsetA, byte[] b, int offsetB) {
        byte[] hash = HashedEmails.canonical(a, offsetA);
        if (hash != null) {
            return name(b, offsetB, hash, 0);
        }
        if (HashedEmails.isAddress(b, offsetB) || PackedIdentifier.compare(a, offsetA, b, offsetB) > 0) {
            return name(b, offsetB, a, offsetA);
        }
        int lengthA = PackedIdentifier.length(a, offsetA);
        int lengthB = PackedIdentifier.length(b, offsetB);
        return new ByteWriter(lengthA + lengthB)
                .raw(a, offsetA, lengthA)
                .raw(b, offsetB, lengthB)
                .array();
    }

    public static PairRecord of(byte[] value) {
        ByteReader in = new ByteReader(value);
        PairState state = in.constant(STATES);
        HoldReason reason = state == PairState.HELD ? in.constant(REASONS) : null;
        return new PairRecord(state, reason, in.zigzag(), in.hasMore() && in.bool());
    }

    public boolean isStored() {
        return state != PairState.NONE || mark != Marks.NONE;
    }

    public byte[] toBytes() {
        ByteWriter out = new ByteWriter(13).constant(state);
        if (reason != null) {
            out.constant(reason);
        }
        out.zigzag(mark);
        return (wasLinked ? out.bool(true) : out).toBytes();
    }
}
