package io.idgraph.graph.table;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A loop's pool of pages, shared by all its tables and used by one thread.
 *
 * <p>Besides whole pages it hands out halves, quarters and so on, so that a nearly empty table costs little. The pool
 * goes back to the system once nothing refers to it, which means that no table can outlive its pages. A {@link SharedRead}
 * relies on that: a page that is freed under it can still be read, whatever it then holds.
 */
public final class Memory {
    static final int SMALLEST_BLOCK_BYTES = 256;
    static final int BLOCK_SIZES = 7;
    public static final int PAGE_BYTES = SMALLEST_BLOCK_BYTES << (BLOCK_SIZES - 1);

    static final int PAGE_BITS = Integer.numberOfTrailingZeros(PAGE_BYTES);

    /** Of the heap, until the node has seen how much it can spare. */
    private static final int FOR_OBJECTS_ONE_IN = 4;

    final Prefetch prefetch = new Prefetch();

    /** For the tables that no other thread reads. */
    final SequenceLock unshared = new SequenceLock();

    /** These two stand for every table that has yet to be written, and so are only read. */
    public final RecordTable noRecords = new RecordTable(this);

    public final PagedTable noPages = new PagedTable(this, unshared);

    /** Room for the keys of one call of {@link Records#touch}. */
    public final long[] keysToTouch = new long[Prefetch.KEYS_MAX];

    /** For whoever is done with it before the next call. */
    public final RecordView view = new RecordView();

    private final LongArrayList[] freeBlocks = new LongArrayList[BLOCK_SIZES];
    private final RepeatCache repeats = new RepeatCache(this);
    private final ObjectCache objects;
    private final FreshPages fresh;
    private final SparePages spare;
    private long usedBytes;
    private long heapBytes;
    private long heapWrites;
    private long readSetBytes;
    private final AtomicLong pooledBytes = new AtomicLong();

    public Memory() {
        this(new SparePages(), _ -> {});
    }

    /** @param background gets tasks that only spare this thread a wait. It may run them late, or never */
    public Memory(SparePages spare, Executor background) {
        this(Runtime.getRuntime().maxMemory() / FOR_OBJECTS_ONE_IN, spare, background);
    }

    /** @param objectBytesMax the first limit of its {@link #objects} */
    public Memory(long objectBytesMax) {
        this(objectBytesMax, new SparePages(), _ -> {});
    }

    private Memory(long objectBytesMax, SparePages spare, Executor background) {
        this.spare = spare;
        fresh = spare.newSource(background);
        objects = new ObjectCache(objectBytesMax);
        Arrays.setAll(freeBlocks, _ -> new LongArrayList());
    }

    public RepeatCache repeats() {
        return repeats;
    }

    public ObjectCache objects() {
        return objects;
    }

    /** What the tables hold now, including their {@link LargeRecord}s. */
    public long usedBytes() {
        return usedBytes;
    }

    /** The part of {@link #usedBytes} that is {@link LargeRecord#reservedBytes}. */
    public long heapBytes() {
        return heapBytes;
    }

    /** Rises whenever a live record changes, which may leave its size as it was. */
    public long heapWrites() {
        return heapWrites;
    }

    /** Counts the read sets of the epochs that have begun to run and not ended, and gives their total. */
    public long countReadSets(long change) {
        return readSetBytes += change;
    }

    /** All pages ever handed out. Free ones are used again, and stay resident until then. Any thread may ask. */
    public long pooledBytes() {
        return pooledBytes.get();
    }

    /** The size of the smallest block that holds this much, or of a page if none does. */
    static int blockBytesFor(long bytes) {
        int size = SMALLEST_BLOCK_BYTES;
        while (size < bytes && size < PAGE_BYTES) {
            size *= 2;
        }
        return size;
    }

    long allocate(int blockBytes) {
        LongArrayList free = freeBlocksOf(blockBytes);
        usedBytes += blockBytes;
        if (free.isEmpty()) {
            long page = anyPage();
            for (int offset = PAGE_BYTES - blockBytes; offset >= 0; offset -= blockBytes) {
                free.add(page + offset);
            }
        }
        return free.popLong();
    }

    void free(long address, int blockBytes) {
        usedBytes -= blockBytes;
        if (blockBytes == PAGE_BYTES) {
            spare.give(address);
        } else {
            freeBlocksOf(blockBytes).add(address);
        }
    }

    void countObjects(long change, long changeOfReserved) {
        usedBytes += change;
        heapBytes += changeOfReserved;
        heapWrites++;
    }

    private LongArrayList freeBlocksOf(int blockBytes) {
        return freeBlocks[Integer.numberOfTrailingZeros(blockBytes / SMALLEST_BLOCK_BYTES)];
    }

    private long anyPage() {
        long page = spare.take();
        return page == 0 ? newPage() : page;
    }

    private long newPage() {
        pooledBytes.addAndGet(PAGE_BYTES);
        return fresh.take();
    }
}
