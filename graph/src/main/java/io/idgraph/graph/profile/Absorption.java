package io.idgraph.graph.profile;

import org.jspecify.annotations.Nullable;

/** Copies all the members and edges of one profile into another that is not its twin, some at a time. */
public final class Absorption {
    private static final int EDGES_PER_MEMBER = 4;

    private final Profile host;
    private final Profile guest;
    private final int base;
    /** The members' new numbers. Without holes they simply follow the base. */
    private final int @Nullable [] numbers;

    private int nextMember;
    private int nextEdge;

    public Absorption(Profile host, Profile guest) {
        this.host = host;
        this.guest = guest;
        takeSplit(host, guest);
        base = host.members().slots();
        numbers = guest.hasHoles() ? new int[guest.members().slots()] : null;
        host.members()
                .reserve(guest.size(), guest.hasHoles() ? 0 : guest.members().byteSize());
    }

    /** Copies about so many members, or their worth in edges. Returns whether all is copied. */
    public boolean advance(int members) {
        IdentifierList source = guest.members();
        for (int left = members; left > 0 && nextMember < source.slots(); left--, nextMember++) {
            if (numbers == null) {
                copy(nextMember);
            } else if (!source.isHole(nextMember)) {
                numbers[nextMember] = copy(nextMember);
            }
        }
        if (nextMember < source.slots()) {
            return false;
        }
        Edges edges = guest.edges();
        if (nextEdge == 0) {
            host.edges().reserve(edges.size());
        }
        int end = (int) Math.min(edges.slots(), nextEdge + (long) EDGES_PER_MEMBER * members);
        host.edges().addAll(edges, nextEdge, end, base, numbers);
        nextEdge = end;
        Twins twins = host.twins();
        if (end == edges.slots() && twins != null) {
            twins.notePairs(host, edges.size());
        }
        return end == edges.slots();
    }

    /** For a merge in which no member moves. */
    static void keepSplitsOfTwin(Profile host, Profile twin) {
        takeSplit(host, twin);
        int end = host.splitAt() == twin.splitAt() || host.holds().heldEnds() == 0
                ? 0
                : twin.members().slots();
        for (int member = twin.nextMember(0); member < end; member = twin.nextMember(member + 1)) {
            host.holds().keepSplit(member, twin.splitAt(), host.splitAt());
        }
    }

    /** Earlier editions marked whole profiles. Now the guest's split is taken only where it marks nobody else. */
    private static void takeSplit(Profile host, Profile guest) {
        if (host.splitAt() != guest.splitAt()
                && (guest.hasHistories() ? host.heldEnds() == 0 : host.splitAt() < guest.splitAt())) {
            host.setSplitAt(guest.splitAt());
        }
    }

    private int copy(int member) {
        int number = host.addCopy(guest, member);
        host.holds().keepSplit(number, guest.splitAt(), host.splitAt());
        return number;
    }
}
