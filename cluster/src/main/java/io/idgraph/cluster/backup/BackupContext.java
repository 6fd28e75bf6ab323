package io.idgraph.cluster.backup;

import io.idgraph.cluster.archive.Archives;
import io.idgraph.cluster.archive.SnapshotId;
import io.idgraph.cluster.history.ScratchFile;
import io.idgraph.cluster.snapshot.SnapshotTaker;
import io.idgraph.control.api.BackupCatalog;
import io.idgraph.control.api.Directory;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.platform.Loop;
import io.idgraph.rpc.GroupCalls;

/** What the parts of this package use of their node. */
public record BackupContext(
        Loop loop,
        GroupCalls groups,
        Directory directory,
        Archives archives,
        SnapshotTaker taker,
        ScratchFile scratch) {
    private static final long CALL_MILLIS = 2_500;

    BackupCatalog catalog() {
        return directory.backups();
    }

    SnapshotId newSnapshotId(long cluster, TenantEntry tenant) {
        return SnapshotId.begin(cluster, tenant.lineage().id(), directory.lateMillis(), loop.random());
    }

    long deadline() {
        return loop.millis() + CALL_MILLIS;
    }
}
