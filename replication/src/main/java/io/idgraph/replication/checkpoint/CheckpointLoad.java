package io.idgraph.replication.checkpoint;

import io.idgraph.replication.Attachment;
import io.idgraph.replication.StateMachine;
import io.idgraph.replication.log.FrameFile;
import io.idgraph.replication.log.NodeStore;
import io.idgraph.replication.model.CommitPoint;
import io.idgraph.wire.ByteReader;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Feeds a group's checkpoint to a new state machine. Each frame is read off the loop while the last is restored. */
public final class CheckpointLoad {
    private final NodeStore store;
    private final CheckpointReader reader;
    private final Runnable onReady;
    private byte @Nullable [] frame;
    private @Nullable IOException failure;
    private int attached;
    private long offset;

    /** The callback says that {@link #isReady} has come true. */
    public CheckpointLoad(NodeStore store, int group, Runnable onReady) throws IOException {
        this.store = store;
        this.reader = CheckpointReader.open(store.io().disk(), group);
        store.attachments().hold(reader.attachments());
        this.onReady = onReady;
        this.offset = reader.firstOffset();
        readAhead();
    }

    public CommitPoint position() {
        return reader.position();
    }

    public boolean isReady() {
        return frame != null || failure != null;
    }

    /** Returns whether that was the end. */
    public boolean restoreFrame(StateMachine machine) throws IOException {
        if (failure != null) {
            throw failure;
        }
        byte[] chunks = Objects.requireNonNull(frame);
        frame = null;
        if (attached < reader.attachments().size()) {
            machine.attach(reader.attachments().get(attached++), chunks);
            readAhead();
            return false;
        }
        if (chunks.length > 0) {
            offset = FrameFile.offsetAfter(offset, chunks);
            readAhead();
        }
        for (ByteReader in = new ByteReader(chunks); in.hasMore(); ) {
            machine.restore(in.blob());
        }
        return chunks.length == 0;
    }

    public void close() {
        reader.close();
        store.attachments().release(reader.attachments());
    }

    private void readAhead() {
        Consumer<byte[]> then = read -> {
            frame = read;
            onReady.run();
        };
        Consumer<IOException> otherwise = thrown -> {
            failure = thrown;
            onReady.run();
        };
        if (attached < reader.attachments().size()) {
            Attachment next = reader.attachments().get(attached);
            store.attachments().read(List.of(next), files -> checkedSummary(next, files.getFirst()), then, otherwise);
        } else {
            long at = offset;
            store.io().run(() -> reader.readFrame(at), then, otherwise);
        }
    }

    /** Damage is best found now, while the other replicas can make it good. */
    private static byte[] checkedSummary(Attachment attachment, FrameFile file) throws IOException {
        for (long at = FrameFile.HEADER_BYTES; at < attachment.summaryOffset(); ) {
            at = FrameFile.offsetAfter(at, file.readFrame(at));
        }
        return file.readFrame(attachment.summaryOffset());
    }
}
