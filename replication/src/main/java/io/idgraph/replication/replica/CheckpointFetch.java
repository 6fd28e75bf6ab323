package io.idgraph.replication.replica;

import io.idgraph.replication.model.CommitPoint;
import io.idgraph.replication.model.Message.Chunk;
import io.idgraph.replication.model.Message.Fetch;
import io.idgraph.replication.storage.CheckpointWriter;
import io.idgraph.wire.ByteReader;
import org.jspecify.annotations.Nullable;

/** Pulls a checkpoint from another replica, one frame at a time, at the node's pace. */
final class CheckpointFetch {
    private static final int GIVE_UP_AFTER_SILENCES = 3;

    private final NodeContext context;
    private final Replica replica;
    private final String source;
    private final long minIndex;

    private @Nullable CheckpointWriter writer;
    private long fileId;
    private long offset;
    private boolean awaitingChunk;
    private long firstAskedAt;
    private long lastAskedAt;
    private boolean over;

    CheckpointFetch(NodeContext context, Replica replica, String source, long minIndex) {
        this.context = context;
        this.replica = replica;
        this.source = source;
        this.minIndex = minIndex;
    }

    boolean isOver() {
        return over;
    }

    void askNext() {
        if (!over) {
            awaitingChunk = true;
            firstAskedAt = context.now();
            ask();
        }
    }

    void heartbeat() {
        long silence = context.settings().silenceMillis();
        if (!awaitingChunk || over) {
            return;
        }
        if (context.now() - firstAskedAt > GIVE_UP_AFTER_SILENCES * silence) {
            cancel();
        } else if (offset == 0 || context.now() - lastAskedAt > silence / 2) {
            ask();
        }
    }

    void received(String node, Chunk chunk) {
        if (over || !awaitingChunk || !node.equals(source) || chunk.offset() != offset) {
            return;
        }
        if (writer == null) {
            begin(chunk);
        } else if (chunk.fileId() == fileId) {
            write(writer, chunk);
        }
    }

    void cancel() {
        over = true;
        if (writer != null) {
            writer.close();
        }
    }

    private void ask() {
        lastAskedAt = context.now();
        replica.send(source, new Fetch(minIndex, fileId, offset));
    }

    private void begin(Chunk chunk) {
        CommitPoint position = CommitPoint.read(new ByteReader(chunk.frame()));
        if (position.index() >= minIndex && !position.members().voters().isEmpty()) {
            writer = new CheckpointWriter(context.platform(), context.store(), replica.id(), position, this::cancel);
            fileId = chunk.fileId();
            offset = chunk.nextOffset();
            askNext();
        }
    }

    private void write(CheckpointWriter target, Chunk chunk) {
        // Once on disk it would have a good checksum, and stop this node at every start.
        for (ByteReader blobs = new ByteReader(chunk.frame()); blobs.hasMore(); ) {
            blobs.skip(blobs.count());
        }
        awaitingChunk = false;
        offset = chunk.nextOffset();
        if (chunk.frame().length == 0) {
            target.finish(() -> {
                cancel();
                replica.install(target.position(), target.size());
            });
        } else {
            target.frame().raw(chunk.frame());
            target.writeFrame(() -> {
                long delay = context.fetchPace().delayAfter(chunk.frame().length, firstAskedAt, context.now());
                context.loop().schedule(delay, this::askNext);
            });
        }
    }
}
