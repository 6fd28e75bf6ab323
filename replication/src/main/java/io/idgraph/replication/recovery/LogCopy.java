package io.idgraph.replication.recovery;

import io.idgraph.replication.checkpoint.LogLeases;
import io.idgraph.replication.log.GroupLog;
import io.idgraph.replication.log.GroupStore;
import io.idgraph.replication.log.StoredEntry;
import io.idgraph.replication.model.Entry;
import io.idgraph.replication.model.EntryId;
import io.idgraph.replication.model.Message.Pull;
import io.idgraph.replication.model.Message.Pulled;
import io.idgraph.replication.node.NodeContext;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Brings an unproven replica's log up to the best that its roll call found. It copies from any replica whose log
 * reaches that target, since there may be no leader until this one can vote. Every such log has all committed entries,
 * so none of those is overwritten.
 */
public final class LogCopy {
    private static final int PULL_BYTES = 1 << 20;
    private static final int FRUITLESS_HEARTBEATS_MAX = 8;

    private final NodeContext context;
    private final GroupStore store;
    private final RecoveryOwner owner;
    private final EntryId target;
    private final Supplier<@Nullable String> sources;

    private @Nullable String source;
    private long copiedIndex;
    private int fruitlessHeartbeats;

    LogCopy(
            NodeContext context,
            GroupStore store,
            RecoveryOwner owner,
            EntryId target,
            Supplier<@Nullable String> sources) {
        this.context = context;
        this.store = store;
        this.owner = owner;
        this.target = target;
        this.sources = sources;
    }

    /** The other end, which any replica with a log plays, proven or not. */
    public static void serve(NodeContext context, GroupStore store, RecoveryOwner owner, String node, Pull pull) {
        GroupLog log = store.log();
        if (!store.hasLog() || log.last().isBefore(pull.target())) {
            return;
        }
        long previous =
                Math.clamp(pull.afterIndex(), Math.min(log.oldestKnownIndex(), log.lastIndex()), log.lastIndex());
        LogLeases leases = owner.checkpoints().leases();
        LogLeases.Lease lease = leases.of(node);
        if (lease != null && previous > lease.index()) {
            leases.renew(node, previous, 0);
        }
        long last = log.endOfRun(previous, log.lastIndex(), PULL_BYTES);
        EntryId previousId = log.idAt(previous);
        long commitIndex = store.commitIndex();
        long lastKnownCommit = store.lastKnownCommit();
        owner.readRun(previous, last, entries -> {
            Pulled answer = new Pulled(pull, previousId, commitIndex, lastKnownCommit, entries);
            context.store().log().afterSync(() -> context.send(node, store.id(), answer));
        });
    }

    boolean isDone() {
        return store.hasLog() && !store.log().last().isBefore(target);
    }

    /** Returns false once nobody seems able to supply the target. The source changes only if it stops giving. */
    boolean heartbeat() {
        if (isDone() || owner.checkpoints().isReceiving()) {
            fruitlessHeartbeats = 0;
        } else if (fruitlessHeartbeats++ > 0) {
            askAnother();
        }
        return fruitlessHeartbeats <= FRUITLESS_HEARTBEATS_MAX;
    }

    void pull() {
        if (store.hasLog() && !isDone()) {
            source = source == null ? sources.get() : source;
            if (source != null) {
                context.send(source, store.id(), nextPull());
            }
        }
    }

    void take(String node, Pulled answer) {
        boolean isAwaited = store.hasLog()
                && !isDone()
                && node.equals(source)
                && answer.pull().equals(nextPull());
        if (!isAwaited || !context.store().canWrite()) {
            return;
        }
        GroupLog log = store.log();
        long index = answer.previous().index();
        if (index < store.commitIndex() || !log.holds(answer.previous())) {
            if (index > copiedIndex) {
                owner.checkpoints().fetchFrom(node, index);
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
        store.learnOfCommit(Math.min(answer.lastKnownCommit(), index));
        owner.applied().wake();
        copiedIndex = index;
        if (!answer.entries().isEmpty()) {
            fruitlessHeartbeats = 0;
            context.store().log().afterSync(this::pull);
        }
    }

    /** Another source may differ from this log anywhere after the commit index. */
    private void askAnother() {
        String next = sources.get();
        copiedIndex = Objects.equals(next, source) ? copiedIndex : 0;
        source = next;
        pull();
    }

    private Pull nextPull() {
        copiedIndex = Math.clamp(copiedIndex, store.commitIndex(), store.log().lastIndex());
        return new Pull(target, copiedIndex);
    }
}
