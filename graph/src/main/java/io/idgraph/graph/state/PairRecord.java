package io.idgraph.graph.state;

import io.idgraph.graph.identifier.HashedEmails;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.identifier.PackedIdentifier;
import io.idgraph.graph.profile.Holds.PairState;
import io.idgraph.graph.profile.Marks;
import io.idgraph.graph.result.HeldPair;
import io.idgraph.graph.result.Hold;
import io.idgraph.graph.result.HoldReason;
import io.idgraph.graph.table.Fingerprint;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the pair table keeps for a pair that is not linked. A pair that was retracted without ever being linked or held
 * has {@link PairState#NONE}: it makes nobody a partner.
 *
 * @param reason null unless the pair is held
 * @param wasLinked whether it has been held ever since a block cut it. It is stored only if true, or if more follows
 * @param nextAge the age that was next when it was written; 0, and not stored, until the tenant's first removal
 */
public record PairRecord(PairState state, @Nullable HoldReason reason, long mark, boolean wasLinked, long nextAge) {
    public static final PairRecord NEVER_SEEN = retracted(PairState.NONE, Marks.NONE);

    private static final PairState[] STATES = PairState.values();
    private static final HoldReason[] REASONS = HoldReason.values();

    public static PairRecord held(HoldReason reason, long mark, boolean wasLinked) {
        return new PairRecord(PairState.HELD, reason, mark, wasLinked, 0);
    }

    public static PairRecord retracted(PairState state, long mark) {
        return new PairRecord(state, null, mark, false, 0);
    }

    /** False if a record with this {@link #nextAge} is about an earlier life of the end, which has been removed. */
    public static boolean isOfEndAged(long nextAge, long age, long ageAtFirstRemoval) {
        return age < (nextAge == 0 ? ageAtFirstRemoval : nextAge);
    }

    public PairRecord withNextAge(long age) {
        return new PairRecord(state, reason, mark, wasLinked, age);
    }

    /** The two ends that a name has. A fingerprint is given as its stand-in. */
    public static List<Identifier> endsOf(byte[] name) {
        ByteReader in = new ByteReader(name);
        return Fingerprint.isAt(name, 0)
                ? List.of(Fingerprint.read(in).standIn(), Fingerprint.read(in).standIn())
                : List.of(Identifier.read(in), Identifier.read(in));
    }

    /** The name of a retracted pair. */
    public static byte[] name(Fingerprint a, Fingerprint b) {
        boolean inOrder = a.compareTo(b) < 0;
        return (inOrder ? b : a)
                .writeTo((inOrder ? a : b).writeTo(new ByteWriter(4 * Long.BYTES + 2)))
                .toBytes();
    }

    /** The pair with this name and value in the pair table, in its canonical spelling, or null if it is retracted. */
    public static @Nullable Hold hold(byte[] name, byte[] value) {
        PairRecord record = of(value);
        if (record.reason == null) {
            return null;
        }
        ByteReader ends = new ByteReader(name);
        HeldPair pair = HeldPair.of(Identifier.read(ends), Identifier.read(ends), record.reason);
        return new Hold(pair, record.mark == Marks.NONE ? null : record.mark, record.wasLinked, record.nextAge);
    }

    /** The name of a held pair, and of any from the first edition: the canonical spellings of its ends, in the stored order. */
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
        return new PairRecord(state, reason, in.zigzag(), in.hasMore() && in.bool(), in.hasMore() ? in.varint() : 0);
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
        if (wasLinked || nextAge != 0) {
            out.bool(wasLinked);
        }
        return (nextAge == 0 ? out : out.varint(nextAge)).toBytes();
    }
}
