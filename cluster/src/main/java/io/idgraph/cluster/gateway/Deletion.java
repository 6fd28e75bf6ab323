package io.idgraph.cluster.gateway;

import io.idgraph.cluster.api.TenantInfo;
import io.idgraph.cluster.state.Leap;
import io.idgraph.control.api.Directory;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.platform.Loop;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.ServiceException;
import java.util.concurrent.CompletableFuture;

/**
 * Deletes a tenant, by one change to the directory. Each shard then frees its part by itself, so a tenant can be
 * deleted while its shards are full, set aside or out of reach.
 */
record Deletion(Loop loop, Directory directory, PolicyWriter.Describer describer) {
    private static final long DESCRIBE_MILLIS = 1_500;
    /** Leaves time to tell every node. */
    private static final long COMMIT_MILLIS = 4_500;
    /** Three days of the clock, or 128 leaps without one. */
    private static final long UNSEEN_POSITIONS_MAX = 1L << 39;

    CompletableFuture<Void> delete(TenantEntry tenant) {
        long deadline = loop.millis() + COMMIT_MILLIS;
        return describer
                .latest(tenant, loop.millis() + DESCRIBE_MILLIS)
                .thenApply(TenantInfo::position)
                .exceptionally(thrown -> guessPosition(tenant, ServiceException.of(thrown)))
                .thenCompose(position -> {
                    long reached = Math.max(position, directory.positionPast(tenant.name()));
                    return directory.delete(
                            tenant, Leap.past(reached, loop.wallMillis()).position(), deadline);
                });
    }

    /** No tenant outruns the clock, but one that has been through a loss has leapt, perhaps by a clock that was wrong. */
    private long guessPosition(TenantEntry tenant, ServiceException silence) {
        return silence.failure() == Failure.UNKNOWN_TENANT
                ? 0
                : Leap.past(directory.positionPast(tenant.name()), loop.wallMillis())
                                .position()
                        + UNSEEN_POSITIONS_MAX;
    }
}
