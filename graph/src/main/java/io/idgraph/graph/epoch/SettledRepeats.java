package io.idgraph.graph.epoch;

import io.idgraph.graph.profile.Marks;
import io.idgraph.graph.slice.Mutations;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;

/**
 * Walks what a plan says of each settled repeat, in order: its profile's handle, and the members whose marks rise, as
 * {@link Marks#writeMembers} puts them. The time is in the event already.
 */
final class SettledRepeats {
    /** About the size of a repeat's mutation. */
    static final int BYTES_PER_RAISE = 18;

    private final ByteReader in;
    private final ByteWriter marks = new ByteWriter();
    private int start;
    private int membersStart;
    private boolean marksRise;

    SettledRepeats(ByteReader repeats) {
        in = repeats.fork();
    }

    /** Appends a repeat, taking its members from the reader. */
    static void write(long handle, ByteReader members, ByteWriter out) {
        int from = members.position();
        Marks.skipMembers(members);
        out.varint(handle).raw(members.array(), from, members.position() - from);
    }

    /** Moves to the next repeat, and returns its handle. */
    long next() {
        start = in.position();
        long handle = in.varint();
        membersStart = in.position();
        marksRise = Marks.skipMembers(in) > 0;
        return handle;
    }

    void copyTo(ByteWriter out) {
        out.raw(in.array(), start, in.position() - start);
    }

    boolean marksRise() {
        return marksRise;
    }

    void writeMutation(long profileKey, long ts, ByteWriter out) {
        marks.resize(0);
        marks.zigzag(ts).raw(in.array(), membersStart, in.position() - membersStart);
        Mutations.raiseMarks(out, profileKey, marks);
    }
}
