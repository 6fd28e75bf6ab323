package io.idgraph.graph.table;

import java.util.Arrays;

/**
 * Remembers in which cell the record for a hash lay, for all the {@link RecordTable}s of one pool. A repeated link thus
 * finds its profile with two cache misses, in place of a dozen through its tenant's tables.
 *
 * <p>Hints are never stored and differ between replicas. One that is found promises only this: it is the address of a
 * record that the table holds now. The caller must see whether that is the record it wants. The promise holds since
 * {@link CellStack} clears the header of a cell that it frees, and tells of each block that it gives back, which may next
 * hold anything.
 *
 * <pre>
 * line   four hints, the newest first
 * hint   a long: the cell's address, a few bits of its key, and a tag from the hash
 *        a long: the generation of the cell's page, and the number of its table
 * </pre>
 */
public final class Hints {
    /** In place of a table's number, or of a cell. */
    static final int NONE = 0;

    private static final int HINT_BYTES = 2 * Long.BYTES;
    private static final int LINE_BYTES = Native.CACHE_LINE_BYTES;
    private static final int HINTS_PER_PAGE = Memory.PAGE_BYTES / HINT_BYTES;
    private static final int TAG_MASK = (1 << 12) - 1;
    private static final int KEY_MASK = (1 << 18) - 1 - TAG_MASK;

    /** A cell's address has 48 bits, and is a multiple of four. */
    private static final int ADDRESS_SHIFT = 16;

    /** Four million hints. */
    private static final int PAGES_MAX = 4096;

    private static final int ONE_BYTE_IN = 16;
    private static final int GROWS_AT_ONE_MISS_IN = 32;
    private static final int PUTS_PER_PAGE_COPIED = 32;
    private static final int GENERATIONS_AT_FIRST = 256;
    private static final int GENERATIONS_MAX = 1 << 16;

    private final Memory memory;
    private long[] pages = {};

    /** The pages from here on are still those of the first half, so that no step copies more than one. */
    private int ownPages;

    /** Several pages share one, which only voids some hints early. */
    private int[] generations = new int[1];

    private int lastTable;
    private int tables;
    private long hits;
    private long misses;
    private long putsSinceReview;
    private long hitsAtReview;
    private long missesAtReview;

    Hints(Memory memory) {
        this.memory = memory;
    }

    /** How often a hint has led to the record that was wanted. */
    public long hits() {
        return hits;
    }

    /** How often a hint would have, had there been one. The table grows while that is common. */
    public long misses() {
        return misses;
    }

    public void countHit() {
        hits++;
    }

    public void countMiss() {
        misses++;
    }

    /** Gives a table a number that no other has had. */
    int join() {
        if (tables++ == 0) {
            pages = new long[] {memory.allocate(Memory.PAGE_BYTES)};
            ownPages = 1;
            generations = new int[GENERATIONS_AT_FIRST];
            forgetAll();
        }
        lastTable = Math.incrementExact(lastTable);
        return lastTable;
    }

    void leave() {
        if (--tables == 0) {
            while (ownPages > 0) {
                memory.free(pages[--ownPages], Memory.PAGE_BYTES);
            }
        }
    }

    long lineOf(int table, long hash) {
        long mixed = hash + table * 0x9E3779B97F4A7C15L;
        return pages[(int) (mixed >>> 48) & (pages.length - 1)] + (mixed >>> 32 & (Memory.PAGE_BYTES - LINE_BYTES));
    }

    /** A cell of that table which holds a record, or {@link #NONE}. */
    long find(int table, long hash) {
        long hint = placeIn(lineOf(table, hash), hash);
        long cell = cellOf(hint, table, hash);
        return cell != NONE && isCurrent(hint, cell) ? cell : NONE;
    }

