package io.idgraph.replication.checkpoint;

import io.idgraph.replication.StateMachine;
import io.idgraph.replication.log.GroupStore;
import io.idgraph.replication.model.CommitPoint;
import io.idgraph.replication.node.NodeContext;
import org.jspecify.annotations.Nullable;

/** Writes one checkpoint in steps, resting between them to keep to its {@link CheckpointPace}. */
final class CheckpointJob {
    private static final int FRAME_BYTES = 256 << 10;
    private static final int STEP_CHUNKS = 256;
    private static final long NANOS_PER_MILLI = 1_000_000;

    /** A step in which the process was paused must not be followed by twenty times that pause. */
    private static final long REST_MILLIS_MAX = 100;

    private final NodeContext context;
    private final GroupStore store;
    private final CheckpointWriter writer;
    private final CheckpointPace pace;
    private final Runnable onSuccess;
    private final Runnable onFailure;
    private final Runnable onOpened;
    private StateMachine.@Nullable Opening opening;
    private StateMachine.@Nullable Snapshot snapshot;
    private boolean over;
    private long owedNanos;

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
        this.writer = new CheckpointWriter(context.platform(), context.store(), store.id(), position, this::failed);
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
        owedNanos += pace.worked(context.loop().nanoTime() - started);
        if (snapshot != null && chunks < STEP_CHUNKS && writer.frameBytes() < FRAME_BYTES) {
            rest();
        } else {
            writer.writeFrame(snapshot != null ? this::rest : this::finish);
        }
    }

    private void rest() {
        long millis = Math.clamp(owedNanos / NANOS_PER_MILLI, 1, REST_MILLIS_MAX);
        owedNanos %= NANOS_PER_MILLI;
        context.loop().schedule(millis, this::step);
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
