package io.idgraph.graph.profile;

import io.idgraph.graph.table.RecordView;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.concurrent.TimeUnit;

/**
 * The whole effect of a repeated link, in a form that can be sent to a profile's replicas: a time, and the members
 * whose seen times rise to it, as do the marks of the pairs among them. The link may confirm those too.
 */
public final class Marks {
    /** The mark of a pair that no link or unlink has named. Every time is above it. */
    public static final long NONE = Long.MIN_VALUE;

    /** In 1973. Today's time in seconds is far below it. */
    public static final long FIRST_DATE = 100_000_000_000L;

    private static final long DAY = TimeUnit.DAYS.toMillis(1);
    /** Added to the number of members if the link came as confirmed. */
    private static final int VOUCHED = 0x80;
    /** Added to it if a later day confirms nothing. Only from the sixth edition. */
    private static final int DAYS_ARE_NO_PROOF = 0x40;

    private Marks() {}

    /** False for the time 0 of an event that had none, and for a time in seconds. They give an order, but no day. */
    public static boolean isDate(long mark) {
        return mark >= FIRST_DATE;
    }

    /** By UTC days. */
    public static boolean isLaterDay(long ts, long mark) {
        return ts > mark && isDate(mark) && mark < startOfDay(ts);
    }

    /** Equal for two times that {@link #isDate} and {@link #isLaterDay} cannot tell apart, as those of a next link. */
    public static long dayOf(long ts) {
        return 2 * Math.floorDiv(ts, DAY) + (isDate(ts) ? 1 : 0);
    }

    static long startOfDay(long ts) {
        return ts - Math.floorMod(ts, DAY);
    }

    public static void write(long ts, int[] members, int count, boolean vouched, ByteWriter out) {
        writeMembers(members, count, vouched, out.zigzag(ts));
    }

    /** All of {@link #write} but the time. */
    public static void writeMembers(int[] members, int count, boolean vouched, ByteWriter out) {
        out.u8(count + (vouched ? VOUCHED : 0));
        for (int i = 0; i < count; i++) {
            out.smallVarint(members[i]);
        }
    }

    /** Copies what {@link #writeMembers} wrote, without the members whose places in it have a bit in {@code leftOut}. */
    public static void copyMembers(ByteReader in, int leftOut, ByteWriter out) {
        int head = in.u8();
        out.u8(head - Integer.bitCount(leftOut));
        for (int i = 0; i < countIn(head); i++) {
            long member = in.varint();
            if ((leftOut >> i & 1) == 0) {
                out.varint(member);
            }
        }
    }

    /** A slice does not know its tenant's edition, so the home tells it what a plain link proves. */
    public static void addProof(Proof ofPlainLink, byte[] array, int membersStart) {
        if (ofPlainLink == Proof.NONE) {
            array[membersStart] |= DAYS_ARE_NO_PROOF;
        }
    }

    /** Passes over what {@link #writeMembers} wrote, and returns the count. */
    public static int skipMembers(ByteReader in) {
        int count = countIn(in.u8());
        for (int i = in.skipIfShortVarints(count) ? count : 0; i < count; i++) {
            in.varint();
        }
        return count;
    }

    /** Applies what {@link #write} wrote to a packed record. */
    public static void raise(RecordView record, ByteReader in) {
        long ts = in.zigzag();
        long members = 0;
        int head = in.u8();
        for (int left = countIn(head); left > 0; left--) {
            members |= 1L << in.smallVarint();
        }
        PackedProfile.raiseMarks(record, members, PackedProfile.findEdges(record, members), ts, proofIn(head));
    }

    /** Applies what {@link #write} wrote to a live profile. */
    public static void raise(Profile profile, ByteReader in) {
        long ts = in.zigzag();
        int head = in.u8();
        int[] members = new int[countIn(head)];
        for (int i = 0; i < members.length; i++) {
            members[i] = in.smallVarint();
        }
        raise(profile, members, members.length, ts, proofIn(head));
    }

    /** All these members must be linked to one another. */
    public static void raise(Profile profile, int[] members, int count, long ts, Proof proof) {
        Edges edges = profile.edges();
        for (int i = 0; i < count; i++) {
            if (profile.hasSeen()) {
                profile.raiseSeen(members[i], ts);
            }
            for (int j = i + 1; j < count; j++) {
                int edge = edges.find(members[i], members[j]);
                if (profile.hasHistories()) {
                    edges.setFlags(edge, LinkFlags.afterLink(edges.flags(edge), edges.mark(edge), ts, proof));
                }
                edges.raiseMark(edge, ts);
            }
        }
    }

    private static int countIn(int head) {
        return head % DAYS_ARE_NO_PROOF;
    }

    private static Proof proofIn(int head) {
        return head >= VOUCHED ? Proof.SENDERS_WORD : head >= DAYS_ARE_NO_PROOF ? Proof.NONE : Proof.LATER_DAY;
    }
}
