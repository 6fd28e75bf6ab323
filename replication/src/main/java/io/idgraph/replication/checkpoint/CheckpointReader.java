package io.idgraph.replication.checkpoint;

import io.idgraph.platform.Disk;
import io.idgraph.platform.DiskFile;
import io.idgraph.replication.log.CorruptFileException;
import io.idgraph.replication.log.FrameFile;
import io.idgraph.replication.model.CommitPoint;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.MalformedException;
import java.io.IOException;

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
        return opening(disk, group).call();
    }

    /** Takes hold of the present file, which may be deleted or replaced next. The result reads its head, off the loop. */
    static Disk.Blocking<CheckpointReader> opening(Disk disk, int group) throws IOException {
        String name = CheckpointFiles.name(group);
        DiskFile file = disk.open(name);
        return () -> readHead(FrameFile.of(file, name), group);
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
