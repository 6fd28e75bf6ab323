package io.idgraph.replication.checkpoint;

import io.idgraph.platform.Disk;
import io.idgraph.platform.Loop;
import io.idgraph.platform.Platform;
import io.idgraph.replication.log.FrameFile;
import io.idgraph.replication.log.IoSteps;
import io.idgraph.replication.log.NodeStore;
import io.idgraph.replication.model.CommitPoint;
import io.idgraph.wire.ByteWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes a checkpoint, taken here or fetched. Callbacks run as tasks of their own, and never after {@link #close}. */
public final class CheckpointWriter {
    private static final Logger LOG = LoggerFactory.getLogger(CheckpointWriter.class);

    /** Syncing as it goes keeps the log's own syncs from queueing behind one huge one. */
    private static final int SYNC_BYTES = 4 << 20;

    private final Loop loop;
    private final Disk disk;
    private final NodeStore store;
    private final int group;
    private final CommitPoint position;
    private final Runnable onFailure;
    private final ByteWriter frame = FrameFile.newFrame();
    private @Nullable CompletableFuture<FrameFile> file;
    private long size;
    private long syncedSize;
    private long countedSize;
    private boolean closed;

    /** The end of the frames of chunks that are in the file. */
    private long readableSize;

    private boolean isFinishing;
    private boolean isDurable;
    private final List<Runnable> readers = new ArrayList<>();

    public CheckpointWriter(Platform platform, NodeStore store, int group, CommitPoint position, Runnable onFailure) {
        this.loop = platform.loop();
        this.disk = platform.disk();
        this.store = store;
        this.group = group;
        this.position = position;
        this.onFailure = onFailure;
    }

    public CommitPoint position() {
        return position;
    }

    public long size() {
        return size;
    }

    /** Where to put the next frame's content. */
    public ByteWriter frame() {
        return frame;
    }

    public int frameBytes() {
        return frame.size() - FrameFile.FRAME_HEADER_BYTES;
    }

    /** Writes what was put in {@link #frame}, if anything, off the loop. Nothing may be put there meanwhile. */
    public void writeFrame(Runnable next) {
        Runnable tellReaders = () -> {
            readableSize = size;
            wakeReaders();
            next.run();
        };
        afterwards(tellReaders, draft().thenCompose(draft -> {
            long offset = size;
            return disk.offLoop(() -> frameBytes() > 0 ? draft.writeFrame(offset, frame) : offset)
                    .thenCompose(end -> IoSteps.start(() -> written(draft, end)));
        }));
    }

    private CompletableFuture<Void> written(FrameFile draft, long end) throws IOException {
        count(end);
        size = end;
        frame.resize(FrameFile.FRAME_HEADER_BYTES);
        if (size - syncedSize < SYNC_BYTES) {
            return CompletableFuture.allOf();
        }
        if (!store.hasSpaceForCheckpoints()) {
            throw new IOException("the last free space is kept for the log");
        }
        syncedSize = size;
        return draft.sync();
    }

    /** Ends the file and makes it the group's checkpoint, durably. */
    public void finish(Runnable whenDurable) {
        isFinishing = true;
        Runnable tellReaders = () -> {
            isDurable = true;
            wakeReaders();
            whenDurable.run();
        };
        Runnable publish = () -> afterwards(
                tellReaders, store.changes().publish(CheckpointFiles.draftName(group), CheckpointFiles.name(group)));
        afterwards(
                publish,
                draft().thenCompose(draft -> append(draft, FrameFile.newFrame()).thenCompose(_ -> draft.sync())));
    }

    /** Whether the draft has its head, and will keep its name until a reader that is opened now has it. */
    boolean mayBeOpened() {
        return readableSize > 0 && !isFinishing && !closed;
    }

    /** Calls back once the frame here is written. The last counts only once the file is the group's checkpoint. */
    void whenReadable(long offset, Runnable read) {
        if (isDurable || (offset < readableSize && !closed)) {
            read.run();
        } else if (!closed) {
            readers.add(() -> whenReadable(offset, read));
        }
    }

    private void wakeReaders() {
        List<Runnable> waiting = List.copyOf(readers);
        readers.clear();
        waiting.forEach(Runnable::run);
    }

    /** Deletes the draft, unless it was finished. */
    public void close() {
        if (!closed) {
            count(0);
            closed = true;
            store.discard(CheckpointFiles.draftName(group));
            if (file != null) {
                file.thenAccept(FrameFile::close);
            }
        }
    }

    private void count(long draftBytes) {
        if (!closed) {
            store.countDraftBytes(draftBytes - countedSize);
            countedSize = draftBytes;
        }
    }

    private CompletableFuture<FrameFile> draft() {
        if (file == null) {
            long salt = loop.random().nextLong();
            size = FrameFile.HEADER_BYTES;
            file = store.changes().run(() -> FrameFile.createStreamed(disk, CheckpointFiles.draftName(group), salt));
            ByteWriter head = position.write(FrameFile.newFrame().i32(group));
            return file.thenCompose(draft -> append(draft, head).thenApply(_ -> draft));
        }
        return file;
    }

    private CompletableFuture<Void> append(FrameFile draft, ByteWriter content) {
        long offset = size;
        return disk.offLoop(() -> draft.writeFrame(offset, content)).thenAccept(end -> size = end);
    }

    private void afterwards(Runnable next, CompletableFuture<Void> step) {
        step.whenComplete((done, failure) -> loop.execute(() -> {
            if (closed) {
                return;
            }
            if (failure == null) {
                next.run();
            } else {
                LOG.warn("Cannot write a checkpoint of group {}: {}", group, IoSteps.describe(failure));
                close();
                onFailure.run();
            }
        }));
    }
}
