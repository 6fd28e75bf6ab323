package io.idgraph.replication.checkpoint;

import io.idgraph.replication.StateMachine;
import io.idgraph.replication.log.GroupStore;
import io.idgraph.replication.model.CommitPoint;
import io.idgraph.replication.node.NodeContext;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes one checkpoint in steps, resting between them to keep to its {@link CheckpointPace}. */
final class CheckpointJob {
    private static final Logger LOG = LoggerFactory.getLogger(CheckpointJob.class);
    private static final long LOGGED_FROM_BYTES = 256 << 20;
    private static final int FRAME_BYTES = 256 << 10;
    private static final int STEP_CHUNKS = 256;

    private final NodeContext context;
    private final GroupStore store;
    private final CheckpointWriter writer;
    private final CheckpointPace pace;
    private final Runnable onSuccess;
    private final Runnable onFailure;
    private final Runnable onOpened;
    private final long beganMillis;
    private StateMachine.@Nullable Opening opening;
    private StateMachine.@Nullable Snapshot snapshot;
    private boolean over;

    CheckpointJob(
            NodeContext context,
            GroupStore store,
            StateMachine.Opening opening,
            CommitPoint position,
            CheckpointPace pace,
            Runnable onOpened,
            Runnable onSuccess,
            Runnable onFailure) {
        this.context = context;
        this.store = store;
        this.pace = pace;
        this.onSuccess = onSuccess;
        this.onFailure = onFailure;
        this.opening = opening;
        this.onOpened = onOpened;
        beganMillis = context.now();
        this.writer = new CheckpointWriter(context.platform(), context.store(), store.id(), position, this::failed);
    }

    CheckpointWriter writer() {
        return writer;
    }

    boolean isOver() {
        return over;
    }

    boolean isOpening() {
        return opening != null;
    }

    void step() {
        if (snapshot != null) {
            copySome(snapshot);
        } else if (opening != null) {
            snapshot = opening.step();
            if (snapshot != null) {
                opening = null;
                onOpened.run();
            }
            context.loop().execute(this::step); // No rest, since the group's entries wait.
        }
    }

    private void copySome(StateMachine.Snapshot source) {
        long started = context.loop().nanoTime();
        int chunks = 0;
        do {
            byte[] chunk = source.next();
            if (chunk == null) {
                closeSnapshot();
            } else if (StateMachine.Snapshot.isNotYet(chunk)) {
                break;
            } else {
                writer.frame().blob(chunk);
            }
        } while (snapshot != null
                && ++chunks < STEP_CHUNKS
                && writer.frameBytes() < FRAME_BYTES
                && context.loop().nanoTime() - started < pace.stepNanos());
        long nextMillis = context.now() + Math.max(1, pace.worked(context.loop().nanoTime() - started));
        if (snapshot != null && chunks < STEP_CHUNKS && writer.frameBytes() < FRAME_BYTES) {
            restUntil(nextMillis);
        } else {
            writer.writeFrame(snapshot != null ? () -> restUntil(nextMillis) : this::finish);
        }
    }

    private void restUntil(long millis) {
        context.loop().schedule(Math.max(0, millis - context.now()), this::step);
    }

    void cancel() {
        over = true;
        if (opening != null) {
            opening.cancel();
            opening = null;
        }
        closeSnapshot();
        writer.close();
    }

    private void finish() {
        writer.finish(() -> {
            cancel();
            store.checkpointed(writer.position(), writer.size());
            if (writer.size() >= LOGGED_FROM_BYTES) {
                LOG.info(
                        "Wrote a checkpoint of group {}: {} MiB in {} ms",
                        store.id(),
                        writer.size() >> 20,
                        context.now() - beganMillis);
            }
            onSuccess.run();
        });
    }

    private void failed() {
        cancel();
        onFailure.run();
    }

    private void closeSnapshot() {
        if (snapshot != null) {
            snapshot.close();
            snapshot = null;
        }
    }
}
