package io.idgraph.cluster.api;

import io.idgraph.control.api.BackupSetting;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.rpc.TimeLimit;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** What the HTTP layer needs for backups. Used on the loop. The futures fail only with a {@code ServiceException}. */
public interface BackupService {
    /**
     * Fails with {@code CONFLICT}, and changes nothing, if this node cannot write there or another cannot read what it wrote.
     *
     * @param keepMillis if empty, as before, or else a week
     * @param abandons whether to leave the present archive even if it cannot be marked as left
     */
    CompletableFuture<BackupSetting> set(String url, OptionalLong keepMillis, boolean abandons, TimeLimit limit);

    default CompletableFuture<BackupSetting> set(String url, OptionalLong keepMillis, TimeLimit limit) {
        return set(url, keepMillis, false, limit);
    }

    CompletableFuture<Void> turnOff(boolean abandons, TimeLimit limit);

    default CompletableFuture<Void> turnOff(TimeLimit limit) {
        return turnOff(false, limit);
    }

    CompletableFuture<BackupStatus> status(TimeLimit limit);

    /**
     * Begins the job with this ID, or waits a little for it. A new control leader begins it again.
     *
     * @param tenant null for all
     * @param url null for the cluster's archive
     */
    CompletableFuture<JobProgress> snapshot(String job, @Nullable String tenant, @Nullable String url, TimeLimit limit);

    /** The same for a job that reads every object. */
    CompletableFuture<JobProgress> verify(String job, @Nullable String url, TimeLimit limit);

    /** Waits a little for all changes of keys so far to reach the archive. Empty if there is no archive. Never fails. */
    CompletableFuture<Optional<Boolean>> areKeysArchived(TimeLimit limit);

    /** The same for a tenant's erasures up to a position that it has reached. */
    CompletableFuture<Optional<Boolean>> areErasuresArchived(TenantEntry tenant, long position, TimeLimit limit);
}
