package io.idgraph.graph.state;

import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.profile.Holds.PairState;
import io.idgraph.graph.profile.Marks;
import io.idgraph.graph.result.HeldPair;
import io.idgraph.graph.result.HoldReason;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * What the pair table keeps for a pair that is not linked. A pair that was retracted without ever being linked or held
 * has {@link PairState#NONE}: it makes nobody a partner.
 *
 * @param reason null unless the pair is held
 */
public record PairRecord(PairState state, @Nullable HoldReason reason, long mark) {
    public static final PairRecord NEVER_SEEN = new PairRecord(PairState.NONE, null, Marks.NONE);

    private static final PairState[] STATES = PairState.values();
    private static final HoldReason[] REASONS = HoldReason.values();

    public static PairRecord held(HoldReason reason, long mark) {
        return new PairRecord(PairState.HELD, reason, mark);
    }

    /** The pair with this name and value in the pair table, or null if it is retracted. */
    public static @Nullable HeldPair heldPair(byte[] name, byte[] value) {
        HoldReason reason = of(value).reason;
        ByteReader ends = new ByteReader(name);
        return reason == null ? null : new HeldPair(Identifier.read(ends), Identifier.read(ends), reason);
    }

    /** A pair's name in the pair table. */
    public static byte[] name(Identifier stronger, Identifier weaker) {
        return name(stronger.packed(), 0, stronger.packed().length, weaker.packed(), 0, weaker.packed().length);
    }

    public static PairRecord of(byte[] value) {
        ByteReader in = new ByteReader(value);
        PairState state = in.constant(STATES);
        return new PairRecord(state, state == PairState.HELD ? in.constant(REASONS) : null, in.zigzag());
    }

    public boolean isStored() {
        return state != PairState.NONE || mark != Marks.NONE;
    }

    public byte[] toBytes() {
        ByteWriter out = new ByteWriter(12).constant(state);
        if (reason != null) {
            out.constant(reason);
        }
        return out.zigzag(mark).toBytes();
    }

    public static byte[] name(byte[] a, int offsetA, int lengthA, byte[] b, int offsetB, int lengthB) {
        return new ByteWriter(lengthA + lengthB)
                .raw(a, offsetA, lengthA)
                .raw(b, offsetB, lengthB)
                .array();
    }
}
