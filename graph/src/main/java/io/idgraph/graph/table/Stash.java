package io.idgraph.graph.table;

import io.idgraph.wire.ByteWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.lang.ref.Cleaner;
import java.lang.ref.Reference;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Numbered parts of something too large for the Java heap, such as the writes of a block that makes a quarter of a
 * million profiles. Parts never change, so several users can share them. The last to let go frees them, or else the
 * garbage collector does.
 */
public final class Stash {
    /** What is no larger than this many parts stays on the heap. */
    public static final int PARTS_ON_HEAP = 32;

    private static final Cleaner CLEANER = Cleaner.create();
    private static final AtomicLong BYTES_IN_PROCESS = new AtomicLong();

    private final LongArrayList addresses = new LongArrayList();
    private final IntArrayList lengths = new IntArrayList();
    private final Cleaner.Cleanable cleanable;
    private int users = 1;

    public Stash() {
        LongArrayList toFree = addresses;
        IntArrayList toUncount = lengths;
        cleanable = CLEANER.register(this, () -> {
            toFree.forEach(Native::free);
            BYTES_IN_PROCESS.addAndGet(-toUncount.intStream().asLongStream().sum());
        });
    }

    /** What all stashes hold. Any thread may ask. */
    public static long bytesInProcess() {
        return BYTES_IN_PROCESS.get();
    }

    public int count() {
        return lengths.size();
    }

    public void add(byte[] part) {
        add(part, part.length);
    }

    /** Adds the writer's content as a part, and leaves it empty. */
    public void take(ByteWriter part) {
        add(part.array(), part.size());
        part.resize(0);
    }

    public byte[] get(int part) {
        return get(part, 0, lengths.getInt(part));
    }

    public byte[] get(int part, int offset, int length) {
        requireInUse();
        Objects.checkFromIndexSize(offset, length, lengths.getInt(part));
        byte[] bytes = new byte[length];
        try {
            Native.read(addresses.getLong(part) + offset, bytes, 0, length);
        } finally {
            Reference.reachabilityFence(this);
        }
        return bytes;
    }

    /** Counts one more user, who must {@link #release} it too. */
    public Stash share() {
        requireInUse();
        users++;
        return this;
    }

    public void release() {
        if (--users == 0) {
            cleanable.clean();
        }
    }

    public boolean isFreed() {
        return users <= 0;
    }

    private void add(byte[] bytes, int length) {
        requireInUse();
        long address = Native.allocate((length / Native.CACHE_LINE_BYTES + 1L) * Native.CACHE_LINE_BYTES);
        addresses.add(address);
        lengths.add(length);
        BYTES_IN_PROCESS.addAndGet(length);
        try {
            Native.write(address, bytes, 0, length);
        } finally {
            Reference.reachabilityFence(this);
        }
    }

    private void requireInUse() {
        if (isFreed()) {
            throw new IllegalStateException("the stash has been freed");
        }
    }
}
