package io.idgraph.graph.profile;

import java.util.Arrays;

/**
 * Each member's neighbours, side by side in one array so that a search reads memory in order. Every list is in the
 * order of the edges' numbers, whether it was built at once or grew: replicas must find the same pieces in the same
 * order, and one of them may have come from a checkpoint.
 */
public final class Neighbours {
    private static final int FIRST_CAPACITY = 1;

    private int[] starts = {};
    private int[] degrees = {};
    private int[] capacities = {};
    /** The edge's number in the high half and the neighbour's in the low half, so each list is sorted. */
    private long[] entries = {};

    private int used;
    private int[] visits = {};
    private int lastVisit;

    /** Keeps the compiler from dropping the loads of {@link #touch}. */
    @SuppressWarnings("unused")
    private long touched;

    /** Builds the lists afresh, in the same arrays if they are large enough. */
    void build(Edges edges) {
        int members = 0;
        for (int edge = 0; edge < edges.slots(); edge++) {
            members = Math.max(members, edges.high(edge) + 1);
        }
        makeRoomFor(members);
        Arrays.fill(degrees, 0);
        Arrays.fill(capacities, 0);
        Arrays.fill(visits, 0);
        lastVisit = 0;
        used = 0;
        for (int edge = 0; edge < edges.slots(); edge++) {
            if (!edges.isHole(edge)) {
                capacities[edges.low(edge)]++;
                capacities[edges.high(edge)]++;
            }
        }
        for (int member = 0; member < members; member++) {
            starts[member] = used;
            used += capacities[member];
        }
        if (entries.length < used) {
            entries = new long[used + used / 2];
        }
        for (int edge = 0; edge < edges.slots(); edge++) {
            if (!edges.isHole(edge)) {
                append(edges.low(edge), edges.high(edge), edge);
                append(edges.high(edge), edges.low(edge), edge);
            }
        }
    }

    public int degree(int member) {
        return member < degrees.length ? degrees[member] : 0;
    }

    public int neighbour(int member, int i) {
        return (int) entries[starts[member] + i];
    }

    /** The number of the edge to {@link #neighbour}. */
    public int edge(int member, int i) {
        return (int) (entries[starts[member] + i] >> Integer.SIZE);
    }

    /** Loads these members' lists into the processor's cache, so that their misses are waited for together. */
    void touch(int[] members, int from, int to) {
        long sum = 0;
        for (int i = from; i < to; i++) {
            int degree = degree(members[i]);
            if (degree > 0) {
                int start = starts[members[i]];
                sum += entries[start] + entries[start + degree / 2] + entries[start + degree - 1];
            }
        }
        touched = sum;
    }

    /** Reads only the shorter of the two lists, so a hub's edges are as cheap to find as any. */
    int edgeBetween(int a, int b) {
        int from = degree(a) <= degree(b) ? a : b;
        int to = from == a ? b : a;
        for (int i = 0, degree = degree(from); i < degree; i++) {
            if (neighbour(from, i) == to) {
                return edge(from, i);
            }
        }
        return Edges.ABSENT;
    }

    void add(int member, int neighbour, int edge) {
        makeRoomFor(member + 1);
        if (degrees[member] == capacities[member]) {
            moveToEnd(member, Math.max(FIRST_CAPACITY, degrees[member] * 2));
        }
        append(member, neighbour, edge);
    }

    void remove(int member, int edge) {
        int end = starts[member] + degrees[member]--;
        if (edge(member, degrees[member]) == edge) {
            return;
        }
        int found = Arrays.binarySearch(entries, starts[member], end, (long) edge << Integer.SIZE);
        int at = found < 0 ? -found - 1 : found;
        System.arraycopy(entries, at + 1, entries, at, end - at - 1);
    }

    void clear(int member) {
        if (member < degrees.length) {
            degrees[member] = 0;
        }
    }

    /** A number for each member, for searches to write in. It is never wiped; they use {@link #newVisit} instead. */
    int[] visits(int members) {
        if (visits.length < members) {
            visits = Arrays.copyOf(visits, Growth.capacity(visits.length, members));
        }
        return visits;
    }

    /** A positive number that is nowhere in {@link #visits} yet. These lists are rebuilt long before it could wrap. */
    int newVisit() {
        return ++lastVisit;
    }

    long heapBytes() {
        return (long) Long.BYTES * entries.length + Integer.BYTES * (3L * degrees.length + visits.length);
    }

    private void makeRoomFor(int members) {
        if (members > degrees.length) {
            int length = Growth.capacity(degrees.length, members);
            starts = Arrays.copyOf(starts, length);
            degrees = Arrays.copyOf(degrees, length);
            capacities = Arrays.copyOf(capacities, length);
        }
    }

    private void append(int member, int neighbour, int edge) {
        entries[starts[member] + degrees[member]++] = (long) edge << Integer.SIZE | neighbour;
    }

    private void moveToEnd(int member, int capacity) {
        if (used + capacity > entries.length) {
            entries = Arrays.copyOf(entries, Growth.capacity(entries.length, used + capacity));
        }
        System.arraycopy(entries, starts[member], entries, used, degrees[member]);
        starts[member] = used;
        capacities[member] = capacity;
        used += capacity;
    }
}
