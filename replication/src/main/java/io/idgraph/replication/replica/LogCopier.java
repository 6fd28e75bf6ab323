package io.idgraph.replication.replica;

import io.idgraph.replication.log.GroupLog;
import io.idgraph.replication.log.GroupStore;
import io.idgraph.replication.log.StoredEntry;
import io.idgraph.replication.model.Entry;
import io.idgraph.replication.model.EntryId;
import io.idgraph.replication.model.Message.Pull;
import io.idgraph.replication.model.Message.Pulled;
import io.idgraph.replication.model.ReplicaState;
import io.idgraph.replication.node.NodeContext;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Catches a forgetful replica up while there is no leader to do it, and none can be elected without its vote. It copies
 * from any replica whose log reaches its floor. No commit has counted on the entries that this overwrites, since
 * acknowledging a leader's own entry would have brought this replica to its floor.
 */
final class LogCopier {
    private static final int PULL_BYTES = 1 << 20;
    private static final int FRUITLESS_HEARTBEATS_MAX = 8;

    private final NodeContext context;
    private final GroupStore store;
    private final Replica replica;

    private String source = "";
    private long copiedIndex;
    private boolean hasAdvanced;
    private EntryId lastAtHeartbeat = EntryId.NONE;
    private int fruitlessHeartbeats;

    LogCopier(NodeContext context, GroupStore store, Replica replica) {
        this.context = context;
        this.store = store;
        this.replica = replica;
    }

    /**
     * Called while the replica is behind its floor. The source changes only if the last one has stopped giving.
     *
     * @param candidate null while a leader is speaking
     */
    void heartbeat(@Nullable String candidate) {
        fruitlessHeartbeats = store.log().last().equals(lastAtHeartbeat) ? fruitlessHeartbeats + 1 : 0;
        lastAtHeartbeat = store.log().last();
        if (fruitlessHeartbeats > FRUITLESS_HEARTBEATS_MAX) {
            store.setProvisionalFloor(null);
        }
        if (candidate != null && !hasAdvanced) {
            copiedIndex =
                    candidate.equals(source) ? Math.min(copiedIndex, store.log().lastIndex()) : 0;
            source = candidate;
            pull();
        }
        hasAdvanced = false;
    }

    void serve(String node, Pull pull) {
        GroupLog log = store.log();
        if (!store.hasLog() || log.last().isBefore(pull.floor())) {
            return;
        }
        long previous =
                Math.clamp(pull.afterIndex(), Math.min(log.oldestKnownIndex(), log.lastIndex()), log.lastIndex());
        long last = log.endOfRun(previous, log.lastIndex(), PULL_BYTES);
        List<Entry> entries = log.readRun(previous, last, replica::entryUnreadable);
        if (entries != null) {
            Pulled answer = new Pulled(pull, log.idAt(previous), store.commitIndex(), entries);
            context.store().log().afterSync(() -> replica.send(node, answer));
        }
    }

    /** Raft must be stopped while {@link #take} changes its log. */
    boolean wants(String node, Pulled answer) {
        ReplicaState floor = store.floor();
        return floor != null
                && store.hasLog()
                && node.equals(source)
                && answer.pull().equals(nextPull(floor))
                && context.store().canWrite();
    }

    void take(Pulled answer) {
        GroupLog log = store.log();
        long index = answer.previous().index();
        if (index < store.commitIndex() || !log.holds(answer.previous())) {
            if (index > copiedIndex) {
                replica.needsCheckpoint(source, index);
            }
            copiedIndex = 0;
            return;
        }
        for (Entry entry : answer.entries()) {
            StoredEntry copy = new StoredEntry(++index, entry);
            if (!log.holds(copy.id())) {
                store.append(copy);
            }
        }
        store.commit(Math.min(answer.commitIndex(), index), context.settings().windowEntries());
        copiedIndex = index;
        hasAdvanced = !answer.entries().isEmpty();
        if (hasAdvanced) {
            context.store().log().afterSync(this::pull);
        }
    }

    private void pull() {
        ReplicaState floor = store.floor();
        if (floor != null && store.hasLog()) {
            replica.send(source, nextPull(floor));
        }
    }

    private Pull nextPull(ReplicaState floor) {
        copiedIndex = Math.max(copiedIndex, store.commitIndex());
        return new Pull(floor.last(), copiedIndex);
    }
}
