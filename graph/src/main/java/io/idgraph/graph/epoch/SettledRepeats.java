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

    /** Writes the repeat's effect, if it has any. {@code leftOut} has a bit for each identifier below its horizon. */
    void writeMutation(long profileKey, long ts, int leftOut, ByteWriter out) {
        if (marksRise) {
            marks.resize(0);
            marks.zigzag(ts);
            if (leftOut == 0) {
                marks.raw(in.array(), membersStart, in.position() - membersStart);
            } else {
                Marks.copyMembers(
                        new ByteReader(in.array(), membersStart, in.position() - membersStart), leftOut, marks);
            }
            Mutations.raiseMarks(out, profileKey, marks);
        }
    }
}
