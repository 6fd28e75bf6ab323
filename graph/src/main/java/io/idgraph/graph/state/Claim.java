package io.idgraph.graph.state;

import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.policy.Limits;
import io.idgraph.graph.profile.FirstClaim;
import io.idgraph.graph.profile.LinkFlags;
import io.idgraph.graph.profile.Marks;
import io.idgraph.graph.profile.Partners;
import io.idgraph.graph.result.EmailTrust;
import io.idgraph.graph.result.HeldPair;
import io.idgraph.graph.result.Hold;
import io.idgraph.graph.result.HoldReason;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A standing pair, which is one that is linked or held. A linked one is an edge of its profile. A held one is stored in
 * the pair table: {@link #FORM}, the reason, the mark, the flags, and the other numbers up to the last that is not 0.
 *
 * @param reason null unless it is held
 * @param flags {@link LinkFlags}, and those here. A held pair is provisional only while it is intact
 * @param block the position at which the block began that cut or holds it, or 0
 * @param cutAt the position at which it was cut, or 0 if it is not cut or an earlier edition cut it
 * @param pageOfOlder where its older end has filed it, or {@link Partners#NOT_FILED}
 * @param partedAt the position at which a part or a hold ended its link, or 0. The fourth edition did not keep it
 * @param markRise how far its mark has risen while it was held under the fifth edition
 * @param claimant whose place it keeps among the claimants of its ends, or {@link FirstClaim#NOBODY}
 * @param heldAt the position at which it was held, if an erasure of one of its ends had left held pairs behind; else 0
 */
public record Claim(
        @Nullable HoldReason reason,
        long mark,
        int flags,
        long block,
        long cutAt,
        long pageOfOlder,
        long pageOfYounger,
        long partedAt,
        long markRise,
        long claimant,
        long heldAt) {
    /** A block has cut it, and it has not linked since. */
    public static final int CUT = 16;
    /** It is stored as a {@link PairRecord}, so its ends have counted less of it. */
    public static final int FORMER_FORM = 32;
    /** With that form: its ends have counted its cut. */
    public static final int PARTED_A_PERSON = 64;
    /** It has been held as blocked, and has not linked since. A pair that is {@link #CUT} need not have this too. */
    public static final int DEFERRED = 128;

    /** Its claimant, if it has one, had its ends until it was held. From here on the flags are stored as a number. */
    public static final int KEPT = 256;
    /**
     * It was held or confirmed under the seventh edition, so it has taken its place in line, and no later day has confirmed it.
     * Only a pair for which that matters has the flag.
     */
    public static final int RECENT = 512;

    /** A {@link PairRecord} starts with a lower byte. */
    private static final int FORM = 3;
    /** Starts an entry that has the {@link PairRecord} from before a pair came to stand again. */
    private static final int PAST = 4;

    private static final HoldReason[] REASONS = HoldReason.values();

    /** One that is linked, or has yet to be tried. */
    public static Claim of(long mark, int flags) {
        return new Claim(null, mark, flags, 0, 0, Partners.NOT_FILED, Partners.NOT_FILED, 0, 0, FirstClaim.NOBODY, 0);
    }

    /** The pair with this value in the pair table, or null if that is not a held pair's. */
    public static @Nullable Claim read(byte[] value, boolean hasEmail) {
        ByteReader in = new ByteReader(value);
        if (in.skipIf(FORM)) {
            Claim claim = new Claim(
                    in.constant(REASONS),
                    in.zigzag(),
                    in.u8(),
                    next(in),
                    next(in),
                    next(in),
                    next(in),
                    next(in),
                    next(in),
                    next(in),
                    0);
            return in.hasMore()
                    ? claim.with(in.smallVarint() << Byte.SIZE, true).withHeldAt(next(in))
                    : claim;
        }
        PairRecord former = isPastEntry(value) ? PairRecord.NEVER_SEEN : PairRecord.of(value);
        return former.isHeld() ? from(former, hasEmail) : null;
    }

    /** The pair with this name and value in the pair table, in its canonical spelling, or null unless it is held. */
    public static @Nullable Hold hold(byte[] name, byte[] value) {
        if (value[0] < FORM) {
            return PairRecord.hold(name, value);
        }
        Claim claim = read(value, false);
        if (claim == null) {
            return null;
        }
        ByteReader ends = new ByteReader(name);
        HeldPair pair = HeldPair.of(Identifier.read(ends), Identifier.read(ends), Objects.requireNonNull(claim.reason));
        return new Hold(pair, claim.mark == Marks.NONE ? null : claim.mark, claim.is(CUT), claim.trust(), claim.block);
    }

    /** The pair with this value in the pair table, or null unless it is retracted now. */
    public static @Nullable PairRecord retractionIn(byte[] value) {
        PairRecord record = value[0] < FORM ? PairRecord.of(value) : null;
        return record == null || record.isHeld() ? null : record;
    }

    public static boolean isPastEntry(byte[] value) {
        return value[0] == PAST;
    }

    public static byte[] pastEntryOf(PairRecord past) {
        return new ByteWriter().u8(PAST).raw(past.toBytes()).toBytes();
    }

    public static PairRecord pastIn(byte[] entry) {
        return PairRecord.of(Arrays.copyOfRange(entry, 1, entry.length));
    }

    public byte[] toBytes() {
        ByteWriter out = new ByteWriter(24)
                .u8(FORM)
                .constant(Objects.requireNonNull(reason))
                .zigzag(mark)
                .u8(flags & 0xFF);
        int end = out.size();
        for (long number : new long[] {
            block, cutAt, pageOfOlder, pageOfYounger, partedAt, markRise, claimant, flags >> Byte.SIZE, heldAt
        }) {
            out.varint(number);
            end = number == 0 ? end : out.size();
        }
        return Arrays.copyOf(out.array(), end);
    }

    public boolean isHeld() {
        return reason != null;
    }

    public boolean is(int flag) {
        return (flags & flag) != 0;
    }

    public Claim with(int flag, boolean set) {
        return with(mark, set ? flags | flag : flags & ~flag);
    }

    /** The mark only rises. */
    public Claim with(long ts, int newFlags) {
        return new Claim(
                reason,
                Math.max(mark, ts),
                newFlags,
                block,
                cutAt,
                pageOfOlder,
                pageOfYounger,
                partedAt,
                markRise,
                claimant,
                heldAt);
    }

    public Claim heldAs(HoldReason newReason, long newBlock) {
        int newFlags = newReason == HoldReason.BLOCKED ? flags | DEFERRED : flags;
        return new Claim(
                newReason,
                mark,
                newFlags,
                newBlock,
                cutAt,
                pageOfOlder,
                pageOfYounger,
                partedAt,
                markRise,
                claimant,
                heldAt);
    }

    public Claim cutBy(long position) {
        return new Claim(
                HoldReason.BLOCKED,
                mark,
                flags | CUT,
                position,
                position,
                pageOfOlder,
                pageOfYounger,
                partedAt,
                markRise,
                claimant,
                heldAt);
    }

    public Claim partedBy(long position) {
        return new Claim(
                HoldReason.SHARED,
                mark,
                flags & ~LinkFlags.PROVISIONAL,
                0,
                0,
                pageOfOlder,
                pageOfYounger,
                position,
                markRise,
                claimant,
                heldAt);
    }

    /** This cut pair as if it had come during its block, so that an unblock has it judged. */
    public Claim uncut() {
        int newFlags = (flags | DEFERRED) & ~(CUT | LinkFlags.PROVISIONAL);
        return new Claim(
                reason, mark, newFlags, block, 0, pageOfOlder, pageOfYounger, cutAt, markRise, claimant, heldAt);
    }

    /** For a held pair, the position that ended its link, or 0 if it has always been held. */
    public long linkedUntil() {
        return Math.max(cutAt, partedAt);
    }

    /** Its place among rival claims, which a repeat does not change. */
    public long markWhenHeld() {
        return mark - markRise;
    }

    public Claim withMarkWhenHeld(long first) {
        return new Claim(
                reason,
                mark,
                flags,
                block,
                cutAt,
                pageOfOlder,
                pageOfYounger,
                partedAt,
                mark - first,
                claimant,
                heldAt);
    }

    /** Before the sixth edition a held pair that came on two days counted as confirmed, with the flag that a sender gives. */
    public Claim withoutGuessedConfirmation(Limits limits) {
        boolean mayBeGuessed = isHeld()
                && is(LinkFlags.CONFIRMED)
                && !is(CUT | RECENT)
                && limits.mayHaveConfirmedByDays(markWhenHeld())
                && (is(LinkFlags.DOUBTED) || Marks.isLaterDay(mark, markWhenHeld()));
        return mayBeGuessed ? with(LinkFlags.CONFIRMED, false) : this;
    }

    /** See {@link #KEPT}. */
    public Claim keptFor(long person) {
        return claimedBy(person).with(KEPT, person != FirstClaim.NOBODY);
    }

    public Claim claimedBy(long person) {
        return new Claim(
                reason, mark, flags, block, cutAt, pageOfOlder, pageOfYounger, partedAt, markRise, person, heldAt);
    }

    public Claim withHeldAt(long position) {
        return new Claim(
                reason, mark, flags, block, cutAt, pageOfOlder, pageOfYounger, partedAt, markRise, claimant, position);
    }

    public Claim filedIn(long ofOlder, long ofYounger) {
        return new Claim(reason, mark, flags, block, cutAt, ofOlder, ofYounger, partedAt, markRise, claimant, heldAt);
    }

    private EmailTrust trust() {
        return is(LinkFlags.CONFIRMED)
                ? EmailTrust.CONFIRMED
                : is(LinkFlags.DOUBTED) ? EmailTrust.DOUBTED : EmailTrust.PLAIN;
    }

    /** A pair from before doubts were kept may be a gift's, if it has an email. */
    private static Claim from(PairRecord former, boolean hasEmail) {
        boolean confirmed = former.trust() == EmailTrust.CONFIRMED;
        boolean doubted = former.isDoubted()
                || former.reason() == HoldReason.UNCONFIRMED
                || (former.trust() == EmailTrust.UNKNOWN && hasEmail && !former.wasLinked());
        int flags = FORMER_FORM
                | (confirmed ? LinkFlags.CONFIRMED : doubted ? LinkFlags.DOUBTED : 0)
                | (former.wasLinked() ? CUT : 0)
                | (former.reason() == HoldReason.BLOCKED ? DEFERRED : 0)
                | (former.partedAPerson() ? PARTED_A_PERSON : 0);
        return new Claim(
                former.reason(),
                former.mark(),
                flags,
                former.block(),
                0,
                Partners.NOT_FILED,
                Partners.NOT_FILED,
                0,
                0,
                FirstClaim.NOBODY,
                0);
    }

    private static long next(ByteReader in) {
        return in.hasMore() ? in.varint() : 0;
    }
}
