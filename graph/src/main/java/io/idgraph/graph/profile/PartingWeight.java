package io.idgraph.graph.profile;

import io.idgraph.graph.event.Event;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.identifier.PackedText;
import java.util.Arrays;

/**
 * About the most memory that one block can add to some profiles'. A linked pair is two numbers, but a held one spells out
 * both ends, in its own record and again in its pieces'. So a profile's size says little.
 */
public final class PartingWeight {
    /** The pair's record, and the record, ID and lookup entry of the piece that its cut makes. */
    private static final int BYTES_PER_CUT = 192;

    private static final int COPIES_OF_AN_END = 2;
    private static final int PARTNERS_SAMPLED = 4_096;

    /** What cutting each of the heaviest members would add, lightest first. One block names no more than these. */
    private final long[] hubs = new long[Event.IDENTIFIERS_MAX];

    /** What so many cuts add if all their ends are as long as can be. */
    public static long atWorst(long cuts) {
        return ofCuts(cuts, PackedText.BYTES_MAX, cuts * PackedText.BYTES_MAX);
    }

    /** The same if one end of each is known. */
    public static long atWorst(Identifier blocked, long cuts) {
        return ofCuts(cuts, blocked.packed().length, cuts * PackedText.BYTES_MAX);
    }

    /** What so many links of two identifiers, with this many bytes in all, can add to the weight of a hub. */
    public static long ofLinks(int links, int bytes) {
        return ofCuts(links, 0, bytes);
    }

    /** What a block adds to this profile and its twin, if it is in either. A hub's partners are sampled. */
    public static long of(Identifier blocked, Profile profile) {
        IdentifierList members = profile.members();
        int member = members.indexOf(blocked);
        if (member == IdentifierList.ABSENT) {
            return 0;
        }
        Neighbours neighbours = profile.edges().neighbours();
        int degree = neighbours.degree(member);
        int stride = 1 + degree / PARTNERS_SAMPLED;
        long partnerBytes = 0;
        for (int i = 0; i < degree; i += stride) {
            partnerBytes += (long) stride * members.length(neighbours.neighbour(member, i));
        }
        return ofCuts(degree, members.length(member), partnerBytes);
    }

    private static long ofCuts(long cuts, int length, long partnerBytes) {
        return cuts * BYTES_PER_CUT + COPIES_OF_AN_END * (cuts * length + partnerBytes);
    }

    void addMember(int length, long degree, long partnerBytes) {
        offer(ofCuts(degree, length, partnerBytes));
    }

    public void include(PartingWeight other) {
        for (long hub : other.hubs) {
            offer(hub);
        }
    }

    public long bytes() {
        return Arrays.stream(hubs).sum();
    }

    private void offer(long hub) {
        if (hub > hubs[0]) {
            hubs[0] = hub;
            Arrays.sort(hubs);
        }
    }
}
