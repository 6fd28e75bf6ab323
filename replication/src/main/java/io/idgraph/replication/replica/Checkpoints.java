package io.idgraph.replication.replica;

import io.idgraph.replication.ReplicationSettings;
import io.idgraph.replication.StateMachine;
import io.idgraph.replication.model.CommitPoint;
import io.idgraph.replication.model.Message.Chunk;
import io.idgraph.replication.model.Message.Fetch;
import io.idgraph.replication.storage.GroupStore;
import org.jspecify.annotations.Nullable;

/** Decides when one replica writes or fetches a checkpoint. It never does both at once: they share a file. */
public final class Checkpoints {
    /** A checkpoint is due when the group's own log is this many times the size of the last one. */
    private static final int OWN_LOG_FACTOR = 2;

    /** The same for all the log that the group keeps from being deleted, so that idle groups let go too. */
    private static final int PINNED_LOG_FACTOR = 16;

    private static final int RETRY_SILENCES = 3;

    private final NodeContext context;
    private final GroupStore store;
    private final Replica replica;
    private final Applier applier;
    private final CheckpointServer server;

    private @Nullable CheckpointJob job;
    private @Nullable CheckpointFetch fetch;
    private long weightAtLastJob;
    private long retryAtMillis = Long.MIN_VALUE;

    Checkpoints(NodeContext context, GroupStore store, Replica replica, Applier applier) {
        this.context = context;
        this.store = store;
        this.replica = replica;
        this.applier = applier;
        this.server = new CheckpointServer(context, store);
    }

    public boolean isWriting() {
        return job != null && !job.isOver();
    }

    /** Zero if no checkpoint is due. Otherwise, the higher the sooner. */
    public long urgency() {
        long applied = applier.appliedIndex();
        long last = store.checkpointIndex();
        if (applied <= last || applied < store.log().baseIndex() || isFetching() || context.now() < retryAtMillis) {
            return 0;
        }
        if (replica.rescue().isReopening()) {
            return 0;
        }
        long needed = Math.max(server.wantedIndex(), store.log().baseIndex());
        if (last < needed && needed <= applied) {
            return Long.MAX_VALUE;
        }
        ReplicationSettings settings = context.settings();
        long pinned = context.store().bytesPinnedBy(store, last);
        // The state may have grown by as much as the group has logged, and a first checkpoint has no other guide.
        long likelyBytes = store.checkpointBytes() + store.log().appendedWeight() - weightAtLastJob;
        long pinnedMax = Math.max(settings.checkpointLogBytes(), PINNED_LOG_FACTOR * likelyBytes);
        long ownMax = Math.max(settings.checkpointLogBytes(), OWN_LOG_FACTOR * store.checkpointBytes());
        boolean isDue = pinned > Math.min(pinnedMax, context.store().logBytesMax()) || ownLogWeight() > ownMax;
        return isDue ? pinned + 1 : 0;
    }

    private long ownLogWeight() {
        StateMachine machine = applier.machine();
        return Math.max(store.log().appendedWeight() - weightAtLastJob, machine == null ? 0 : machine.replayBytes());
    }

    public void write() {
        StateMachine machine = applier.machine();
        if (machine != null) {
            writeAs(machine, applier.position());
        }
    }

    void writeAs(StateMachine machine, CommitPoint position) {
        long earlierWeight = weightAtLastJob;
        weightAtLastJob = store.log().appendedWeight();
        long last = store.checkpointIndex();
        boolean isUrgent = last < Math.max(server.wantedIndex(), store.log().baseIndex())
                || context.store().bytesPinnedBy(store, last) > context.store().logBytesMax();
        job = new CheckpointJob(context, store, machine, position, isUrgent, () -> {
            weightAtLastJob = earlierWeight;
            retryAtMillis = context.now() + RETRY_SILENCES * context.settings().silenceMillis();
        });
        job.step();
    }

    /** The log may go up to this index. Followers that lag are waited for, but only while the disk allows it. */
    public long keepAfterIndex() {
        long checkpoint = store.checkpointIndex();
        long kept = Math.min(checkpoint, Math.min(server.oldestServedIndex(), replica.slowestMatchIndex()));
        return context.store().bytesPinnedBy(store, kept) > context.store().logBytesMax() ? checkpoint : kept;
    }

    boolean isFetching() {
        return fetch != null && !fetch.isOver();
    }

    void fetchFrom(String source, long minIndex) {
        if (!isFetching() && context.store().canWrite()) {
            cancelWriting();
            long needed = Math.max(minIndex, Math.max(store.log().baseIndex(), store.checkpointIndex()));
            fetch = new CheckpointFetch(context, replica, source, needed);
            fetch.askNext();
        }
    }

    void serve(String node, Fetch request) {
        server.serve(node, request);
    }

    void received(String node, Chunk chunk) {
        if (fetch != null) {
            fetch.received(node, chunk);
        }
    }

    void heartbeat() {
        server.heartbeat();
        if (fetch != null) {
            fetch.heartbeat();
        }
    }

    void cancelWriting() {
        if (job != null) {
            job.cancel();
            job = null;
        }
    }

    void cancelFetching() {
        if (fetch != null) {
            fetch.cancel();
            fetch = null;
        }
    }
}
