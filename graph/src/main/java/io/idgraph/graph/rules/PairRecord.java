package io.idgraph.graph.rules;

import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.profile.Holds.Standing;
import io.idgraph.graph.profile.Marks;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * What the pair table keeps for a pair that is not linked. A pair that was retracted without ever being linked or held
 * has {@link Standing#NONE}: it makes nobody a partner.
 *
 * @param reason null unless the pair is held
 */
public record PairRecord(Standing standing, @Nullable HoldReason reason, long mark) {
    static final PairRecord NEVER_SEEN = new PairRecord(Standing.NONE, null, Marks.NONE);

    private static final Standing[] STANDINGS = Standing.values();
    private static final HoldReason[] REASONS = HoldReason.values();

    static PairRecord held(HoldReason reason, long mark) {
        return new PairRecord(Standing.HELD, reason, mark);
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

    static byte[] name(End stronger, End weaker) {
        return name(stronger.array, stronger.offset, stronger.length, weaker.array, weaker.offset, weaker.length);
    }

    static PairRecord of(byte[] value) {
        ByteReader in = new ByteReader(value);
        Standing standing = in.constant(STANDINGS);
        return new PairRecord(standing, standing == Standing.HELD ? in.constant(REASONS) : null, in.zigzag());
    }

    boolean isStored() {
        return standing != Standing.NONE || mark != Marks.NONE;
    }

    byte[] toBytes() {
        ByteWriter out = new ByteWriter(12).constant(standing);
        if (reason != null) {
            out.constant(reason);
        }
        return out.zigzag(mark).toBytes();
    }

    private static byte[] name(byte[] a, int offsetA, int lengthA, byte[] b, int offsetB, int lengthB) {
        return new ByteWriter(lengthA + lengthB)
                .raw(a, offsetA, lengthA)
                .raw(b, offsetB, lengthB)
                .array();
    }
}
