package io.idgraph.graph.epoch;

import io.idgraph.graph.policy.Edition;
import io.idgraph.graph.profile.Marks;
import io.idgraph.graph.slice.Mutations;
import io.idgraph.graph.table.RepeatCache;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import io.idgraph.wire.LittleEndian;

/**
 * Walks what a plan says of each settled repeat, in order: its profile's handle, and the members whose marks rise, as
 * {@link Marks#writeMembers} puts them. The time is in the event already.
 */
final class SettledRepeats {
    private final ByteReader in;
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
        out.varint(handle).fewBytes(members.array(), from, members.position() - from);
    }

    /** Moves to the next repeat, and returns its handle. */
    long next() {
        start = in.position();
        long handle = in.varint();
        membersStart = in.position();
        marksRise = Marks.skipMembers(in) > 0;
        return handle;
    }

    /** Gives the members' bytes as the entry's members, and their number as its edges. False if there are none, or too many. */
    boolean readMembers(RepeatCache.Entry into) {
        into.members = LittleEndian.getPadded(in.array(), membersStart);
        into.edges = in.position() - membersStart;
        return marksRise && into.edges <= Long.BYTES;
    }

    /** Appends a repeat whose members {@link #readMembers} gave. */
    static void write(long handle, RepeatCache.Entry known, ByteWriter out) {
        out.varint(handle).lowBytes(known.members, known.edges);
    }

    void copyTo(ByteWriter out) {
        out.fewBytes(in.array(), start, in.position() - start);
    }

    /** Writes the repeat's effect, if it has any. {@code leftOut} has a bit for each identifier below its horizon. */
    void writeMutation(long profileKey, long ts, int leftOut, Edition edition, ByteWriter out) {
        if (marksRise) {
            int marksStart = Mutations.startRaisingMarks(out, profileKey).u8(0).size();
            int afterTime = out.zigzag(ts).size();
            copyMembers(leftOut, out);
            Marks.addProof(edition.proofOf(false), out.array(), afterTime);
            // An event has so few identifiers that the length is a varint of one byte.
            out.array()[marksStart - 1] = (byte) (out.size() - marksStart);
        }
    }

    private void copyMembers(int leftOut, ByteWriter out) {
        if (leftOut == 0) {
            out.fewBytes(in.array(), membersStart, in.position() - membersStart);
        } else {
            Marks.copyMembers(new ByteReader(in.array(), membersStart, in.position() - membersStart), leftOut, out);
        }
    }
}
