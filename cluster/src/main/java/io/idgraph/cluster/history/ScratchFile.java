package io.idgraph.cluster.history;

import io.idgraph.platform.Disk;
import io.idgraph.platform.DiskFile;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.ServiceException;
import io.idgraph.wire.ByteWriter;
import io.idgraph.wire.Checksum;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Swap space for bytes that a checkpoint and the log can rebuild, so it is never synced and never outlives the process.
 * Freed slots are written again, which is cheaper than growing a file.
 */
public final class ScratchFile {
    static final int SLOT_BYTES = 64 << 10;
    static final int BUFFER_BYTES = 4 * SLOT_BYTES;
    private static final String NAME = "scratch-history";

    private static final int BEHIND_BYTES = 8 << 20;
    private static final int UNWRITTEN_BYTES_MAX = 4 * BEHIND_BYTES;

    private static final int SPARE_BUFFERS_MAX = 8;
    private static final byte[] ZEROS = new byte[SLOT_BYTES];

    private final Disk disk;
    private final DiskFile file;

    private final IntArrayList freeSlots = new IntArrayList();
    private final Deque<ByteWriter> spareBuffers = new ArrayDeque<>();
    private final IntSet badSlots = new IntOpenHashSet();
    /** The free slots that hold only zeros. */
    private final BitSet blankSlots = new BitSet();

    private CompletableFuture<?> allWritten = CompletableFuture.completedFuture(null);
    private CompletableFuture<?> lastWipe = CompletableFuture.completedFuture(null);
    private int slotCount;
    private long unwrittenBytes;
    private CompletableFuture<Void> caughtUp = CompletableFuture.completedFuture(null);
    private CompletableFuture<?> lastRead = CompletableFuture.completedFuture(null);

    public ScratchFile(Disk disk) throws IOException {
        disk.delete(NAME);
        this.disk = disk;
        this.file = disk.open(NAME);
    }

    /** An empty one. New ones would live long enough for the collector to copy each. */
    ByteWriter borrowBuffer() {
        return spareBuffers.isEmpty() ? new ByteWriter(BUFFER_BYTES) : spareBuffers.pop();
    }

    void giveBack(ByteWriter buffer) {
        if (buffer.array().length == BUFFER_BYTES && spareBuffers.size() < SPARE_BUFFERS_MAX) {
            buffer.resize(0);
            spareBuffers.push(buffer);
        }
    }

    long freeDiskBytes() {
        return disk.freeBytes();
    }

    /** Incomplete while much is waiting for the disk. Work that would add to that should wait. */
    public CompletableFuture<Void> caughtUp() {
        return caughtUp;
    }

    /**
     * Calls back, perhaps at once, unless the disk will not take the bytes. They must not change until then. The loop
     * waits for the disk only if work that could not wait for {@link #caughtUp} would otherwise fill the heap.
     */
    void write(byte[] bytes, int length, Consumer<Extent> whenWritten) {
        int[] slots = new int[Math.ceilDiv(length, SLOT_BYTES)];
        for (int i = 0; i < slots.length; i++) {
            slots[i] = freeSlots.isEmpty() ? slotCount++ : freeSlots.popInt();
            blankSlots.clear(slots[i]);
        }
        Consumer<Optional<Extent>> finish =
                written -> written.ifPresentOrElse(whenWritten, () -> freeSlots.addElements(freeSlots.size(), slots));
        if (unwrittenBytes >= UNWRITTEN_BYTES_MAX) {
            finish.accept(tryWrite(slots, bytes, length));
            return;
        }
        unwrittenBytes += bytes.length;
        if (unwrittenBytes >= BEHIND_BYTES && caughtUp.isDone()) {
            caughtUp = new CompletableFuture<>();
        }
        CompletableFuture<Void> done = disk.offLoop(() -> tryWrite(slots, bytes, length))
                .thenAccept(written -> {
                    unwrittenBytes -= bytes.length;
                    finish.accept(written);
                    if (unwrittenBytes < BEHIND_BYTES) {
                        caughtUp.complete(null);
                    }
                });
        Futures.detach(done);
        allWritten = CompletableFuture.allOf(allWritten, done);
    }

