package io.idgraph.cluster.gateway;

import io.idgraph.cluster.api.TenantStats;
import io.idgraph.cluster.route.HomeRouter;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.platform.Loop;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.Method;
import io.idgraph.rpc.ServiceException;
import java.util.concurrent.CompletableFuture;

/** Asks a home for its stats until it has counted them. The first reply fixes the least position. */
record StatsReader(Loop loop, HomeRouter router, TenantEntry tenant, long deadline) {
    private static final long PAUSE_MILLIS = 10;

    /** Longer than the home keeps a call waiting, so that the caller hears why time ran out. */
    private static final long CALL_MILLIS = 400;

    CompletableFuture<TenantStats> read(long atLeast) {
        return router.toLeader(tenant, Method.COUNT_TENANT, (out, _) -> out.zigzag(atLeast), deadline)
                .thenCompose(reply -> {
                    long least = reply.varint();
                    TenantStats stats = reply.optional(TenantStats::read);
                    if (stats != null) {
                        return CompletableFuture.completedFuture(stats);
                    }
                    return loop.millis() + CALL_MILLIS < deadline
                            ? Futures.sleep(loop, PAUSE_MILLIS).thenCompose(_ -> read(least))
                            : ServiceException.failed(
                                    Failure.OVERLOADED,
                                    "the tenant is still being counted; ask again with at_least=" + least);
                });
    }
}
