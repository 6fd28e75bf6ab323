package io.idgraph.replication.checkpoint;

import io.idgraph.platform.Disk;
import io.idgraph.replication.Attachment;
import io.idgraph.replication.log.CorruptFileException;
import io.idgraph.replication.log.FrameFile;
import io.idgraph.replication.model.CommitPoint;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.MalformedException;
import java.io.IOException;
import java.util.List;

/**
 * Reads a checkpoint: a frame with its group, position and attachments, then frames of the state machine's chunks, then an empty
 * frame. It stays readable after a newer checkpoint has replaced it.
 */
public final class CheckpointReader implements AutoCloseable {
    private final FrameFile file;
    private final CommitPoint position;
    private final List<Attachment> attachments;
    private final long firstOffset;

    private CheckpointReader(FrameFile file, CommitPoint position, List<Attachment> attachments, long firstOffset) {
        this.attachments = attachments;
        this.file = file;
        this.position = position;
        this.firstOffset = firstOffset;
    }

    public static CheckpointReader open(Disk disk, int group) throws IOException {
        FrameFile file = FrameFile.open(disk, CheckpointFiles.name(group));
        try {
            byte[] frame = file.readFrame(FrameFile.HEADER_BYTES);
            ByteReader in = new ByteReader(frame);
            if (in.i32() != group) {
                throw new CorruptFileException("it belongs to another group");
            }
            CommitPoint position = CommitPoint.read(in);
            // Versions 1 and 2 have none.
            List<Attachment> attachments = in.hasMore() ? in.list(Attachment::read) : List.of();
            return new CheckpointReader(
                    file, position, attachments, FrameFile.offsetAfter(FrameFile.HEADER_BYTES, frame));
        } catch (IOException e) {
            file.close();
            throw e;
        } catch (MalformedException e) {
            file.close();
            throw new CorruptFileException("not a checkpoint");
        }
    }

    public List<Attachment> attachments() {
        return attachments;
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
