package io.idgraph.graph.table;

import io.idgraph.wire.ByteWriter;
import java.lang.ref.Reference;
import java.util.Arrays;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A map from hashed 48-bit keys to records of any length.
 *
 * <p>A {@link SlotTable} gives the address of a record's cell, which holds its key, its length and its bytes. The key
 * lets {@link CellStack} move a record and the slot follow it. Those too large for a cell are among the {@link
 * LargeRecords}.
 */
public final class RecordTable implements Records {
    private static final long NO_KEY = -1;

    private static final int HEADER_BYTES = Long.BYTES;
    private static final int LENGTH_BITS = Long.SIZE - Keys.BITS;

    /** Added to the length, so that even an empty record is one that {@link CellStack#isInUse}. */
    private static final int IN_USE = 1 << (CellStack.USE_BITS - 1);

    private static final int ALIGNMENT_BITS = 2;
    private static final long NO_CELL = 0;

    // Most tables of a node with many tenants are empty.
    private static final CellStack[] NO_CELLS = {};

    final SlotTable slots;

    /** By which the {@link RepeatCache} knows it, from its first entry until it is cleared. */
    int cacheNumber = RepeatCache.NONE;

    private final Memory memory;
    private final SequenceLock lock;

    private final CellStack.MoveListener onMove = this::followMove;
    private @Nullable CellStack[] cellsBySize = NO_CELLS;
    private @Nullable LargeRecords large;

    // The key used last and its slot's value. An event looks up the same record several times.
    private long recentKey = NO_KEY;
    private long recentValue;

    private long lastTouch;

    /** A bit for the low six bits of each key whose slot has changed since {@link #lastTouch}. */
    private long movedSinceTouch;

    private long cellBytes;

    public RecordTable(Memory memory) {
        this(memory, memory.unshared);
    }

    public RecordTable(Memory memory, SequenceLock lock) {
        this.memory = memory;
        this.lock = lock;
        slots = new SlotTable(memory, lock);
    }

    @Override
    public long size() {
        return slots.size();
    }

    @Override
    public long bytes() {
        return slots.bytes() + cellBytes + (large == null ? 0 : large.bytes());
    }

    /** The part of {@link #bytes} that is {@link LargeRecord#reservedBytes}. */
    public long heapBytes() {
        return large == null ? 0 : large.reservedBytes();
    }

    @Override
    public boolean contains(long key) {
        return valueOf(key) != SlotTable.ABSENT;
    }

    @Override
    public boolean read(long key, ByteWriter out) {
        long value = valueOf(key);
        if (value == NO_CELL) {
            large().read(key, out);
        } else if (value != SlotTable.ABSENT) {
            long cell = value << ALIGNMENT_BITS;
            int length = lengthAt(cell);
            out.reserve(length);
            Native.read(cell + HEADER_BYTES, out.array(), out.size(), length);
            out.resize(out.size() + length);
        }
        return value != SlotTable.ABSENT;
    }

    /** Points the view at the record, and returns true, if that lies in a cell. */
    public boolean view(long key, RecordView view) {
        long value = valueOf(key);
        if (value > NO_CELL) {
            view.ofCell(cellOf(value) + HEADER_BYTES, lengthAt(cellOf(value)));
        }
        return value > NO_CELL;
    }

    /** {@link #read} for any thread. The stamp is checked before each use of an address or a length. */
    public SharedRead.Result readShared(long key, SharedRead read) {
        try {
            return copyShared(key, read);
        } finally {
            Reference.reachabilityFence(memory);
        }
    }

    private SharedRead.Result copyShared(long key, SharedRead read) {
        // An address takes three stores, so a torn one can point anywhere.
        if (!slots.getAllShared(key, read.slotValues, read)) {
            return SharedRead.Result.CHANGED;
        }
        if (read.slotValues.isEmpty()) {
            return SharedRead.Result.ABSENT;
        }
        long value = read.slotValues.getLong(0);
        if (value == NO_CELL) {
            return SharedRead.Result.ON_HEAP;
        }
        long cell = value << ALIGNMENT_BITS;
        int length = lengthAt(cell);
        // The length in a cell that has been freed can reach past the end of its chunk.
        if (!read.holds(lock)) {
            return SharedRead.Result.CHANGED;
        }
        read.copy.reserve(length);
        Native.read(cell + HEADER_BYTES, read.copy.array(), 0, length);
        read.start = 0;
        read.length = length;
        return read.holds(lock) ? SharedRead.Result.FOUND : SharedRead.Result.CHANGED;
    }

    /** The object that was put under this key, or null if the record is absent, or is bytes by now. */
    public @Nullable LargeRecord live(long key) {
        return large == null ? null : large.live(key);
    }

    /** All that {@link #live} can give, in no particular order. */
    public Stream<LargeRecord> allLive() {
        return large == null ? Stream.empty() : large.allLive();
    }

