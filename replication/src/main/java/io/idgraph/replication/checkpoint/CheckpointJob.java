package io.idgraph.replication.checkpoint;

import io.idgraph.replication.StateMachine;
import io.idgraph.replication.log.GroupStore;
import io.idgraph.replication.model.CommitPoint;
import io.idgraph.replication.node.NodeContext;
import java.util.function.Supplier;

/** Writes one checkpoint in steps, resting between them to keep to its {@link CheckpointPace}. */
final class CheckpointJob {
    private static final int FRAME_BYTES = 256 << 10;
    private static final int STEP_CHUNKS = 256;
    private static final long NANOS_PER_MILLI = 1_000_000;

    private final NodeContext context;
    private final GroupStore store;
    private final StateMachine.Snapshot snapshot;
    private final CheckpointWriter writer;
    private final Supplier<CheckpointPace> paces;
    private final Runnable onFailure;
    private boolean snapshotOpen = true;
    private boolean over;
    private long owedNanos;

    CheckpointJob(
            NodeContext context,
            GroupStore store,
            StateMachine machine,
            CommitPoint position,
            Supplier<CheckpointPace> paces,
            Runnable onFailure) {
        this.context = context;
        this.store = store;
        this.paces = paces;
        this.onFailure = onFailure;
        this.snapshot = machine.snapshot();
        this.writer = new CheckpointWriter(context.platform(), context.store(), store.id(), position, this::failed);
    }

    boolean isOver() {
        return over;
    }

    void step() {
        if (over) {
            return;
        }
        CheckpointPace pace = paces.get();
        long started = context.loop().nanoTime();
        int chunks = 0;
        do {
            byte[] chunk = snapshot.next();
            if (chunk == null) {
                closeSnapshot();
            } else if (StateMachine.Snapshot.isNotYet(chunk)) {
                break;
            } else {
                writer.frame().blob(chunk);
            }
        } while (snapshotOpen
                && ++chunks < STEP_CHUNKS
                && writer.frameBytes() < FRAME_BYTES
                && context.loop().nanoTime() - started < pace.stepNanos());
        owedNanos += pace.restNanosAfter(context.loop().nanoTime() - started);
        if (snapshotOpen && chunks < STEP_CHUNKS && writer.frameBytes() < FRAME_BYTES) {
            rest();
        } else {
            writer.writeFrame(snapshotOpen ? this::rest : this::finish);
        }
    }

    private void rest() {
        long millis = Math.max(1, owedNanos / NANOS_PER_MILLI);
        owedNanos %= NANOS_PER_MILLI;
        context.loop().schedule(millis, this::step);
    }

    void cancel() {
        over = true;
        closeSnapshot();
        writer.close();
    }

    private void finish() {
        writer.finish(() -> {
            cancel();
            store.checkpointed(writer.position(), writer.size());
        });
    }

    private void failed() {
        cancel();
        onFailure.run();
    }

    private void closeSnapshot() {
        if (snapshotOpen) {
            snapshotOpen = false;
            snapshot.close();
        }
    }
}
