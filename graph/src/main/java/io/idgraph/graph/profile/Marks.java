package io.idgraph.graph.profile;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;

/**
 * The whole effect of a repeated link, in a form that can be sent to a profile's replicas: a time, and the members
 * whose seen times rise to it, as do the marks of the pairs among them.
 */
public final class Marks {
    /** The mark of a pair that no link or unlink has named. Every time is above it. */
    public static final long NONE = Long.MIN_VALUE;

    /** In 1973. Today's time in seconds is far below it. */
    private static final long FIRST_DATE = 100_000_000_000L;

    private Marks() {}

    /** False for the time 0 of an event that had none, and for a time in seconds. They give an order, but no day. */
    public static boolean isDate(long mark) {
        return mark >= FIRST_DATE;
    }

    public static void write(long ts, int[] members, int count, ByteWriter out) {
        writeMembers(members, count, out.zigzag(ts));
    }

    /** All of {@link #write} but the time. */
    public static void writeMembers(int[] members, int count, ByteWriter out) {
        out.u8(count);
        for (int i = 0; i < count; i++) {
            out.varint(members[i]);
        }
    }

    /** Passes over what {@link #writeMembers} wrote, and returns the count. */
    public static int skipMembers(ByteReader in) {
        int count = in.u8();
        for (int i = 0; i < count; i++) {
            in.varint();
        }
        return count;
    }

    /** Applies what {@link #write} wrote to a packed record. */
    public static void raise(byte[] record, int offset, ByteReader in) {
        long ts = in.zigzag();
        long members = 0;
        for (int left = in.u8(); left > 0; left--) {
            members |= 1L << in.smallVarint();
        }
        PackedProfile.raiseMarks(record, offset, members, ts);
    }

    /** Applies what {@link #write} wrote to a live profile. */
    public static void raise(Profile profile, ByteReader in) {
        long ts = in.zigzag();
        int[] members = new int[in.u8()];
        for (int i = 0; i < members.length; i++) {
            members[i] = in.smallVarint();
        }
        raise(profile, members, members.length, ts);
    }

    /** All these members must be linked to one another. */
    public static void raise(Profile profile, int[] members, int count, long ts) {
        Edges edges = profile.edges();
        for (int i = 0; i < count; i++) {
            if (profile.hasSeen()) {
                profile.raiseSeen(members[i], ts);
            }
            for (int j = i + 1; j < count; j++) {
                edges.raiseMark(edges.find(members[i], members[j]), ts);
            }
        }
    }
}
