package io.idgraph.replication.checkpoint;

import io.idgraph.replication.StateMachine;
import io.idgraph.replication.log.BackgroundIo;
import io.idgraph.replication.log.NodeStore;
import io.idgraph.replication.model.CommitPoint;
import io.idgraph.replication.node.NodeContext;
import io.idgraph.wire.ByteReader;
import java.io.IOException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Feeds a group's checkpoint to a new state machine. Each frame is read off the loop while the last is restored. A node that
 * serves gives it only what its loop can spare.
 */
public final class CheckpointLoad {
    private final NodeContext context;
    private final CheckpointPace pace = new CheckpointPace();
    private final BackgroundIo io;
    private final Runnable onReady;
    private @Nullable CheckpointReader reader;
    private boolean isClosed;
    private byte @Nullable [] frame;
    private @Nullable IOException failure;
    private long offset;
    private long adjustAtMillis = Long.MIN_VALUE;
    private boolean isResting;

    /** The callback says that {@link #isReady} has come true. */
    public CheckpointLoad(NodeContext context, int group, Runnable onReady) {
        NodeStore store = context.store();
        this.context = context;
        this.io = store.io();
        this.onReady = onReady;
        io.await(CheckpointReader.open(store, CheckpointFiles.name(group), group), this::opened, this::failed);
    }

    /** Known once a frame has been restored. */
    public CommitPoint position() {
        return Objects.requireNonNull(reader).position();
    }

    public boolean isReady() {
        return (frame != null && !isResting) || failure != null;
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
        long started = context.loop().nanoTime();
        for (ByteReader in = new ByteReader(chunks); in.hasMore(); ) {
            machine.restore(in.blob());
        }
        if (!context.availability().isLoading()) {
            restAfter(context.loop().nanoTime() - started);
        }
        return chunks.length == 0;
    }

    private void restAfter(long nanos) {
        long millis = pace.worked(nanos);
        if (context.now() >= adjustAtMillis) {
            adjustAtMillis = context.now() + context.settings().heartbeatMillis();
            pace.adjustForLoading(context.loop().nanoTime(), context.loop().cpuNanos());
        }
        isResting = millis > 0;
        if (isResting) {
            context.loop().schedule(millis, () -> {
                isResting = false;
                onReady.run();
            });
        }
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