    /** Null unless the record is live or a giant. */
    public ObjectCache.@Nullable Entry cacheEntry(long key) {
        return large == null ? null : large.cacheEntry(key);
    }

    /** Whether the record has {@link LargeRecord#reservedBytes}. It need not be live. */
    public boolean isGiant(long key) {
        return large != null && large.isGiant(key);
    }

    public boolean hasPackedGiants() {
        return large != null && large.hasPackedGiants();
    }

    @Override
    public void put(long key, byte[] source, int offset, int length) {
        int recordBytes = HEADER_BYTES + length;
        if (recordBytes > CellStack.LARGEST_BYTES) {
            leaveCell(key).put(key, source, offset, length);
            return;
        }
        long old = valueOf(key);
        CellStack cells = cellsFor(recordBytes);
        boolean fits = old > NO_CELL && cells.equals(cellsAt(cellOf(old)));
        long cell = fits ? old << ALIGNMENT_BITS : cells.take();
        lock.beforeWrite();
        Native.putLong(cell, key << LENGTH_BITS | IN_USE | length);
        Native.write(cell + HEADER_BYTES, source, offset, length);
        if (fits) {
            forgetRepeats(key);
        } else {
            repoint(key, old, cell >>> ALIGNMENT_BITS);
        }
    }

    /** The object stays until the {@link ObjectCache} needs its room. */
    public void put(long key, LargeRecord record) {
        leaveCell(key).put(key, record);
    }

    /**
     * Overwrites part of a record that exists and is not {@link #live}. Stamps still hold afterwards, so it must change no byte
     * that other threads use.
     */
    public void patch(long key, int at, byte[] source, int offset, int length) {
        long value = valueOf(key);
        if (value > NO_CELL) {
            long cell = value << ALIGNMENT_BITS;
            Objects.checkFromIndexSize(at, length, lengthAt(cell));
            Native.write(cell + HEADER_BYTES + at, source, offset, length);
        } else if (value == NO_CELL) {
            large().patch(key, at, source, offset, length);
        } else {
            throw new IllegalStateException("no packed record to patch");
        }
    }

    public boolean knowsRepeats() {
        return cacheNumber != RepeatCache.NONE;
    }

    /** Lets {@link #findRepeat} give the entry for these hashes, for a while. Its record must lie in a cell. */
    public void rememberRepeat(long firstHash, long secondHash, int headBytes, RepeatCache.Entry entry) {
        cacheNumber = knowsRepeats() ? cacheNumber : memory.repeats().join();
        memory.repeats().put(cacheNumber, firstHash, secondHash, cellOf(valueOf(entry.key)), headBytes, entry);
    }

    /** True only if the record has changed in nothing but {@link #patch}es and through views since it was remembered. */
    public boolean findRepeat(long firstHash, long secondHash, RepeatCache.Entry into) {
        long entry = knowsRepeats() ? memory.repeats().find(cacheNumber, firstHash, secondHash) : RepeatCache.NONE;
        if (entry == RepeatCache.NONE) {
            return false;
        }
        long cell = RepeatCache.cellOf(entry);
        into.key = keyIn(Native.getLong(cell));
        into.record.ofCell(cell + HEADER_BYTES, lengthAt(cell));
        RepeatCache.read(entry, into);
        return true;
    }

    /** See {@link Prefetch}. */
    public long prefetch(int depth) {
        return depth == 0
                ? cacheNumber + Prefetch.of(memory) + Prefetch.of(cellsBySize)
                : slots.size() + cellsBySize.length + lock.prefetch();
    }

    static long cellOf(long slotValue) {
        return slotValue << ALIGNMENT_BITS;
    }

    static long keyIn(long header) {
        return header >>> LENGTH_BITS;
    }

    static long lastByteOf(long cell) {
        return cell + HEADER_BYTES + lengthAt(cell) - 1;
    }

    @Override
    public void expect(long from, long to, int count) {
        slots.expect(from, to, count);
    }

    @Override
    public void delete(long key) {
        long old = valueOf(key);
        if (old != SlotTable.ABSENT) {
            slots.remove(key, old);
            moved(key, SlotTable.ABSENT);
            release(key, old);
        }
    }

    @Override
    public long collect(long from, long to, int count, Entries out) {
        return slots.collect(from, to, count, out);
    }

