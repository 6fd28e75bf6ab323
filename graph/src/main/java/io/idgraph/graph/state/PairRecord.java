package io.idgraph.graph.state;

import io.idgraph.graph.identifier.HashedEmails;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.identifier.PackedIdentifier;
import io.idgraph.graph.profile.Holds.PairState;
import io.idgraph.graph.profile.Marks;
import io.idgraph.graph.result.EmailTrust;
import io.idgraph.graph.result.HeldPair;
import io.idgraph.graph.result.Hold;
import io.idgraph.graph.result.HoldReason;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * What the pair table keeps for a retracted pair, or for one that the first three editions held.
 * A pair that was retracted without ever being linked or held
 * has {@link PairState#NONE}: it makes nobody a partner.
 *
 * @param reason null unless the pair is held
 * @param wasLinked whether it has been held ever since a block cut it
 * @param trust a retracted pair keeps only a doubt, which its ends have counted
 * @param retractedAt the time of its last retraction, or {@link Marks#NONE}. Where that is not known, the mark. While the
 *     pair is held and unconfirmed, the mark that it had when it was retracted, so that no older link confirms it
 * @param retractionIsAssumed whether an earlier edition held it, so that it may never have been retracted
 * @param block the position at which the block began that cut or holds it, or 0
 * @param partedAPerson whether that cut parted something personal from a login or an email, so that its ends have counted it
 * @param reserves whether only a block has kept it from linking, so that its ends are reserved for each other
 */
public record PairRecord(
        PairState state,
        @Nullable HoldReason reason,
        long mark,
        boolean wasLinked,
        EmailTrust trust,
        long retractedAt,
        boolean retractionIsAssumed,
        long block,
        boolean partedAPerson,
        boolean reserves) {
    public static final PairRecord NEVER_SEEN = retracted(PairState.NONE, Marks.NONE, false);

    private static final PairState[] STATES = PairState.values();
    private static final HoldReason[] REASONS = HoldReason.values();
    private static final EmailTrust[] TRUSTS = EmailTrust.values();

    // A byte that follows the mark unless it is 0.
    private static final int WAS_LINKED = 1;
    private static final int HAS_RETRACTION = 2;
    private static final int HAS_BLOCK = 4;
    private static final int RETRACTION_IS_ASSUMED = 8;
    private static final int PARTED_A_PERSON = 16;
    private static final int RESERVES = 32;
    private static final int TRUST_SHIFT = 6;

    /** As the first two editions hold a pair. */
    public static PairRecord held(HoldReason reason, long mark, boolean wasLinked) {
        return new PairRecord(PairState.HELD, reason, mark, wasLinked, EmailTrust.UNKNOWN, mark, true, 0, false, false);
    }

    public static PairRecord cut(long mark, long block, boolean partedAPerson) {
        return new PairRecord(
                PairState.HELD,
                HoldReason.BLOCKED,
                mark,
                true,
                EmailTrust.PLAIN,
                Marks.NONE,
                false,
                block,
                partedAPerson,
                false);
    }

    public static PairRecord retracted(PairState state, long mark, boolean doubted) {
        return new PairRecord(
                state,
                null,
                mark,
                false,
                doubted ? EmailTrust.DOUBTED : EmailTrust.UNKNOWN,
                mark,
                false,
                0,
                false,
                false);
    }

    /** This pair after a try that held it. */
    public PairRecord heldAgain(
            HoldReason newReason, long newMark, EmailTrust newTrust, long newBlock, boolean nowReserves) {
        long retraction = isHeld() || newTrust == EmailTrust.CONFIRMED ? retractedAt : mark;
        return new PairRecord(
                PairState.HELD,
                newReason,
                newMark,
                wasLinked,
                newTrust,
                retraction,
                retractionIsAssumed,
                newBlock,
                partedAPerson,
                nowReserves);
    }

    /** This pair, retracted, with a mark of at least this time. */
    public PairRecord afterRetraction(long ts) {
        return retracted(state == PairState.NONE ? state : PairState.FORMER, Math.max(mark, ts), isDoubted());
    }

    /** This retracted pair with the retraction's own time, which a mark from a fast clock may be far ahead of. */
    public PairRecord withRetractionAt(long ts) {
        return new PairRecord(state, null, mark, false, trust, ts, false, 0, false, false);
    }

    /** This retracted pair with a higher mark. The retraction keeps its time, so that a release need not wait. */
    public PairRecord afterUnsureLink(long ts) {
        return new PairRecord(state, null, ts, false, trust, retractedAt, false, 0, false, false);
    }

    /** The lowest time of a release that is no older than a retraction. One that is assumed came before the upgrade. */
    public long releasableFrom(long upgradedAt) {
        return retractionIsAssumed ? Math.min(retractedAt, upgradedAt) : retractedAt;
    }

    /** No link at or below this time counts. A cut pair's may be the very link that its block has undone. */
    public long linksCountAbove() {
        return isHeld() && !wasLinked ? retractedAt : mark;
    }

    public boolean isHeld() {
        return state == PairState.HELD;
    }

    public boolean isDoubted() {
        return trust == EmailTrust.DOUBTED;
    }

    /** The pair with this name and value in the pair table, in its canonical spelling, or null if it is retracted. */
    static @Nullable Hold hold(byte[] name, byte[] value) {
        PairRecord record = of(value);
        if (record.reason == null) {
            return null;
        }
        ByteReader ends = new ByteReader(name);
        HeldPair pair = HeldPair.of(Identifier.read(ends), Identifier.read(ends), record.reason);
        return new Hold(
                pair, record.mark == Marks.NONE ? null : record.mark, record.wasLinked, record.trust, record.block);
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
        long mark = in.zigzag();
        int flags = in.hasMore() ? in.u8() : 0;
        EmailTrust trust = TRUSTS[flags >> TRUST_SHIFT];
        long unstored = keepsRetraction(state, trust) ? Marks.NONE : mark;
        long retractedAt = (flags & HAS_RETRACTION) != 0 ? in.zigzag() : unstored;
        long block = (flags & HAS_BLOCK) != 0 ? in.varint() : 0;
        boolean isAssumed =
                state == PairState.HELD && (trust == EmailTrust.UNKNOWN || (flags & RETRACTION_IS_ASSUMED) != 0);
        return new PairRecord(
                state,
                reason,
                mark,
                (flags & WAS_LINKED) != 0,
                trust,
                retractedAt,
                isAssumed,
                block,
                (flags & PARTED_A_PERSON) != 0,
                (flags & RESERVES) != 0);
    }

    public boolean isStored() {
        return state != PairState.NONE || mark != Marks.NONE;
    }

    public byte[] toBytes() {
        ByteWriter out = new ByteWriter(24).constant(state);
        if (reason != null) {
            out.constant(reason);
        }
        out.zigzag(mark);
        boolean hasRetraction = retractedAt != (keepsRetraction(state, trust) ? Marks.NONE : mark);
        int flags = trust.ordinal() << TRUST_SHIFT
                | (wasLinked ? WAS_LINKED : 0)
                | (partedAPerson ? PARTED_A_PERSON : 0)
                | (reserves ? RESERVES : 0)
                | (hasRetraction ? HAS_RETRACTION : 0)
                | (hasRetraction && retractionIsAssumed ? RETRACTION_IS_ASSUMED : 0)
                | (block != 0 ? HAS_BLOCK : 0);
        if (flags != 0) {
            out.u8(flags);
        }
        if (hasRetraction) {
            out.zigzag(retractedAt);
        }
        return (block != 0 ? out.varint(block) : out).toBytes();
    }

    private static boolean keepsRetraction(PairState state, EmailTrust trust) {
        return state == PairState.HELD && trust != EmailTrust.UNKNOWN;
    }
}
