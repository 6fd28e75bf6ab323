package io.idgraph.replication.checkpoint;

import io.idgraph.replication.Attachment;
import io.idgraph.replication.log.Attachments;
import io.idgraph.replication.log.FrameFile;
import io.idgraph.replication.log.NodeStore;
import io.idgraph.wire.ByteWriter;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;

/**
 * A checkpoint as another replica gets it: the chunks of its attachments and then its own, as if they were one file.
 * Offsets here count from 1 through all of them.
 */
final class Download {
    static final long FIRST_OFFSET = 1;
    private static final int PIECE_BYTES_WANTED = 256 << 10;

    /** Chunks, each as a blob. There are none at the end. */
    record Piece(byte[] chunks, long nextOffset) {}

    private final NodeStore store;
    private final CheckpointReader reader;
    long usedAtMillis;

    Download(NodeStore store, CheckpointReader reader) {
        this.store = store;
        this.reader = reader;
        store.attachments().hold(reader.attachments());
    }

    CheckpointReader reader() {
        return reader;
    }

    void read(long offset, Consumer<Piece> then, Consumer<IOException> inAttachment, Consumer<IOException> otherwise) {
        long start = FIRST_OFFSET;
        for (Attachment attachment : reader.attachments()) {
            long shift = start - FrameFile.HEADER_BYTES;
            start = attachment.summaryOffset() + shift;
            if (offset < start) {
                Attachments.Reading<Piece> frames = files -> {
                    var chunks = new ByteWriter();
                    long at = offset - shift;
                    while (at < attachment.summaryOffset() && chunks.size() < PIECE_BYTES_WANTED) {
                        byte[] frame = files.getFirst().readFrame(at);
                        chunks.raw(frame);
                        at = FrameFile.offsetAfter(at, frame);
                    }
                    return new Piece(chunks.toBytes(), at + shift);
                };
                store.attachments().read(List.of(attachment), frames, then, inAttachment);
                return;
            }
        }
        long at = offset - start + reader.firstOffset();
        store.io()
                .run(
                        () -> reader.readFrame(at),
                        frame -> then.accept(new Piece(frame, FrameFile.offsetAfter(offset, frame))),
                        otherwise);
    }

    void close() {
        reader.close();
        store.attachments().release(reader.attachments());
    }
}
