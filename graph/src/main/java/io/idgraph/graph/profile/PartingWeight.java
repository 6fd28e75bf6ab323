package io.idgraph.graph.profile;

import io.idgraph.graph.event.Event;
import io.idgraph.graph.table.RecordTable;
import java.util.Arrays;

/**
 * About the most memory that one block can add to some profiles'. A linked pair is two numbers, but a held one spells out
 * both ends, in its own record and again in its pieces'. So a profile's size says little.
 */
public final class PartingWeight {
    /** The pair's record, and the record, ID and lookup entry of the piece that its cut makes. */
    private static final int BYTES_PER_CUT = 192;

    private static final int COPIES_OF_AN_END = 2;

    /** What cutting each of the heaviest members would add, lightest first. One block names no more than these. */
    private final long[] hubs = new long[Event.IDENTIFIERS_MAX];

    private long piecesOnHeapBytes;

    void addMember(int length, long degree, long partnerBytes) {
        offer(degree * BYTES_PER_CUT + COPIES_OF_AN_END * (degree * length + partnerBytes));
        long piece = BYTES_PER_CUT + (long) length + Math.min(partnerBytes, Partners.LIST_BYTES_MAX);
        piecesOnHeapBytes += RecordTable.keepsOnHeap(piece) ? piece : 0;
    }

    public void include(PartingWeight other) {
        for (long hub : other.hubs) {
            offer(hub);
        }
        piecesOnHeapBytes += other.piecesOnHeapBytes;
    }

    public long bytes() {
        return Arrays.stream(hubs).sum();
    }

    /** The part of the bytes that is in pieces with so many held partners that they stay on the heap. */
    public long heapBytes() {
        return Math.min(piecesOnHeapBytes, bytes() / COPIES_OF_AN_END);
    }

    private void offer(long hub) {
        if (hub > hubs[0]) {
            hubs[0] = hub;
            Arrays.sort(hubs);
        }
    }
}
