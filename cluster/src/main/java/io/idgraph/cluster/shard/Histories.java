package io.idgraph.cluster.shard;

import io.idgraph.cluster.history.Cut;
import io.idgraph.cluster.history.History;
import io.idgraph.cluster.history.HistoryRecord;
import io.idgraph.cluster.history.LogEntry;
import io.idgraph.cluster.state.IdGap;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.policy.Policy;
import io.idgraph.graph.result.Changes;
import io.idgraph.graph.result.Decided;
import io.idgraph.wire.ByteWriter;
import java.util.function.Consumer;
import java.util.function.IntPredicate;

/** Records what a shard's tenants did: the events, and the changes to profiles. */
public final class Histories {
    /** Changes are weighed in bytes, and one takes about this many. */
    public static final int BYTES_PER_CHANGE = 64;

    private static final int RECORD_BYTES_WANTED = 128 << 10;

    private final History log;
    private final History changes;
    private long work;

    /** A tenant that awaits recovery is rebuilt from its log and changes, so they do not expire. */
    Histories(ShardContext context, IntPredicate awaitsRecovery, Consumer<Throwable> onDamage) {
        long eventsKept = context.settings().eventsKept();
        log = new History(context.scratch(), eventsKept, Cut::ofEvents, awaitsRecovery, onDamage);
        changes =
                new History(context.scratch(), eventsKept * BYTES_PER_CHANGE, Cut::ofChanges, awaitsRecovery, onDamage);
    }

    public History log() {
        return log;
    }

    public History changes() {
        return changes;
    }

    /** The rules' work on all that has been recorded since the replica started. */
    long work() {
        return work;
    }

    void countWork(long done) {
        work += done;
    }

    void dropThrough(int tenant, long position) {
        log.dropThrough(tenant, position);
        changes.dropThrough(tenant, position);
    }

    /** A batch may be decided in several pieces. It enters the log with the last. */
    void decided(int tenant, EventBatch batch, int firstEvent, Decided piece, IdGap gap) {
        long lastPosition = piece.firstPosition() + piece.eventCount() - 1;
        // Under the position of their last change, which is all that a reader who has them knows.
        Changes.forEachRun(piece.changes(), RECORD_BYTES_WANTED, (run, position) -> {
            if (run.remaining() > Changes.AT_ONCE_BYTES_MAX) {
                changes.dropThrough(tenant, position);
            } else {
                changes.append(new HistoryRecord(tenant, position, run.remaining(), run));
            }
        });
        if (firstEvent + piece.eventCount() == batch.count()) {
            ByteWriter content = LogEntry.encode(batch, gap.takeUnloggedEnd());
            appendToLog(tenant, lastPosition, batch.count(), content);
        }
    }

    void policyChanged(int tenant, long position, Policy policy, boolean isUpgrade) {
        appendToLog(tenant, position, 1, LogEntry.encode(policy, isUpgrade));
    }

    void close() {
        log.close();
        changes.close();
    }

    private void appendToLog(int tenant, long lastPosition, int events, ByteWriter content) {
        log.append(new HistoryRecord(tenant, lastPosition, events, content.reader()));
    }
}
