package io.idgraph.graph.profile;

import io.idgraph.wire.ByteWriter;
import java.util.BitSet;

/**
 * Two large profiles that were one, and still share its members, edges, holds, record and handle. Only a bit for each
 * member tells them apart, so the cut copied nothing and changed no index entry, and nor will joining them again.
 * Twins may gain members and edges, but must be separated before they lose any.
 */
final class Twins {
    final Profile first;
    final Profile second;
    private final BitSet inSecond;
    private int secondSize;
    private int secondPairs;

    Twins(Profile first, Profile second, BitSet inSecond) {
        this.first = first;
        this.second = second;
        this.inSecond = inSecond;
        secondSize = inSecond.cardinality();
        Neighbours neighbours = first.edges().neighbours();
        int edgeEnds = 0;
        for (int member = inSecond.nextSetBit(0); member >= 0; member = inSecond.nextSetBit(member + 1)) {
            edgeEnds += neighbours.degree(member);
        }
        secondPairs = edgeEnds / 2;
    }

    Profile other(Profile twin) {
        return twin.equals(first) ? second : first;
    }

    Profile holderOf(int member) {
        return inSecond.get(member) ? second : first;
    }

    /** The second has no holes. */
    int nextMember(Profile twin, int from) {
        if (twin.equals(second)) {
            int next = inSecond.nextSetBit(from);
            return next < 0 ? twin.members().slots() : next;
        }
        int next = from;
        do {
            next = twin.members().skipHoles(inSecond.nextClearBit(next));
        } while (inSecond.get(next));
        return next;
    }

    int size(Profile twin) {
        return twin.equals(second) ? secondSize : first.members().size() - secondSize;
    }

    int linkedPairs(Profile twin) {
        return twin.equals(second) ? secondPairs : first.edges().size() - secondPairs;
    }

    void noteMember(Profile twin, int member) {
        if (twin.equals(second)) {
            inSecond.set(member);
            secondSize++;
        }
    }

    void notePairs(Profile twin, int more) {
        secondPairs += twin.equals(second) ? more : 0;
    }

    /** Writes one twin's identifiers end to end. */
    void writeMembers(Profile twin, ByteWriter out) {
        IdentifierList members = twin.members();
        out.reserve(members.byteSize() / members.slots() * size(twin) * 9 / 8);
        for (int from = nextMember(twin, 0); from < members.slots(); ) {
            int other = twin.equals(second) ? inSecond.nextClearBit(from) : inSecond.nextSetBit(from);
            int to = other < 0 ? members.slots() : other;
            members.writeTo(out, from, to);
            from = nextMember(twin, to);
        }
    }

    /** The second's members, under these numbers. */
    BitSet membersOfSecond(int[] numbers) {
        BitSet renumbered = new BitSet(numbers.length);
        inSecond.stream().forEach(member -> renumbered.set(numbers[member]));
        return renumbered;
    }
}