    /** Visits the records that these keys have now, and waits for many of their cache misses at once. */
    public void visit(Entries listed, RecordVisitor visitor) {
        long[] keys = memory.prefetch.keys;
        long[] values = memory.prefetch.values;
        byte[] record = memory.prefetch.record;
        boolean areShort = bytes() < size() * Native.CACHE_LINE_BYTES;
        for (int first = 0; first < listed.size(); first += keys.length) {
            int count = listed.copyKeys(first, keys);
            slots.get(keys, count, values);
            int cells = noteCells(values, count);
            if (areShort) {
                memory.prefetch.loadTwoLines(cells);
            } else {
                memory.prefetch.loadWholeRecords(cells);
            }
            for (int i = 0; i < count; i++) {
                if (values[i] > NO_CELL) {
                    long cell = values[i] << ALIGNMENT_BITS;
                    int length = lengthAt(cell);
                    Native.read(cell + HEADER_BYTES, record, 0, length);
                    visitor.visit(keys[i], record, 0, length);
                } else if (values[i] == NO_CELL) {
                    ByteWriter whole = new ByteWriter(0);
                    large().read(keys[i], whole);
                    visitor.visit(keys[i], whole.array(), 0, whole.size());
                }
            }
        }
    }

    public SlotWalk walk() {
        return new SlotWalk(slots);
    }

    @Override
    public void touch(long[] keys, int count) {
        memory.prefetch.loadRecords(locate(keys, count));
    }

    /** Like {@link #touch}, to the records' ends. */
    public void touchWhole(long[] keys, int count) {
        memory.prefetch.loadWholeRecords(locate(keys, count));
    }

    @Override
    public void recall(int touched) {
        Prefetch ahead = memory.prefetch;
        long key = ahead.touchedKeys[touched];
        if (lastTouch == ahead.touches && touched < ahead.touchedCount && (movedSinceTouch >>> key & 1) == 0) {
            remember(key, ahead.touchedValues[touched]);
        }
    }

    private int locate(long[] keys, int count) {
        Prefetch ahead = memory.prefetch;
        System.arraycopy(keys, 0, ahead.touchedKeys, 0, count);
        slots.get(keys, count, ahead.touchedValues);
        lastTouch = ++ahead.touches;
        ahead.touchedCount = count;
        movedSinceTouch = 0;
        return noteCells(ahead.touchedValues, count);
    }

    /** Gives the cells among these slots' values to {@link Prefetch}, and returns their number. */
    private int noteCells(long[] values, int count) {
        long[] cells = memory.prefetch.addresses;
        int found = 0;
        for (int i = 0; i < count; i++) {
            long value = values[i];
            cells[found] = value << ALIGNMENT_BITS;
            found += value > NO_CELL ? 1 : 0;
        }
        return found;
    }

    @Override
    public void clear() {
        slots.clear();
        movedSinceTouch = -1;
        recentKey = NO_KEY;
        if (knowsRepeats()) {
            cacheNumber = RepeatCache.NONE;
            memory.repeats().leave();
        }
        for (CellStack cells : cellsBySize) {
            if (cells != null) {
                cells.clear();
            }
        }
        if (large != null) {
            large.clear();
            large = null;
        }
    }

    private LargeRecords leaveCell(long key) {
        long old = valueOf(key);
        if (old != NO_CELL) {
            repoint(key, old, NO_CELL);
        }
        large = large == null ? new LargeRecords(memory) : large;
        return large;
    }

    private void repoint(long key, long old, long value) {
        moved(key, value);
        if (old == SlotTable.ABSENT) {
            slots.add(key, value);

        } else {
            slots.replace(key, old, value);
            release(key, old);
        }
    }

    private void release(long key, long value) {
        if (value == NO_CELL) {
            large().delete(key);
            return;
        }
        long cell = value << ALIGNMENT_BITS;
        cellsAt(cell).free(cell, onMove);
    }

    private void followMove(long from, long to) {
        long key = keyIn(Native.getLong(to));
        slots.replace(key, from >>> ALIGNMENT_BITS, to >>> ALIGNMENT_BITS);
        moved(key, to >>> ALIGNMENT_BITS);
    }

    private long valueOf(long key) {
        if (recentKey != key) {
            remember(key, slots.get(key));
        }
        return recentValue;
    }

    private void moved(long key, long value) {
        movedSinceTouch |= 1L << key;
        remember(key, value);
        forgetRepeats(key);
    }

    private void forgetRepeats(long key) {
        if (knowsRepeats()) {
            memory.repeats().forget(key);
        }
    }

    private void remember(long key, long value) {
        recentKey = key;
        recentValue = value;
    }

    private CellStack cellsAt(long cell) {
        return cellsFor(HEADER_BYTES + lengthAt(cell));
    }

    private CellStack cellsFor(int recordBytes) {
        int sizeClass = CellStack.sizeClassOf(recordBytes);
        if (sizeClass >= cellsBySize.length) {
            cellsBySize = Arrays.copyOf(cellsBySize, sizeClass + 1);
        }
        CellStack cells = cellsBySize[sizeClass];
        if (cells == null) {
            cells = new CellStack(memory, recordBytes, change -> cellBytes += change);
            cellsBySize[sizeClass] = cells;
        }
        return cells;
    }

    private LargeRecords large() {
        return Objects.requireNonNull(large);
    }

    private static int lengthAt(long cell) {
        return Native.getInt(cell) & (IN_USE - 1);
    }
}
