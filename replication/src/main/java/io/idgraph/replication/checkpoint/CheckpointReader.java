package io.idgraph.replication.checkpoint;

import io.idgraph.platform.Disk;
import io.idgraph.replication.log.CorruptFileException;
import io.idgraph.replication.log.FrameFile;
import io.idgraph.replication.log.NodeStore;
import io.idgraph.replication.model.CommitPoint;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.MalformedException;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;

/**
 * Reads a checkpoint: a frame with its group and position, then frames of the state machine's chunks, then an empty
 * frame. It stays readable after a newer checkpoint has replaced it.
 */
public final class CheckpointReader implements AutoCloseable {
    private final FrameFile file;
    private final CommitPoint position;
    private final long firstOffset;

    private CheckpointReader(FrameFile file, CommitPoint position, long firstOffset) {
        this.file = file;
        this.position = position;
        this.firstOffset = firstOffset;
    }

    public static CheckpointReader open(Disk disk, int group) throws IOException {
        return open(disk, CheckpointFiles.name(group), group);
    }

    /** Opens it off the loop, and before any later delete or rename. */
    static CompletableFuture<CheckpointReader> open(NodeStore store, String name, int group) {
        Disk disk = store.io().disk();
        return store.changes().run(() -> open(disk, name, group));
    }

    private static CheckpointReader open(Disk disk, String name, int group) throws IOException {
        if (!disk.list().contains(name)) {
            throw new CorruptFileException("the file is missing"); // Opening would create it.
        }
        return readHead(FrameFile.open(disk, name), group);
    }

    private static CheckpointReader readHead(FrameFile file, int group) throws IOException {
        try {
            byte[] frame = file.readFrame(FrameFile.HEADER_BYTES);
            ByteReader in = new ByteReader(frame);
            if (in.i32() != group) {
                throw new CorruptFileException("it belongs to another group");
            }
            return new CheckpointReader(file, CommitPoint.read(in), offsetAfter(FrameFile.HEADER_BYTES, frame));
        } catch (IOException e) {
            file.close();
            throw e;
        } catch (MalformedException e) {
            file.close();
            throw new CorruptFileException("not a checkpoint");
        }
    }

    public static long offsetAfter(long offset, byte[] frame) {
        return offset + FrameFile.FRAME_HEADER_BYTES + frame.length;
    }

    public CommitPoint position() {
        return position;
    }

    /** Tells this file from any other checkpoint, even one of the same position. */
    public long fileId() {
        return file.salt();
    }

    /** Of the first frame of chunks. */
    public long firstOffset() {
        return firstOffset;
    }

    /** Chunks, each as a blob. Empty at the end. */
    public byte[] readFrame(long offset) throws IOException {
        return file.readFrame(offset);
    }

    long size() throws IOException {
        return file.size();
    }

    @Override
    public void close() {
        file.close();
    }
}
