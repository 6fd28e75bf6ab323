package io.idgraph.cluster.shard;

import io.idgraph.cluster.transfer.Snapshots;
import io.idgraph.replication.StateMachine.Snapshot;
import java.util.ArrayList;
import java.util.List;

/** Keeps a shard's dropped tenants for as long as a snapshot may be reading them. */
final class OpenSnapshots {
    private final List<TenantReplica> dropped = new ArrayList<>();
    private int count;

    /** A snapshot counts as open until this part of it is closed. */
    Snapshot lastPart() {
        count++;
        return Snapshots.onClose(() -> {
            count--;
            freeDropped();
        });
    }

    void drop(TenantReplica tenant) {
        tenant.stop();
        dropped.add(tenant);
        freeDropped();
    }

    private void freeDropped() {
        if (count == 0) {
            dropped.forEach(TenantReplica::close);
            dropped.forEach(TenantReplica::uncount);
            dropped.clear();
        }
    }
}