    /** The hint with this hash's tag, or else the oldest. Which one that is cannot be guessed, so it does not branch. */
    static long placeIn(long line, long hash) {
        long notFirst = differs(line, hash);
        long notSecond = notFirst & differs(line + HINT_BYTES, hash);
        long notThird = notSecond & differs(line + 2 * HINT_BYTES, hash);
        return line + HINT_BYTES * (notFirst + notSecond + notThird);
    }

    /** What was a cell of the table when the hint was made, or {@link #NONE}. It is still within the pool. */
    static long cellOf(long hint, int table, long hash) {
        long first = Native.getLong(hint);
        long mismatch = ((first ^ hash) & TAG_MASK) | (Native.getInt(hint + Long.BYTES) ^ table);
        return (first & ~(KEY_MASK | TAG_MASK)) >>> ADDRESS_SHIFT & ((mismatch - 1) >> (Long.SIZE - 1));
    }

    boolean isCurrent(long hint, long cell) {
        long header = Native.getLong(cell);
        return Native.getInt(hint + Long.BYTES + Integer.BYTES) == generationOf(cell)
                && CellStack.isInUse(header)
                && ((RecordTable.keyIn(header) ^ Native.getLong(hint)) & KEY_MASK) == 0;
    }

    private int generationOf(long address) {
        return generations[generationIndex(address)];
    }

    void put(int table, long hash, long key, long cell) {
        grow();
        long line = lineOf(table, hash);
        for (long at = placeIn(line, hash); at > line; at -= HINT_BYTES) {
            Native.putLong(at, Native.getLong(at - HINT_BYTES));
            Native.putLong(at + Long.BYTES, Native.getLong(at - Long.BYTES));
        }
        Native.putLong(line, cell << ADDRESS_SHIFT | (key & KEY_MASK) | (hash & TAG_MASK));
        Native.putLong(line + Long.BYTES, (long) generationOf(cell) << Integer.SIZE | table);
    }

    /** Voids all hints into the block. Pages are not aligned, so it may have two generations. */
    void blockFreed(long block, int bytes) {
        nextGeneration(generationIndex(block));
        nextGeneration(generationIndex(block + bytes - 1));
    }

    private static long differs(long hint, long hash) {
        return -((Native.getLong(hint) ^ hash) & TAG_MASK) >>> (Long.SIZE - 1);
    }

    private void nextGeneration(int index) {
        if (++generations[index] == 0) {
            forgetAll();
        }
    }

    private int generationIndex(long address) {
        return (int) (address >>> Memory.PAGE_BITS) & (generations.length - 1);
    }

    private void forgetAll() {
        for (int page = 0; page < ownPages; page++) {
            Native.zero(pages[page], Memory.PAGE_BYTES);
        }
    }

    /** Doubles if too many repeats went without a hint while its content was replaced once. */
    private void grow() {
        putsSinceReview++;
        if (ownPages < pages.length && putsSinceReview % PUTS_PER_PAGE_COPIED == 0) {
            long page = memory.allocate(Memory.PAGE_BYTES);
            Native.copy(pages[ownPages], page, Memory.PAGE_BYTES);
            pages[ownPages++] = page;
        } else if (putsSinceReview >= (long) pages.length * HINTS_PER_PAGE) {
            if ((misses - missesAtReview) * GROWS_AT_ONE_MISS_IN > hits - hitsAtReview && mayDouble()) {
                pages = Arrays.copyOf(pages, 2 * ownPages);
                System.arraycopy(pages, 0, pages, ownPages, ownPages);
                int[] fewer = generations;
                generations = new int[Math.min(2 * fewer.length, GENERATIONS_MAX)];
                Arrays.setAll(generations, i -> fewer[i & (fewer.length - 1)]);
            }
            putsSinceReview = 0;
            hitsAtReview = hits;
            missesAtReview = misses;
        }
    }

    private boolean mayDouble() {
        return pages.length < PAGES_MAX && 2L * pages.length * Memory.PAGE_BYTES * ONE_BYTE_IN <= memory.usedBytes();
    }
}
