package io.idgraph.replication.replica;

import io.idgraph.replication.Group;
import io.idgraph.replication.log.Confirmations;
import io.idgraph.replication.log.GroupLog;
import io.idgraph.replication.log.GroupStore;
import io.idgraph.replication.log.StoredEntry;
import io.idgraph.replication.model.Entry;
import io.idgraph.replication.model.EntryId;
import io.idgraph.replication.node.NodeContext;
import io.idgraph.replication.recovery.RecoveryOwner;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Entries that are not known to be decided fit in no checkpoint, and a replica whose checkpoint is damaged can write no
 * other. While their group is stalled they would keep the whole shared log from being deleted, so they are written again
 * at its end.
 */
final class StalledTail {
    /** More than a leader leaves uncommitted, with what a restart forgets to be committed. */
    private static final long BYTES_MAX = 4L * Group.ENTRY_BYTES_MAX;

    private static final int RUN_BYTES = 4 << 20;

    private final NodeContext context;
    private final GroupStore store;
    private final RecoveryOwner owner;
    private @Nullable LongCopy copy;

    StalledTail(NodeContext context, GroupStore store, RecoveryOwner owner) {
        this.context = context;
        this.store = store;
        this.owner = owner;
    }

    void heartbeat() {
        GroupLog log = store.log();
        long previous = keptAfterIndex();
        EntryId last = log.last();
        if (copy != null && copy.isCurrent()) {
            return;
        }
        copy = null;
        if (!isDue()) {
            return;
        }
        long bytes = log.bytesAfter(previous);
        if (bytes > context.settings().segmentBytes() && context.guide().mayLogCopies()) {
            copy = new LongCopy(previous, last);
            copy.step();
        } else if (bytes <= BYTES_MAX) {
            owner.readRun(previous, last.index(), entries -> {
                if (isDue() && isUnchanged(previous, last)) {
                    store.rewrite(previous, entries);
                }
            });
        }
    }

    private long keptAfterIndex() {
        return Math.max(store.checkpointIndex(), store.log().baseIndex());
    }

    private boolean isUnchanged(long previous, EntryId last) {
        return keptAfterIndex() == previous && store.log().last().equals(last);
    }

    private boolean isDue() {
        long previous = keptAfterIndex();
        boolean awaitsSource =
                owner.applied().isStranded() && !owner.checkpoints().isReceiving();
        if ((previous < Confirmations.decidedIndex(store) && !awaitsSource)
                || !context.store().canWrite()) {
            return false;
        }
        long pinned = context.store().bytesPinnedBy(store, previous);
        return pinned > context.store().logBytesMax() && store.log().bytesAfter(previous) <= pinned / 2;
    }

    /** Copies one run of entries for each sync, and stops if the log changes. */
    private final class LongCopy {
        private final long previous;
        private final EntryId last;
        private final List<StoredEntry> copies = new ArrayList<>();

        LongCopy(long previous, EntryId last) {
            this.previous = previous;
            this.last = last;
        }

        boolean isCurrent() {
            return equals(copy)
                    && isUnchanged(previous, last)
                    && context.store().canWrite();
        }

        void step() {
            long copied = previous + copies.size();
            if (!isCurrent()) {
                end();
            } else if (copied == last.index()) {
                store.adoptCopies(copies);
                end();
            } else {
                int bytes = (int) Math.min(RUN_BYTES, context.settings().segmentBytes() / 2);
                owner.readRun(copied, store.log().endOfRun(copied, last.index(), bytes), this::write);
            }
        }

        private void write(List<Entry> entries) {
            if (isCurrent()) {
                entries.forEach(entry -> copies.add(store.copy(previous + 1 + copies.size(), entry)));
            }
            context.store().log().afterSync(this::step);
        }

        private void end() {
            copy = equals(copy) ? null : copy;
        }
    }
}
