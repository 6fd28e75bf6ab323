package io.idgraph.graph.profile;

import io.idgraph.graph.identifier.Kind;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;

/**
 * What the rules remember of one member, as the bits of a long: how many logins, emails and phones it was ever paired
 * with, some flags, and its match. The low bits of each count come first, so that most are stored in one byte.
 */
public final class History {
    /** In place of a history, for a member whose profile has not changed since the upgrade to the fourth edition. */
    public static final long NONE = 0;
    /** Of a new identifier. Every history has this bit. */
    public static final long BLANK = 1 << 20;

    /** It is a name for its profile, and no evidence. Such a member has no other history. */
    public static final long ALIAS = 1 << 6;

    /** It was joined with its match by an introduction, and the two have not been linked directly since. */
    public static final long INTRODUCED = 1 << 7;
    /** A weak identifier that got a second login, email or phone, or any after its erasure. It is never cleared. */
    public static final long CONTESTED = 1 << 8;
    /** It has enough partners of some type to be a hub, so each confirmation of its pairs must be looked at. */
    public static final long CROWDED = 1 << 9;

    /** An unsure link has named this login or email, so its seen time may be ahead. */
    public static final long SEEN_UNSURE = 1 << 19;

    /** Its match may have come first only through a pair that was reverted. */
    public static final long DISTRUSTS_MATCH = 1L << 60;

    /** This login has named an email that somebody else had first. Like the next two, it is never cleared. */
    public static final long LOST_EMAIL = 1L << 61;

    /** An email was held apart from this login as unconfirmed, or this email from a login that had none. */
    public static final long HELD_EMAIL = 1L << 62;

    /** The same for a phone. Before the sixth edition only a login has it. From the seventh, also one that has had a phone. */
    public static final long HELD_PHONE = 1L << 63;

    /** This phone has been in its match's profile. It has the bit that only a login needs for {@link #LOST_EMAIL}. */
    public static final long WAS_WITH_MATCH = LOST_EMAIL;

    private static final long HELD = DISTRUSTS_MATCH | LOST_EMAIL | HELD_EMAIL | HELD_PHONE;
    /** In the stored form those four follow the other flags. */
    private static final int HELD_SHIFT = 40;

    private static final long LOGINS = 3 | 7 << 10;
    private static final long EMAILS = 3 << 2 | 7 << 13;
    private static final long PHONES = 3 << 4 | 7 << 16;
    private static final int COUNT_MAX = 31;
    /** Only in the stored form, where it announces the match. */
    private static final long MATCHED = 1 << 6;

    /** So there {@link #ALIAS} comes last. */
    private static final int ALIAS_SHIFT = 18;

    private static final int MATCH_SHIFT = 21;

    private History() {}

    public static boolean is(long history, long flag) {
        return (history & flag) != 0;
    }

    /** Whether it has more than counts and a match. This and the next also take the union of several histories. */
    public static boolean hasFlags(long history) {
        return (history & ((BLANK - 1) | HELD) & ~(LOGINS | EMAILS | PHONES)) != 0;
    }

    public static boolean hasMetTwoOfAKind(long history) {
        return (history & ((LOGINS & (LOGINS - 1)) | (EMAILS & (EMAILS - 1)) | (PHONES & (PHONES - 1)))) != 0;
    }

    /** For a login, an email or a phone. It counts up to 31. */
    public static int everPaired(long history, Kind kind) {
        return (int) Long.compress(history, bitsOf(kind));
    }

    public static long withPartners(long history, Kind kind, long more) {
        long count = Math.min(COUNT_MAX, everPaired(history, kind) + more);
        return (history & ~bitsOf(kind)) | Long.expand(count, bitsOf(kind));
    }

    /** A count that has reached its most may stand for any number, so it stays. */
    public static long withoutPartner(long history, Kind kind) {
        int count = everPaired(history, kind);
        return count == 0 || count == COUNT_MAX ? history : withPartners(history, kind, -1);
    }

    /** A login's match is the first email that shared its profile, and the reverse. A phone's is a login that named it. */
    public static boolean hasMatch(long history) {
        return matchIn(history) != 0;
    }

    public static boolean isMatchOf(long history, long age) {
        return matchIn(history) == age + 1;
    }

    /** The first match stays, so this leaves one alone. */
    public static long withMatch(long history, long age) {
        return hasMatch(history) ? history : history | (age + 1) << MATCH_SHIFT;
    }

    public static long withNewMatch(long history, long age) {
        return withMatch(history ^ matchIn(history) << MATCH_SHIFT, age);
    }

    public static long withoutMatch(long history, long age) {
        return isMatchOf(history, age) ? history ^ (age + 1) << MATCH_SHIFT : history;
    }

    /** A match is about as old as its member, so the difference is stored. */
    static void write(long history, long age, ByteWriter out) {
        out.varint((history & (BLANK - 1) & ~ALIAS)
                | (history & ALIAS) << ALIAS_SHIFT
                | ((history & HELD) >>> HELD_SHIFT)
                | (hasMatch(history) ? MATCHED : 0));
        if (hasMatch(history)) {
            out.zigzag(matchIn(history) - 1 - age);
        }
    }

    static long read(ByteReader in, long age) {
        long stored = in.varint();
        long history = BLANK
                | (stored & (BLANK - 1) & ~MATCHED)
                | ((stored << HELD_SHIFT) & HELD)
                | ((stored >>> ALIAS_SHIFT) & ALIAS);
        return is(stored, MATCHED) ? withMatch(history, age + in.zigzag()) : history;
    }

    /** See {@link FirstClaim#nameOf}. */
    static long nameOfMatch(long history) {
        return matchIn(history);
    }

    private static long matchIn(long history) {
        return (history & ~HELD) >>> MATCH_SHIFT;
    }

    private static long bitsOf(Kind kind) {
        return kind == Kind.LOGIN ? LOGINS : kind == Kind.EMAIL ? EMAILS : PHONES;
    }
}
