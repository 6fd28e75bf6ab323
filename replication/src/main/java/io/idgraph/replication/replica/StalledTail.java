package io.idgraph.replication.replica;

import io.idgraph.replication.Group;
import io.idgraph.replication.log.GroupLog;
import io.idgraph.replication.log.GroupStore;
import io.idgraph.replication.model.EntryId;
import io.idgraph.replication.node.NodeContext;
import io.idgraph.replication.recovery.RecoveryOwner;

/**
 * Entries that are not known to be committed fit in no checkpoint. While their group is stalled they would keep the
 * whole shared log from being deleted, so they are written again at its end.
 */
final class StalledTail {
    /** More than a leader leaves uncommitted, with what a restart forgets to be committed. */
    private static final long BYTES_MAX = 4L * Group.ENTRY_BYTES_MAX;

    private final NodeContext context;
    private final GroupStore store;
    private final RecoveryOwner owner;

    StalledTail(NodeContext context, GroupStore store, RecoveryOwner owner) {
        this.context = context;
        this.store = store;
        this.owner = owner;
    }

    void heartbeat() {
        if (isDue()) {
            GroupLog log = store.log();
            long previous = store.checkpointIndex();
            EntryId last = log.last();
            owner.readRun(previous, last.index(), entries -> {
                if (isDue() && store.checkpointIndex() == previous && log.last().equals(last)) {
                    store.rewrite(previous, entries);
                }
            });
        }
    }

    private boolean isDue() {
        long previous = store.checkpointIndex();
        if (previous < store.commitIndex() || !context.store().canWrite()) {
            return false;
        }
        long pinned = context.store().bytesPinnedBy(store, previous);
        return pinned > context.store().logBytesMax()
                && store.log().bytesAfter(previous) <= Math.min(BYTES_MAX, pinned / 2);
    }
}
