package io.idgraph.graph.table;

/**
 * One part of a {@link SlotTable}: a few pages of 12-byte slots, probed linearly.
 *
 * <p>A slot is a long (the key's <i>rank</i>, then the top of the value) and an int (the rest of the value). The rank
 * is the key with its halves swapped, so its top bits are even whatever range of keys is held. Slots are kept in
 * order of rank, with gaps. A search therefore ends at the first greater rank, and resizing is one pass in order. The
 * last slot is always empty, which ends every search.
 */
final class Segment {
    static final int NOT_FOUND = -1;

    private static final int SLOT_BYTES = 12;
    private static final int PAGE_SLOTS = Memory.PAGE_BYTES / SLOT_BYTES;
    private static final int PAGE_SHIFT = Integer.numberOfTrailingZeros(PAGE_SLOTS);
    private static final int HALF_KEY_BITS = Keys.BITS / 2;
    private static final int RANK_SHIFT = Long.SIZE - 1 - Keys.BITS;
    private static final long EMPTY = Long.MAX_VALUE;
    private static final double FULLEST = 0.88;
    private static final double FULL_AFTER_RESIZE = 0.78;
    private static final double EMPTIEST = 0.3;

    /** How many top bits the keys of this segment have in common. */
    final int depth;

    private final long[] blocks;
    private final int blockBytes;
    private final int slots;
    private final int homeSlots;
    private int size;

    private Segment(Memory memory, int depth, int wantedSlots) {
        this.depth = depth;
        blockBytes = Memory.blockBytesFor((long) wantedSlots * SLOT_BYTES);
        blocks = new long[Math.max(1, Math.ceilDiv(wantedSlots, PAGE_SLOTS))];
        slots = blocks.length * blockBytes / SLOT_BYTES;
        homeSlots = slots - 3 - slots / 256; // The rest takes what spills over the end.
        for (int i = 0; i < blocks.length; i++) {
            long block = memory.allocate(blockBytes);
            blocks[i] = block;
            for (int offset = 0; offset < blockBytes; offset += SLOT_BYTES) {
                Native.putLong(block + offset, EMPTY);
            }
        }
    }

    static Segment empty(Memory memory) {
        return new Segment(memory, 0, 0);
    }

    int size() {
        return size;
    }

    int slots() {
        return slots;
    }

    long bytes() {
        return (long) blocks.length * blockBytes;
    }

    boolean isSparse() {
        return size < slots * EMPTIEST && blockBytes > Memory.SMALLEST_BLOCK_BYTES;
    }

    long homeAddress(long key) {
        return address(home(swapHalves(key)));
    }

    /** The first slot with this key, or {@link #NOT_FOUND}. */
    int find(long key) {
        long rank = swapHalves(key);
        int slot = firstAtOrAbove(rank);
        return hasRank(slot, rank) ? slot : NOT_FOUND;
    }

    int find(long key, long value) {
        int slot = find(key);
        while (slot != NOT_FOUND && value(slot) != value) {
            slot = next(slot, key);
        }
        return slot;
    }

    int next(int slot, long key) {
        return hasRank(slot + 1, swapHalves(key)) ? slot + 1 : NOT_FOUND;
    }

    long value(int slot) {
        long address = address(slot);
        long top = Native.getLong(address) & ((1L << RANK_SHIFT) - 1);
        return top << Integer.SIZE | Integer.toUnsignedLong(Native.getInt(address + Long.BYTES));
    }

    void set(int slot, long key, long value) {
        put(slot, swapHalves(key) << RANK_SHIFT | value >>> Integer.SIZE, (int) value);
    }

    /** Returns false, and changes nothing, if the segment must grow first. */
    boolean add(long key, long value) {
        if (size >= slots * FULLEST) {
            return false;
        }
        int slot = firstAtOrAbove(swapHalves(key));
        int gap = slot;
        while (head(gap) != EMPTY) {
            gap++;
        }
        if (gap == slots - 1) {
            return false;
        }
        for (; gap > slot; gap--) {
            move(gap - 1, gap);
        }
        set(slot, key, value);
        size++;
        return true;
    }

    void remove(int slot) {
        int gap = slot;
        for (long head = head(gap + 1); head != EMPTY && home(head >>> RANK_SHIFT) <= gap; head = head(gap + 1)) {
            move(gap + 1, gap);
            gap++;
        }
        Native.putLong(address(gap), EMPTY);
        size--;
    }

    /** Adds the entries with keys from {@code from} up to but not including {@code to}. */
    void collect(long from, long to, Entries out) {
        for (int slot = 0; slot < slots; slot++) {
            long head = head(slot);
            if (isInRange(head, from, to)) {
                out.add(swapHalves(head >>> RANK_SHIFT), value(slot));
            }
        }
    }

    /** A new segment, of at least this many slots, with the entries in this range. */
    Segment copy(Memory memory, int newDepth, long from, long to, int leastSlots) {
        int count = newDepth == depth ? size : count(from, to);
        int wantedSlots = Math.max(leastSlots, (int) (count / FULL_AFTER_RESIZE));
        while (true) {
            Segment copy = new Segment(memory, newDepth, wantedSlots);
            if (copy.fillFrom(this, from, to)) {
                return copy;
            }
            copy.free(memory);
            wantedSlots = copy.slots + 1;
        }
    }

    void free(Memory memory) {
        for (long block : blocks) {
            memory.free(block, blockBytes);
        }
    }

    private boolean fillFrom(Segment source, long from, long to) {
        int target = -1;
        for (long block : source.blocks) {
            for (int offset = 0; offset < source.blockBytes; offset += SLOT_BYTES) {
                long head = Native.getLong(block + offset);
                if (isInRange(head, from, to)) {
                    target = Math.max(target + 1, home(head >>> RANK_SHIFT));
                    if (target == slots - 1) {
                        return false;
                    }
                    put(target, head, Native.getInt(block + offset + Long.BYTES));
                    size++;
                }
            }
        }
        return true;
    }

    private int count(long from, long to) {
        int count = 0;
        for (int slot = 0; slot < slots; slot++) {
            count += isInRange(head(slot), from, to) ? 1 : 0;
        }
        return count;
    }

    private static boolean isInRange(long head, long from, long to) {
        return Long.compareUnsigned(swapHalves(head >>> RANK_SHIFT) - from, to - from) < 0 && head != EMPTY;
    }

    private int firstAtOrAbove(long rank) {
        long least = rank << RANK_SHIFT;
        int slot = home(rank);
        while (head(slot) < least) {
            slot++;
        }
        return slot;
    }

    private boolean hasRank(int slot, long rank) {
        long head = head(slot);
        return head >>> RANK_SHIFT == rank && head != EMPTY;
    }

    private int home(long rank) {
        return (int) ((rank >>> HALF_KEY_BITS) * homeSlots >>> HALF_KEY_BITS);
    }

    private long head(int slot) {
        return Native.getLong(address(slot));
    }

    private void move(int from, int to) {
        long address = address(from);
        put(to, Native.getLong(address), Native.getInt(address + Long.BYTES));
    }

    private void put(int slot, long head, int tail) {
        long address = address(slot);
        Native.putLong(address, head);
        Native.putInt(address + Long.BYTES, tail);
    }

    private long address(int slot) {
        return blocks[slot >>> PAGE_SHIFT] + (long) (slot & (PAGE_SLOTS - 1)) * SLOT_BYTES;
    }

    private static long swapHalves(long key) {
        return (key << HALF_KEY_BITS | key >>> HALF_KEY_BITS) & (Keys.END - 1);
    }
}
