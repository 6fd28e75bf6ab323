package io.idgraph.cluster.gateway;

import io.idgraph.cluster.route.HomeRouter;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.platform.Loop;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.Method;
import io.idgraph.wire.ByteReader;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Lets any number of this node's long polls wait for a tenant's next change on one call to its home. */
final class ChangeWatch {
    private final Loop loop;
    private final HomeRouter router;

    /** For each tenant whose home is being asked. */
    private final Map<Integer, Watch> watches = new HashMap<>();

    private boolean closed;

    private static final class Watch {
        final Set<Waiter> waiters = new LinkedHashSet<>();
        long knownEnd;
    }

    private record Waiter(long seen, CompletableFuture<Long> news) {}

    ChangeWatch(Loop loop, HomeRouter router) {
        this.loop = loop;
        this.router = router;
    }

    CompletableFuture<Long> await(TenantEntry tenant, long seen, long waitMillis) {
        if (closed) {
            return CompletableFuture.completedFuture(seen);
        }
        boolean isWatched = watches.containsKey(tenant.id());
        Watch watch = watches.computeIfAbsent(tenant.id(), _ -> new Watch());
        if (!isWatched) {
            watch.knownEnd = seen;
            ask(tenant, watch);
        } else if (watch.knownEnd > seen) {
            return CompletableFuture.completedFuture(watch.knownEnd);
        }
        var news = new CompletableFuture<Long>();
        var waiter = new Waiter(seen, news);
        watch.waiters.add(waiter);
        Loop.Timer timeout = loop.schedule(waitMillis, () -> news.complete(seen));
        return news.whenComplete((_, _) -> {
            timeout.cancel();
            watch.waiters.remove(waiter);
        });
    }

    /** Ends every wait as if its time were up. */
    void close() {
        closed = true;
        watches.values().stream()
                .flatMap(watch -> watch.waiters.stream())
                .toList()
                .forEach(waiter -> waiter.news.complete(waiter.seen));
    }

    private void ask(TenantEntry tenant, Watch watch) {
        long after = watch.knownEnd;
        long deadline = loop.millis() + HomeRouter.CALL_MILLIS_MAX;
        Futures.whenDone(
                router.toLeader(tenant, Method.AWAIT_CHANGE, (out, _) -> out.varint(after), deadline)
                        .thenApply(ByteReader::varint),
                loop,
                (end, thrown) -> hear(tenant, watch, thrown == null ? end : after, thrown));
    }

    private void hear(TenantEntry tenant, Watch watch, long end, @Nullable Throwable failure) {
        watch.knownEnd = end;
        for (Waiter waiter : List.copyOf(watch.waiters)) {
            if (failure != null) {
                waiter.news.completeExceptionally(failure);
            } else if (end > waiter.seen) {
                waiter.news.complete(end);
            }
        }
        if (watch.waiters.isEmpty()) {
            watches.remove(tenant.id());
        } else {
            ask(tenant, watch);
        }
    }
}
