package io.idgraph.cluster.shard;

import io.idgraph.platform.InternalErrors;
import io.idgraph.replication.Group;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a command that throws from stopping more than its tenant. The command may have changed that tenant halfway, so
 * the replica is loaded again from its checkpoint and log, and this time the tenant stops just before it. Every replica
 * thus holds the same clean state, with the command still queued, and a release that can run it loses nothing.
 */
final class Containment {
    private static final Logger LOG = LoggerFactory.getLogger(Containment.class);

    private final Supplier<@Nullable Group> group;
    private final Map<Integer, FailedCommand> failedByTenant;
    private boolean damaged;
    private boolean reloading;

    /** The map outlives the replica's state, but not the process: each start tries the command again. */
    Containment(Supplier<@Nullable Group> group, Map<Integer, FailedCommand> failedByTenant) {
        this.group = group;
        this.failedByTenant = failedByTenant;
    }

    @Nullable
    FailedCommand knownFailureOf(int tenant) {
        return failedByTenant.get(tenant);
    }

    /** A leader serves the other tenants for as long as it can, which gives its followers time to load. */
    FailedCommand contain(Command command, RuntimeException thrown) {
        boolean leads = Objects.requireNonNull(group.get()).isLeader();
        InternalErrors.report(thrown);
        var failed = FailedCommand.of(command, thrown);
        failedByTenant.put(command.tenant().id(), failed);
        damaged = true;
        if (!leads) {
            reloadIfDamaged();
        }
        return failed;
    }

    /** The scratch file holds nothing that the checkpoint and the log lack. */
    void reloadAfter(Throwable scratchDamage) {
        if (!damaged) {
            LOG.warn("Loading a shard again: {}", scratchDamage.toString());
        }
        damaged = true;
        reloadIfDamaged();
    }

    /** If so, the state must never be saved. */
    boolean reloadIfDamaged() {
        Group started = group.get();
        if (damaged && !reloading && started != null) {
            reloading = true;
            started.reloadState();
        }
        return damaged;
    }
}
