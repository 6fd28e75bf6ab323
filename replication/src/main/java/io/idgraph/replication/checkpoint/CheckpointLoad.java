package io.idgraph.replication.checkpoint;

import io.idgraph.replication.StateMachine;
import io.idgraph.replication.log.BackgroundIo;
import io.idgraph.replication.log.NodeStore;
import io.idgraph.replication.model.CommitPoint;
import io.idgraph.wire.ByteReader;
import java.io.IOException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Feeds a group's checkpoint to a new state machine. Each frame is read off the loop while the last is restored. */
public final class CheckpointLoad {
    private final BackgroundIo io;
    private final Runnable onReady;
    private @Nullable CheckpointReader reader;
    private boolean isClosed;
    private byte @Nullable [] frame;
    private @Nullable IOException failure;
    private long offset;

    /** The callback says that {@link #isReady} has come true. */
    public CheckpointLoad(NodeStore store, int group, Runnable onReady) {
        this.io = store.io();
        this.onReady = onReady;
        io.await(CheckpointReader.open(store, CheckpointFiles.name(group), group), this::opened, this::failed);
    }

    /** Known once a frame has been restored. */
    public CommitPoint position() {
        return Objects.requireNonNull(reader).position();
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
        if (chunks.length > 0) {
            offset = CheckpointReader.offsetAfter(offset, chunks);
            readAhead();
        }
        for (ByteReader in = new ByteReader(chunks); in.hasMore(); ) {
            machine.restore(in.blob());
        }
        return chunks.length == 0;
    }

    public void close() {
        isClosed = true;
        if (reader != null) {
            reader.close();
        }
    }

    private void opened(CheckpointReader opened) {
        if (isClosed) {
            opened.close();
        } else {
            reader = opened;
            offset = opened.firstOffset();
            readAhead();
        }
    }

    private void failed(IOException thrown) {
        failure = thrown;
        onReady.run();
    }

    private void readAhead() {
        long at = offset;
        CheckpointReader source = Objects.requireNonNull(reader);
        io.run(
                () -> source.readFrame(at),
                read -> {
                    frame = read;
                    onReady.run();
                },
                this::failed);
    }
}
