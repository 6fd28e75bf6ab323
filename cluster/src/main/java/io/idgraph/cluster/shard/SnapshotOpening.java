package io.idgraph.cluster.shard;

import io.idgraph.replication.StateMachine;
import io.idgraph.replication.StateMachine.Snapshot;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Opens a shard's snapshot a few tenants at a time. No entry comes meanwhile, so a tenant without work stays as it is.
 * Those with work are opened in the last step, together with the history that they write to.
 */
final class SnapshotOpening implements StateMachine.Opening {
    private static final int WORK_PER_TENANT = 100;

    private final Shard shard;
    private final long workPerTurn;
    private final Map<TenantReplica, Snapshot> opened = new LinkedHashMap<>();
    private Iterator<TenantReplica> unseen;
    private boolean isSecondPass;

    SnapshotOpening(Shard shard, long workPerTurn) {
        this.shard = shard;
        this.workPerTurn = workPerTurn;
        unseen = List.copyOf(shard.tenants()).iterator();
    }

    @Override
    public @Nullable Snapshot step() {
        if (shard.reloadIfDamaged() || (isSecondPass && !unseen.hasNext())) {
            Snapshot whole =
                    shard.snapshot(tenant -> Objects.requireNonNullElseGet(opened.remove(tenant), tenant::snapshot));
            cancel(); // A damaged shard takes none of them.
            return whole;
        }
        if (!unseen.hasNext()) {
            // Most that had work will have finished it.
            isSecondPass = true;
            unseen = List.copyOf(shard.tenants()).iterator();
        }
        for (long work = 0; work < workPerTurn && unseen.hasNext(); work++) {
            TenantReplica tenant = unseen.next();
            if (!opened.containsKey(tenant) && !tenant.hasWork()) {
                opened.put(tenant, tenant.snapshot());
                work += WORK_PER_TENANT;
            }
        }
        return null;
    }

    @Override
    public void cancel() {
        opened.values().forEach(Snapshot::close);
        opened.clear();
    }
}
