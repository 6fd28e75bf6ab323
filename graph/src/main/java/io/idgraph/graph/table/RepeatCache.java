package io.idgraph.graph.table;

import java.util.Arrays;

/**
 * Remembers where in which record a link's marks lie, for all the {@link RecordTable}s of one pool. A repeated link thus
 * raises them without a search or a comparison of identifiers.
 *
 * <p>It is never stored, and differs between replicas. An entry counts only while its record has been neither rewritten,
 * moved nor deleted, since each of those raises the key's <i>generation</i>. Keys share generations, which only voids some
 * entries early. A link is known by 96 bits of its two hashes, besides those that choose its line. See
 * journal/exact-repeats.md.
 *
 * <pre>
 * page   lines of two entries, the newer first, and then generations of 32 bits
 * entry  a long: the second hash, mixed with the table's number
 *        a long: the cell's address, and the edges
 *        a long: the generation mixed with the first hash, the length of the record's head, and a part of its key
 *        a long: the members
 * </pre>
 */
public final class RepeatCache {
    /** In place of a table's number, or of an entry. */
    static final int NONE = 0;

    private static final int ENTRY_BYTES = 4 * Long.BYTES;
    private static final int CELL = Long.BYTES;
    private static final int VALIDITY = 2 * Long.BYTES;
    private static final int MEMBERS = 3 * Long.BYTES;
    private static final int EDGES_BITS = 16;
    private static final int KEY_BITS = 24;
    private static final int GENERATIONS_PER_PAGE = Memory.PAGE_BYTES / 4 / Integer.BYTES;
    private static final int GENERATIONS_START = Memory.PAGE_BYTES - GENERATIONS_PER_PAGE * Integer.BYTES;
    private static final int LINES_PER_PAGE = GENERATIONS_START / Native.CACHE_LINE_BYTES;

    /** Three million entries. */
    private static final int PAGES_MAX = 8192;

    private static final int ONE_BYTE_IN = 8;
    private static final int GROWS_AT_ONE_MISS_IN = 32;
    private static final int PUTS_PER_PAGE_ADDED = 32;

    private final Memory memory;
    private long[] pages = {};

    /** A power of two. Further pages are added one at a time, and used once there are as many again. */
    private int usedPages;

    private int ownPages;

    /** Part of every entry's check, so that raising it voids them all. */
    private long era;

    private int lastTable;
    private int tables;
    private long hits;
    private long misses;
    private long putsSinceReview;
    private long hitsAtReview;
    private long missesAtReview;

    /** What an entry says. Reused. */
    public static final class Entry {
        public final RecordView record = new RecordView();
        public long key;

        /** The caller's own, like the edges, which have 16 bits. */
        public long members;

        public int edges;
    }

    RepeatCache(Memory memory) {
        this.memory = memory;
    }

    /** How many repeats it has settled. */
    public long hits() {
        return hits;
    }

    /** How many more it would have, had it known them. It grows while those are common. */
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
            pages = new long[1];
            addPage();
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

    long lineOf(int table, long firstHash) {
        long mixed = firstHash + table * 0x9E3779B97F4A7C15L;
        long line = (((mixed >>> Integer.SIZE) & 0xFFFF) * LINES_PER_PAGE) >>> Short.SIZE;
        return pages[(int) (mixed >>> 48) & (usedPages - 1)] + line * Native.CACHE_LINE_BYTES;
    }

    /** The line's entry for the link if it has one, and else the older. That cannot be guessed, so it does not branch. */
    long placeIn(long line, int table, long secondHash) {
        long difference = Native.getLong(line) ^ check(table, secondHash);
        return line + ENTRY_BYTES * ((difference | -difference) >>> (Long.SIZE - 1));
    }

    /** If so, its addresses are within the pool, though they may hold anything by now. */
    boolean isOf(long entry, int table, long secondHash) {
        return Native.getLong(entry) == check(table, secondHash);
    }

