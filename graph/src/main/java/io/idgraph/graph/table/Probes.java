package io.idgraph.graph.table;

import java.util.Arrays;

/**
 * Looks up many keys at once, each in a table of its own, and leaves what they lead to in the processor's cache. Each
 * loop follows only a pointer or two, so that the misses of all the keys overlap. See {@link Prefetch}.
 */
public final class Probes {
    private static final int LINE_BYTES = Native.CACHE_LINE_BYTES;

    /** Of a record, before its length is known. Nearly every profile reaches into a third. */
    private static final int FIRST_LINES = 3;

    private static final int LATER_LINES_MAX = 4;

    private final SlotTable[] tables;
    private final RecordTable[] recordTables;
    private final int[] cacheNumbers;
    private final long[] keys;
    private final long[] values;
    private final long[] addresses;
    private final long[] cells;
    private final long[] lines;
    private int count;
    private int mostUsed;

    @SuppressWarnings("UnusedVariable") // Keeps the compiler from dropping the loads.
    private int sum;

    public Probes(int capacity) {
        tables = new SlotTable[capacity];
        recordTables = new RecordTable[capacity];
        cacheNumbers = new int[capacity];
        keys = new long[capacity];
        values = new long[capacity];
        addresses = new long[capacity];
        cells = new long[capacity];
        lines = new long[capacity * LATER_LINES_MAX];
    }

    public int count() {
        return count;
    }

    public boolean isFull() {
        return count == keys.length;
    }

    public void add(SlotTable table, long key) {
        tables[count] = table;
        keys[count++] = key;
    }

    public void add(RecordTable table, long key) {
        recordTables[count] = table;
        keys[count++] = key;
    }

    /** For {@link #loadRepeats}. The table must be one that {@link RecordTable#knowsRepeats}. */
    public void addRepeat(RecordTable table, long firstHash, long secondHash) {
        cacheNumbers[count] = table.cacheNumber;
        values[count] = secondHash;
        keys[count++] = firstHash;
    }

    /** What the last load found for the key that was added in this place, or {@link SlotTable#ABSENT}. */
    public long value(int probe) {
        return values[probe];
    }

    /** For keys of slot tables. */
    public void loadValues() {
        loadValues(take());
    }

    /** For keys of record tables. */
    public void loadRecords() {
        int probes = take();
        for (int i = 0; i < probes; i++) {
            tables[i] = recordTables[i].slots;
        }
        loadValues(probes);
        int found = 0;
        for (int i = 0; i < probes; i++) {
            cells[found] = RecordTable.cellOf(values[i]);
            found += isPositive(values[i]);
        }
        loadStarts(found);
        loadRests(found);
    }

    /** Loads only the records' heads. The value of a link that the cache knows is 0. */
    public void loadRepeats(RepeatCache cache) {
        int probes = count;
        count = 0;
        for (int i = 0; i < probes; i++) {
            addresses[i] = cache.lineOf(cacheNumbers[i], keys[i]);
        }
        loadLines(addresses, probes);
        int listed = 0;
        for (int i = 0; i < probes; i++) {
            long entry = cache.placeIn(addresses[i], cacheNumbers[i], values[i]);
            boolean isFound = cache.isOf(entry, cacheNumbers[i], values[i]);
            addresses[i] = isFound ? entry : RepeatCache.NONE;
            long end = RepeatCache.endOfHead(entry);
            lines[listed] = RepeatCache.cellOf(entry);
            lines[listed + 1] = cache.generationOfEntry(entry);
            lines[listed + 2] = Math.max(lines[listed], end - LINE_BYTES);
            lines[listed + 3] = end;
            listed += isFound ? LATER_LINES_MAX : 0;
        }
        loadLines(lines, listed);
        for (int i = 0; i < probes; i++) {
            boolean isKnown = addresses[i] != RepeatCache.NONE && cache.isCurrent(addresses[i], keys[i]);
            values[i] = isKnown ? 0 : SlotTable.ABSENT;
        }
    }

    /** Lets go of the tables. */
    @SuppressWarnings("NullAway")
    public void clear() {
        Arrays.fill(tables, 0, mostUsed, null);
        Arrays.fill(recordTables, 0, mostUsed, null);
        count = 0;
        mostUsed = 0;
    }

    private int take() {
        int probes = count;
        mostUsed = Math.max(mostUsed, probes);
        count = 0;
        return probes;
    }

    private void loadValues(int probes) {
        int loaded = 0;
        for (int i = 0; i < probes; i++) {
            loaded += tables[i].prefetchSegment(keys[i]);
        }
        sum = loaded;
        int homes = 0;
        for (int i = 0; i < probes; i++) {
            values[i] = tables[i].homeAddress(keys[i]);
            addresses[homes] = values[i];
            homes += isPositive(values[i]);
        }
        loadLines(addresses, homes);
        for (int i = 0; i < probes; i++) {
            values[i] = values[i] == 0 ? SlotTable.ABSENT : tables[i].getFrom(values[i], keys[i]);
        }
    }

    private void loadStarts(int found) {
        for (int i = 0; i < found; i++) {
            listLines(cells[i], FIRST_LINES * i);
        }
        loadLines(lines, FIRST_LINES * found);
    }

    private void loadRests(int found) {
        int listed = 0;
        for (int i = 0; i < found; i++) {
            long line = (cells[i] & -LINE_BYTES) + FIRST_LINES * LINE_BYTES;
            listLines(line, listed);
            int needed = (int) (RecordTable.lastByteOf(cells[i]) - line + LINE_BYTES) / LINE_BYTES;
            listed += Math.max(0, Math.min(LATER_LINES_MAX, needed));
        }
        loadLines(lines, listed);
    }

    /** Lists {@link #LATER_LINES_MAX} lines. The next call overwrites those that are not wanted. */
    private void listLines(long first, int at) {
        lines[at] = first;
        lines[at + 1] = first + LINE_BYTES;
        lines[at + 2] = first + 2 * LINE_BYTES;
        lines[at + 3] = first + 3 * LINE_BYTES;
    }

    /** With several loads in one loop, the compiler ran out of room to inline them. */
    private void loadLines(long[] listed, int size) {
        int loaded = 0;
        for (int i = 0; i < size; i++) {
            loaded += Native.getInt(listed[i]);
        }
        sum = loaded;
    }

    private static int isPositive(long value) {
        return (int) (-value >>> (Long.SIZE - 1));
    }
}
