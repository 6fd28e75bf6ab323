package io.idgraph.replication.checkpoint;

import io.idgraph.replication.model.CommitPoint;
import io.idgraph.replication.model.Message.CheckpointChunk;
import io.idgraph.replication.model.Message.FetchCheckpoint;
import io.idgraph.replication.node.NodeContext;
import io.idgraph.wire.ByteReader;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Pulls a checkpoint from another replica, at the node's pace. It asks for each frame, though the source may have sent it already. */
final class CheckpointFetch {
    private static final int GIVE_UP_AFTER_SILENCES = 3;

    /** A long copy has more to lose, so it waits longer by this part of its time so far. */
    private static final int PATIENCE_FRACTION = 4;

    private final NodeContext context;
    private final int group;
    private final CheckpointOwner owner;
    private final LeaseRequests leases;
    private final String source;
    private final long minIndex;
    private final long beganAt;

    /** By offset. */
    private final Map<Long, CheckpointChunk> early = new HashMap<>();

    private @Nullable CheckpointWriter writer;
    private long fileId;
    private long offset;
    private boolean awaitingChunk;
    private boolean isWriting;
    private byte @Nullable [] unwritten;
    private long firstAskedAt;
    private long lastAskedAt;
    private boolean over;

    CheckpointFetch(
            NodeContext context, int group, CheckpointOwner owner, LeaseRequests leases, String source, long minIndex) {
        this.context = context;
        this.group = group;
        this.owner = owner;
        this.leases = leases;
        this.source = source;
        this.minIndex = minIndex;
        beganAt = context.now();
    }

    boolean isOver() {
        return over;
    }

    boolean isReceiving() {
        return !over && writer != null;
    }

    void askNext() {
        if (!over) {
            awaitingChunk = true;
            firstAskedAt = context.now();
            ask();
            CheckpointChunk waiting = early.remove(offset);
            if (waiting != null) {
                received(source, waiting);
            }
        }
    }

    void heartbeat() {
        long silence = context.settings().silenceMillis();
        if (!awaitingChunk || over) {
            return;
        }
        long patience = GIVE_UP_AFTER_SILENCES * silence + (firstAskedAt - beganAt) / PATIENCE_FRACTION;
        if (context.now() - firstAskedAt > Math.min(patience, CheckpointServer.IDLE_SILENCES_MAX * silence)) {
            cancel();
        } else if (offset == 0 || context.now() - lastAskedAt > silence / 2) {
            ask();
        }
    }

    void received(String node, CheckpointChunk chunk) {
        long ahead = chunk.offset() - offset;
        if (over || !node.equals(source) || (writer != null && chunk.fileId() != fileId) || ahead < 0) {
            return;
        }
        boolean isAwaited = awaitingChunk && ahead == 0;
        if (writer == null) {
            if (isAwaited) {
                begin(chunk);
            }
        } else if (isAwaited) {
            take(writer, chunk);
        } else if (ahead <= CheckpointServer.BYTES_AHEAD) {
            early.put(chunk.offset(), chunk);
        }
    }

    void cancel() {
        over = true;
        early.clear();
        if (writer != null) {
            writer.close();
        }
    }

    private void ask() {
        lastAskedAt = context.now();
        context.send(source, group, new FetchCheckpoint(minIndex, fileId, offset));
    }

    private void begin(CheckpointChunk chunk) {
        CommitPoint position = CommitPoint.read(new ByteReader(chunk.frame()));
        if (position.index() >= minIndex && !position.members().voters().isEmpty()) {
            writer = new CheckpointWriter(context.platform(), context.store(), group, position, this::cancel);
            fileId = chunk.fileId();
            offset = chunk.nextOffset();
            askNext();
        }
    }

    private void take(CheckpointWriter target, CheckpointChunk chunk) {
        // Once on disk it would have a good checksum, and stop this node at every start.
        for (ByteReader blobs = new ByteReader(chunk.frame()); blobs.hasMore(); ) {
            blobs.skip(blobs.count());
        }
        awaitingChunk = false;
        offset = chunk.nextOffset();
        leases.fetched(source, target.position(), chunk.frame().length);
        unwritten = chunk.frame();
        writeNext(target);
    }

    private void writeNext(CheckpointWriter target) {
        byte[] frame = unwritten;
        if (frame == null || isWriting) {
            return;
        }
        unwritten = null;
        isWriting = true;
        if (frame.length == 0) {
            target.finish(() -> {
                cancel();
                owner.install(target.position(), target.size());
            });
            return;
        }
        target.frame().raw(frame);
        target.writeFrame(() -> {
            isWriting = false;
            writeNext(target);
        });
        context.loop()
                .schedule(context.fetchRate().delayAfter(frame.length, firstAskedAt, context.now()), this::askNext);
    }
}