    /** Overwrites what has been freed, or is freed when the reads and writes under way end. */
    public CompletableFuture<Void> wipe() {
        CompletableFuture<Void> wiped = CompletableFuture.allOf(lastWipe, allWritten, lastRead)
                .thenCompose(_ -> disk.offLoop(file::size)) // So that their callers have freed the slots.
                .thenCompose(_ -> wipeFreeSlots())
                .thenCompose(_ -> allWritten.thenCompose(_ -> file.sync()))
                .exceptionally(_ -> {
                    blankSlots.clear(); // A sync that fails may drop the zeros, and the next would not say so.
                    throw new ServiceException(Failure.UNAVAILABLE, "cannot write " + NAME);
                });
        lastWipe = wiped.handle((_, _) -> true);
        return wiped;
    }

    private CompletableFuture<?> wipeFreeSlots() {
        int[] used = freeSlots.intStream().filter(slot -> !blankSlots.get(slot)).toArray();
        int[] bad = badSlots.toIntArray();
        freeSlots.removeIf((int slot) -> !blankSlots.get(slot));
        return disk.offLoop(() -> {
                    for (int slot : IntStream.concat(IntStream.of(used), IntStream.of(bad))
                            .toArray()) {
                        file.write((long) slot * SLOT_BYTES, ZEROS, 0, SLOT_BYTES);
                    }
                    return used;
                })
                .whenComplete((_, failure) -> {
                    IntStream.of(used).forEach(slot -> blankSlots.set(slot, failure == null));
                    freeSlots.addElements(freeSlots.size(), used);
                });
    }

    private Optional<Extent> tryWrite(int[] slots, byte[] bytes, int length) {
        var extent = new Extent(slots, length, Checksum.of(bytes, 0, length));
        try {
            transfer(extent, bytes, file::write);
            // What the last slot held before would else be out of a wipe's reach.
            int tail = slots.length * SLOT_BYTES - length;
            if (tail > 0) {
                file.write((slots[slots.length - 1] + 1L) * SLOT_BYTES - tail, ZEROS, 0, tail);
            }
            return Optional.of(extent);
        } catch (IOException e) {
            return Optional.empty();
        }
    }

    /**
     * Reads go one at a time, which bounds their threads and memory. After a failure the extent's slots are never used
     * again.
     */
    CompletableFuture<ByteWriter> read(Extent extent) {
        CompletableFuture<ByteWriter> read = lastRead.thenApply(_ -> borrowBuffer())
                .thenCompose(buffer -> disk.offLoop(() -> readAndCheck(extent, buffer)));
        lastRead = read.handle((_, failure) -> failure != null && badSlots.addAll(IntList.of(extent.slots())));
        return lastRead.thenCompose(_ -> read);
    }

    private ByteWriter readAndCheck(Extent extent, ByteWriter buffer) throws IOException {
        buffer.reserve(extent.length());
        buffer.resize(extent.length());
        transfer(extent, buffer.array(), file::read);
        if (Checksum.of(buffer.array(), 0, buffer.size()) != extent.checksum()) {
            throw new IOException(NAME + " is damaged");
        }
        return buffer;
    }

    /** Last first, so that the next write gets them in their order. */
    void free(Extent extent) {
        for (int i = extent.slots().length - 1; i >= 0; i--) {
            if (!badSlots.contains(extent.slots()[i])) {
                freeSlots.add(extent.slots()[i]);
            }
        }
    }

    /** Makes one call for each run of adjacent slots. */
    private static void transfer(Extent extent, byte[] bytes, Transfer transfer) throws IOException {
        int[] slots = extent.slots();
        for (int first = 0, end = 1; end <= slots.length; end++) {
            if (end == slots.length || slots[end] != slots[end - 1] + 1) {
                int offset = first * SLOT_BYTES;
                int length = Math.min(end * SLOT_BYTES, extent.length()) - offset;
                transfer.run((long) slots[first] * SLOT_BYTES, bytes, offset, length);
                first = end;
            }
        }
    }

    /** Where some bytes went. */
    record Extent(int[] slots, int length, int checksum) {}

    private interface Transfer {
        void run(long position, byte[] bytes, int offset, int length) throws IOException;
    }
}