    boolean isCurrent(long entry, long firstHash) {
        long validity = Native.getLong(entry + VALIDITY);
        return (int) (validity >>> Integer.SIZE) == (Native.getInt(generationOf(validity)) ^ (int) firstHash);
    }

    /** The entry for the link, or {@link #NONE}. */
    long find(int table, long firstHash, long secondHash) {
        long entry = placeIn(lineOf(table, firstHash), table, secondHash);
        return isOf(entry, table, secondHash) && isCurrent(entry, firstHash) ? entry : NONE;
    }

    static long cellOf(long entry) {
        return Native.getLong(entry + CELL) >>> EDGES_BITS;
    }

    /** Near the last byte of the record that its marks can lie in. */
    static long endOfHead(long entry) {
        return cellOf(entry) + Long.BYTES * (1L + (Native.getInt(entry + VALIDITY) >>> KEY_BITS));
    }

    long generationOfEntry(long entry) {
        return generationOf(Native.getLong(entry + VALIDITY));
    }

    static void read(long entry, Entry into) {
        into.edges = (char) Native.getLong(entry + CELL);
        into.members = Native.getLong(entry + MEMBERS);
    }

    void put(int table, long firstHash, long secondHash, long cell, int headBytes, Entry known) {
        grow();
        long line = lineOf(table, firstHash);
        if (!isOf(line, table, secondHash)) {
            for (int at = 0; at < ENTRY_BYTES; at += Long.BYTES) {
                Native.putLong(line + ENTRY_BYTES + at, Native.getLong(line + at));
            }
        }
        long generation = Native.getInt(generationOf(known.key)) ^ (int) firstHash;
        long headWords = headBytes / Long.BYTES;
        Native.putLong(line, check(table, secondHash));
        Native.putLong(line + CELL, cell << EDGES_BITS | known.edges);
        Native.putLong(
                line + VALIDITY,
                generation << Integer.SIZE | headWords << KEY_BITS | (known.key & ((1 << KEY_BITS) - 1)));
        Native.putLong(line + MEMBERS, known.members);
    }

    /** Voids the entries of the record with this key, in whichever table. */
    void forget(long key) {
        long address = generationOf(key);
        int generation = Native.getInt(address) + 1;
        Native.putInt(address, generation);
        era += generation == 0 ? 1 : 0;
    }

    private long generationOf(long key) {
        int place = (int) key & (usedPages * GENERATIONS_PER_PAGE - 1);
        return pages[place / GENERATIONS_PER_PAGE]
                + GENERATIONS_START
                + (long) Integer.BYTES * (place % GENERATIONS_PER_PAGE);
    }

    /** It is odd, so that no link has an empty entry's. */
    private long check(int table, long secondHash) {
        return (secondHash + (era << Integer.SIZE | table) * 0xC2B2AE3D27D4EB4EL) | 1;
    }

    /** Doubles if too many repeats were unknown while its content was replaced once. */
    private void grow() {
        putsSinceReview++;
        if (ownPages < pages.length) {
            if (putsSinceReview % PUTS_PER_PAGE_ADDED == 0) {
                addPage();
            }
        } else if (putsSinceReview >= 2L * LINES_PER_PAGE * usedPages) {
            if ((misses - missesAtReview) * GROWS_AT_ONE_MISS_IN > hits - hitsAtReview && mayDouble()) {
                pages = Arrays.copyOf(pages, 2 * usedPages);
            }
            beginReview();
        }
    }

    private void addPage() {
        pages[ownPages] = memory.allocate(Memory.PAGE_BYTES);
        Native.zero(pages[ownPages++], Memory.PAGE_BYTES);
        if (ownPages == pages.length) {
            usedPages = ownPages;
            era++; // Keys have other generations now.
            beginReview();
        }
    }

    private void beginReview() {
        putsSinceReview = 0;
        hitsAtReview = hits;
        missesAtReview = misses;
    }

    private boolean mayDouble() {
        return usedPages < PAGES_MAX && 2L * usedPages * Memory.PAGE_BYTES * ONE_BYTE_IN <= memory.usedBytes();
    }
}
