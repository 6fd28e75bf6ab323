package io.idgraph.graph.table;

import it.unimi.dsi.fastutil.longs.LongArrayList;

/**
 * One part of a {@link SlotTable}: a few pages of {@link Group}s. An entry goes in the first group with room, starting
 * from its home. The low bits of the key choose the home, since they are even whatever range of keys is held.
 */
final class TableSegment {
    static final long NOT_FOUND = 0;
    static final long ANY_VALUE = -1;

    private static final int PAGE_GROUPS = Memory.PAGE_BYTES / Group.BYTES;
    private static final int PAGE_SHIFT = Integer.numberOfTrailingZeros(PAGE_GROUPS);
    private static final int HOME_BITS = 24;
    private static final double FULLEST = 0.78;
    private static final double FULL_AFTER_RESIZE = 0.58;
    private static final double EMPTIEST = 0.2;

    /** How many top bits the keys of this segment have in common. */
    final int depth;

    private final long[] blocks;
    private final int groups;
    private final int entriesMax;
    private int size;

    /** An empty segment with room for this many entries and some more. */
    TableSegment(Memory memory, int depth, int entries) {
        this.depth = depth;
        int wantedGroups = (int) (entries / FULL_AFTER_RESIZE / Group.ENTRIES) + 1;
        int blockBytes = Memory.blockBytesFor((long) wantedGroups * Group.BYTES);
        blocks = new long[Math.ceilDiv(wantedGroups, PAGE_GROUPS)];
        groups = blocks.length * blockBytes / Group.BYTES;
        entriesMax = (int) (groups * Group.ENTRIES * FULLEST);
        for (int i = 0; i < blocks.length; i++) {
            blocks[i] = memory.allocate(blockBytes);
        }
        for (int group = 0; group < groups; group++) {
            Group.clear(address(group));
        }
    }

    int size() {
        return size;
    }

    int bytes() {
        return groups * Group.BYTES;
    }

    boolean hasRoomFor(int more) {
        return size + more <= entriesMax;
    }

    boolean isSparse() {
        return size < groups * Group.ENTRIES * EMPTIEST && bytes() > Memory.SMALLEST_BLOCK_BYTES;
    }

    long homeAddress(long key) {
        return address(home(key));
    }

    /** The place of an entry with this key and value, or {@link #NOT_FOUND}. */
    long find(long key, long value) {
        int home = home(key);
        int group = home;
        do {
            long address = address(group);
            long header = Group.header(address);
            for (long tagged = Group.tagged(header, key); tagged != 0; tagged &= tagged - 1) {
                long place = address + Group.firstOf(tagged);
                if (Group.hasKey(place, key) && (value == ANY_VALUE || Group.value(place) == value)) {
                    return place;
                }
            }
            group = Group.overflowed(header, key) ? next(group) : home;
        } while (group != home);
        return NOT_FOUND;
    }

    void addValuesTo(LongArrayList out, long key) {
        int home = home(key);
        int group = home;
        do {
            long address = address(group);
            long header = Group.header(address);
            for (long tagged = Group.tagged(header, key); tagged != 0; tagged &= tagged - 1) {
                long place = address + Group.firstOf(tagged);
                if (Group.hasKey(place, key)) {
                    out.add(Group.value(place));
                }
            }
            group = Group.overflowed(header, key) ? next(group) : home;
        } while (group != home);
    }

    void add(long key, long value) {
        for (int group = home(key); !Group.add(address(group), key, value); group = next(group)) {
            Group.countOverflow(address(group), key, 1);
        }
        size++;
    }

    void remove(long place) {
        long key = Group.key(place);
        for (int group = home(key); address(group) != Group.of(place); group = next(group)) {
            Group.countOverflow(address(group), key, -1);
        }
        Group.remove(place);
        size--;
    }

    /**
     * Adds the entries with keys from {@code from} up to but not including {@code to}, without a branch for each.
     * Returns the least key from {@code to} on, or more than any key if there is none.
     */
    long collect(long from, long to, Entries out) {
        long next = Long.MAX_VALUE;
        for (int group = 0; group < groups; group++) {
            long address = address(group);
            int entries = Group.size(Group.header(address));
            out.reserve(Group.ENTRIES);
            for (int i = 0; i < Group.ENTRIES; i++) {
                long key = Group.key(address + i);
                long wanted = (i - entries) & (from - 1 - key) & (key - to);
                out.addIfNegative(wanted, key, Group.value(address + i));
                long isBeyond = ((i - entries) & (to - 1 - key)) >> (Long.SIZE - 1);
                next = Math.min(next, key | ~isBeyond >>> 1);
            }
        }
        return next;
    }

    /** How many keys have this bit. */
    int countWith(long bit) {
        int count = 0;
        for (int group = 0; group < groups; group++) {
            long address = address(group);
            for (int i = Group.size(Group.header(address)) - 1; i >= 0; i--) {
                count += Long.bitCount(Group.key(address + i) & bit);
            }
        }
        return count;
    }

    /** Adds each entry to the lower segment or, if its key has this bit, to the upper. */
    void copyTo(TableSegment lower, TableSegment upper, long bit) {
        TableSegment[] targets = {lower, upper};
        for (int group = 0; group < groups; group++) {
            long address = address(group);
            for (int i = Group.size(Group.header(address)) - 1; i >= 0; i--) {
                long key = Group.key(address + i);
                targets[Long.bitCount(key & bit)].add(key, Group.value(address + i));
            }
        }
    }

    void free(Memory memory) {
        for (long block : blocks) {
            memory.free(block, bytes() / blocks.length);
        }
    }

    private int home(long key) {
        return (int) (((key & ((1 << HOME_BITS) - 1)) * groups) >>> HOME_BITS);
    }

    private int next(int group) {
        return group + 1 == groups ? 0 : group + 1;
    }

    private long address(int group) {
        return blocks[group >>> PAGE_SHIFT] + (long) (group & (PAGE_GROUPS - 1)) * Group.BYTES;
    }
}
