package io.idgraph.graph.profile;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A profile's linked pairs with their marks and {@link LinkFlags}, numbered in the order in which they were linked. Ends are member numbers. A
 * short list is searched from the start; {@link Neighbours} are built for a long one, and for any search of the graph.
 */
public final class Edges {
    public static final int ABSENT = -1;

    private static final int LONGEST_UNINDEXED = 256;
    private static final long HOLE = -1;
    /** Above this share of new edges, building the neighbour lists afresh beats growing them one by one. */
    private static final int REBUILD_ABOVE_ONE_IN = 8;

    private long[] ends;
    private long[] marks;
    private byte[] flags;
    private int provisional;
    private int slots;
    private int holes;
    private long changes;
    private int numbering;
    private @Nullable Neighbours neighbours;
    /** Lists that are out of date, kept for the sake of their arrays. */
    private @Nullable Neighbours outdated;

    Edges(int capacity) {
        ends = new long[capacity];
        marks = new long[capacity];
        flags = new byte[capacity];
    }

    public int size() {
        return slots - holes;
    }

    /** The number of the edge between two members, or {@link #ABSENT}. */
    public int find(int a, int b) {
        if (slots > LONGEST_UNINDEXED) {
            return neighbours().edgeBetween(a, b);
        }
        long wanted = join(a, b);
        for (int edge = 0; edge < slots; edge++) {
            if (ends[edge] == wanted) {
                return edge;
            }
        }
        return ABSENT;
    }

    public long mark(int edge) {
        return marks[edge];
    }

    public void raiseMark(int edge, long ts) {
        marks[edge] = Math.max(marks[edge], ts);
    }

    public int flags(int edge) {
        return flags[edge];
    }

    public void setFlags(int edge, int newFlags) {
        provisional += Integer.bitCount(newFlags & LinkFlags.PROVISIONAL)
                - Integer.bitCount(flags[edge] & LinkFlags.PROVISIONAL);
        flags[edge] = (byte) newFlags;
    }

    /** The neighbours to which a member is linked only provisionally. */
    public IntList provisionalNeighbours(int member) {
        if (provisional == 0) {
            return IntList.of();
        }
        Neighbours lists = neighbours();
        IntList found = new IntArrayList();
        for (int i = 0; i < lists.degree(member); i++) {
            if ((flags[lists.edge(member, i)] & LinkFlags.PROVISIONAL) != 0) {
                found.add(lists.neighbour(member, i));
            }
        }
        return found;
    }

    /** Links two members that are not linked yet. */
    public void add(int a, int b, long mark, int linkFlags) {
        if (slots == ends.length) {
            reserve(1);
        }
        ends[slots] = join(a, b);
        marks[slots] = mark;
        flags[slots] = LinkFlags.NONE;
        setFlags(slots, linkFlags);
        if (neighbours != null) {
            neighbours.add(a, b, slots);
            neighbours.add(b, a, slots);
        }
        slots++;
        changes++;
    }

    public void remove(int edge) {
        if (neighbours != null) {
            neighbours.remove(low(edge), edge);
            neighbours.remove(high(edge), edge);
        }
        forget(edge);
    }

    /** Removes up to so many of a member's edges, from the last, and returns how many. */
    public int removeSomeOf(int member, int most) {
        Neighbours lists = neighbours();
        int count = Math.min(most, lists.degree(member));
        for (int i = 0; i < count; i++) {
            remove(lists.edge(member, lists.degree(member) - 1));
        }
        return count;
    }

    public int degree(int member) {
        if (slots > LONGEST_UNINDEXED) {
            return neighbours().degree(member);
        }
        int degree = 0;
        for (int edge = 0; edge < slots; edge++) {
            degree += low(edge) == member || high(edge) == member ? 1 : 0;
        }
        return degree;
    }

    public Neighbours neighbours() {
        if (neighbours == null) {
            neighbours = outdated == null ? new Neighbours() : outdated;
            outdated = null;
            neighbours.build(this);
        }
        return neighbours;
    }

    int slots() {
        return slots;
    }

    int holes() {
        return holes;
    }

    /** How many edges have ever been added or removed. */
    long changes() {
        return changes;
    }

    /** Changes whenever members or edges get new numbers. */
    int numbering() {
        return numbering;
    }

    boolean isHole(int edge) {
        return ends[edge] == HOLE;
    }

    /** The lower of the edge's two member numbers. */
    int low(int edge) {
        return (int) ends[edge];
    }

    int high(int edge) {
        return (int) (ends[edge] >> Integer.SIZE);
    }

    /** Removes an edge but not its entries in the neighbour lists, for when both its ends are leaving. */
    void forget(int edge) {
        setFlags(edge, LinkFlags.NONE);
        ends[edge] = HOLE;
        holes++;
        changes++;
    }

    /** Copies some of another profile's edges. Its members have these numbers here, or if none are given, follow the base. */
    void addAll(Edges source, int from, int to, int base, int @Nullable [] numbers) {
        for (int edge = from; edge < to; edge++) {
            if (!source.isHole(edge)) {
                int low = source.low(edge);
                int high = source.high(edge);
                add(
                        numbers == null ? base + low : numbers[low],
                        numbers == null ? base + high : numbers[high],
                        source.mark(edge),
                        source.flags(edge));
            }
        }
    }

    void clear() {
        numbering++;
        slots = 0;
        provisional = 0;
        holes = 0;
        outdateNeighbours();
    }

    /** Closes the holes, and gives each member its new number. */
    void compact(int[] numbers) {
        numbering++;
        int kept = 0;
        for (int edge = 0; edge < slots; edge++) {
            if (!isHole(edge)) {
                ends[kept] = join(numbers[low(edge)], numbers[high(edge)]);
                flags[kept] = flags[edge];
                marks[kept++] = marks[edge];
            }
        }
        slots = kept;
        holes = 0;
        outdateNeighbours();
    }

    void reserve(int more) {
        if (more > slots / REBUILD_ABOVE_ONE_IN + 1) {
            outdateNeighbours();
        }
        if (slots + more > ends.length) {
            ends = Arrays.copyOf(ends, Growth.capacity(ends.length, slots + more));
            marks = Arrays.copyOf(marks, ends.length);
            flags = Arrays.copyOf(flags, ends.length);
        }
    }

    /** Appends edges from the long form of a profile record. */
    void restore(ByteReader in, int count, int members, boolean withFlags) {
        reserve(count);
        for (int i = 0; i < count; i++) {
            add(
                    ProfileRecord.readMember(in, members),
                    ProfileRecord.readMember(in, members),
                    in.zigzag(),
                    withFlags ? in.u8() & LinkFlags.ALL : LinkFlags.NONE);
        }
    }

    /** Writes the edges for the long form, in which the members have these numbers. */
    void writeTo(ByteWriter out, int from, int to, int[] numbers, boolean withFlags) {
        for (int edge = from; edge < to; edge++) {
            if (!isHole(edge)) {
                out.varint(numbers[low(edge)]).varint(numbers[high(edge)]).zigzag(marks[edge]);
                if (withFlags) {
                    out.u8(flags[edge]);
                }
            }
        }
    }

    long heapBytes() {
        Neighbours lists = neighbours == null ? outdated : neighbours;
        return (2L * Long.BYTES + 1) * ends.length + (lists == null ? 3L * Long.BYTES * slots : lists.heapBytes());
    }

    private void outdateNeighbours() {
        if (neighbours != null) {
            outdated = neighbours;
            neighbours = null;
        }
    }

    private static long join(int a, int b) {
        return (long) Math.max(a, b) << Integer.SIZE | Math.min(a, b);
    }
}
