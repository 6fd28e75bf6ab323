package io.idgraph.graph.profile;

import io.idgraph.graph.event.Event;
import io.idgraph.graph.table.RecordTable;
import it.unimi.dsi.fastutil.longs.LongHeapPriorityQueue;

/**
 * About the most memory that one block can add to a profile's. A linked pair is two numbers, but a held one spells out
 * both ends, in its own record and again in its pieces'. So the profile's size says little.
 *
 * @param heapBytes the part of the bytes that is in pieces with so many held partners that they stay on the heap
 */
public record PartingWeight(long bytes, long heapBytes) {
    public static final PartingWeight NONE = new PartingWeight(0, 0);

    /** The pair's record, and the record, ID and lookup entry of the piece that its cut makes. */
    private static final int BYTES_PER_CUT = 192;

    private static final int COPIES_OF_AN_END = 2;

    static PartingWeight of(IdentifierList members, Edges edges) {
        int[] degrees = new int[members.slots()];
        long[] partnerBytes = new long[members.slots()];
        for (int edge = 0; edge < edges.slots(); edge++) {
            if (!edges.isHole(edge)) {
                degrees[edges.low(edge)]++;
                degrees[edges.high(edge)]++;
                partnerBytes[edges.low(edge)] += members.length(edges.high(edge));
                partnerBytes[edges.high(edge)] += members.length(edges.low(edge));
            }
        }
        var heaviestHubs = new LongHeapPriorityQueue();
        long heapBytes = 0;
        for (int member = 0; member < degrees.length; member++) {
            long ends = (long) degrees[member] * members.length(member) + partnerBytes[member];
            heaviestHubs.enqueue((long) degrees[member] * BYTES_PER_CUT + COPIES_OF_AN_END * ends);
            if (heaviestHubs.size() > Event.IDENTIFIERS_MAX) {
                heaviestHubs.dequeueLong();
            }
            long piece = BYTES_PER_CUT
                    + members.length(member)
                    + Math.min(partnerBytes[member], UnlinkedPairs.LIST_BYTES_MAX);
            heapBytes += RecordTable.keepsOnHeap(piece) ? piece : 0;
        }
        long bytes = 0;
        while (!heaviestHubs.isEmpty()) {
            bytes += heaviestHubs.dequeueLong();
        }
        return new PartingWeight(bytes, Math.min(heapBytes, bytes / COPIES_OF_AN_END));
    }

    public PartingWeight plus(PartingWeight other) {
        return new PartingWeight(bytes + other.bytes, heapBytes + other.heapBytes);
    }
}
