package io.idgraph.backup.schedule;

import io.idgraph.backup.archive.Archives;
import io.idgraph.backup.snapshot.SnapshotTaker;
import io.idgraph.cluster.api.SavedSnapshot;
import io.idgraph.cluster.api.SnapshotId;
import io.idgraph.cluster.history.ScratchFile;
import io.idgraph.control.api.BackupCatalog;
import io.idgraph.control.api.Directory;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.platform.Loop;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.GroupCalls;
import io.idgraph.rpc.ServiceException;
import java.util.List;
import java.util.concurrent.CompletableFuture;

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

    /**
     * A date from wrong clocks could let it replace the snapshot that the window of restores begins with. So without a sure
     * time it repeats the date of the last one, which tells {@link Retention} that its own is unknown.
     */
    SnapshotId newSnapshotId(long cluster, TenantEntry tenant, List<SavedSnapshot> earlier) {
        long now = directory
                .sureMillis()
                .orElseGet(() -> earlier.isEmpty()
                        ? directory.lateMillis()
                        : earlier.getLast().id().begunMillis());
        return SnapshotId.begin(cluster, tenant.lineage().id(), now, loop.random());
    }

    /** Whether the cluster still writes to this folder. A leader that was paused does not know without asking. */
    CompletableFuture<Boolean> isInUse(long cluster) {
        return directory.refresh(deadline()).thenApply(_ -> catalog().setting().cluster() == cluster);
    }

    /** Comes between judging what has expired and deleting it, since the operator may have raised the time. */
    CompletableFuture<Void> requireInForce(long cluster, Retention retention) {
        return isInUse(cluster).thenAccept(isInUse -> {
            if (!isInUse || catalog().setting().keepMillis() > retention.keepMillis()) {
                throw new ServiceException(Failure.UNAVAILABLE, "the backup setting has changed");
            }
        });
    }

    long deadline() {
        return loop.millis() + CALL_MILLIS;
    }
}
