package io.idgraph.cluster.history;

import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.ServiceException;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs of bytes that are kept in the scratch file until it is closed. Short ones share a slot. */
public final class Spool {
    private final ScratchFile scratch;
    private final List<Sheet> sheets = new ArrayList<>();

    public Spool(ScratchFile scratch) {
        this.scratch = scratch;
    }

    /** Incomplete while the disk is behind. */
    public CompletableFuture<Void> caughtUp() {
        return scratch.caughtUp();
    }

    /** Gives the way to read them back. */
    public Supplier<CompletableFuture<ByteReader>> add(ByteWriter bytes) {
        if (sheets.isEmpty() || sheets.getLast().isFull) {
            sheets.add(new Sheet());
        }
        Sheet sheet = sheets.getLast();
        ByteWriter buffer = Objects.requireNonNull(sheet.inMemory);
        int offset = buffer.size();
        int length = bytes.size();
        buffer.raw(bytes.array(), 0, length);
        if (buffer.size() >= ScratchFile.SLOT_BYTES) {
            sheet.moveToDisk();
        }
        return () -> sheet.read().thenApply(array -> new ByteReader(array, offset, length));
    }

    /** A read that is under way may fail. */
    public void close() {
        sheets.forEach(Sheet::free);
        sheets.clear();
        Futures.detach(scratch.wipe()); // The archive has values that the nodes have purged.
    }

    private final class Sheet {
        /** Until the disk has it. */
        private @Nullable ByteWriter inMemory = new ByteWriter();

        private ScratchFile.@Nullable Extent onDisk;
        private boolean isFull;
        private boolean isFreed;

        void moveToDisk() {
            isFull = true;
            ByteWriter buffer = Objects.requireNonNull(inMemory);
            scratch.write(buffer.array(), buffer.size(), extent -> {
                onDisk = extent;
                inMemory = null;
                if (isFreed) {
                    scratch.free(extent);
                }
            });
        }

        CompletableFuture<byte[]> read() {
            if (inMemory != null) {
                return CompletableFuture.completedFuture(inMemory.array());
            }
            return isFreed
                    ? ServiceException.failed(Failure.CONFLICT, "the archived log has been closed")
                    : scratch.read(Objects.requireNonNull(onDisk))
                            .thenApply(ByteWriter::toBytes)
                            .exceptionally(_ -> {
                                throw new ServiceException(Failure.CONFLICT, "this node cannot read its scratch file");
                            });
        }

        void free() {
            isFreed = true;
            if (onDisk != null) {
                scratch.free(onDisk);
            }
        }
    }
}
