package io.idgraph.server.api;

import io.idgraph.cluster.api.Allowance;
import io.idgraph.cluster.api.Allowance.Denial;
import io.idgraph.cluster.api.Metering;
import io.idgraph.cluster.api.ShardWrite;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.ServiceException;
import io.idgraph.server.http.HttpError;
import io.idgraph.server.intake.SortedParts;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Holds requests to their tenants' quotas. It is called on a request's thread, and goes on there. */
record QuotaGate(Metering metering) {
    /** Throws if links would be denied, which spares parsing a body that can hold nothing else. */
    void checkBeforeLinks(TenantEntry tenant) {
        Allowance allowance = metering.events(tenant);
        require(allowance == null ? null : allowance.standingDenial());
    }

    <T> CompletableFuture<T> write(
            Call call, TenantEntry tenant, EventBatch batch, Supplier<CompletableFuture<T>> write) {
        Allowance allowance = batch.hasLinks() ? metering.events(tenant) : null;
        return allowance == null
                ? write.get()
                : take(call, allowance, batch.count())
                        .thenCompose(_ -> write.get().whenComplete((_, thrown) -> noteFailure(tenant, thrown)));
    }

    /** Counts the lookups too, once they are answered. */
    <T> CompletableFuture<T> lookUp(Call call, TenantEntry tenant, int lookups, Supplier<CompletableFuture<T>> read) {
        Allowance allowance = lookups == 0 ? null : metering.lookups(tenant);
        return (allowance == null ? read.get() : take(call, allowance, lookups).thenCompose(_ -> read.get()))
                .thenApply(found -> {
                    metering.lookupCounter(tenant).accept(lookups);
                    return found;
                });
    }

    /** Gives the writes to send in place of the parts' own. Each denied part is then in a write that has failed already. */
    CompletableFuture<List<ShardWrite>> screen(Call call, SortedParts parts) {
        if (!metering.limitsAnyWrites()) {
            return CompletableFuture.completedFuture(parts.writes());
        }
        Map<Integer, Denial> denials = new ConcurrentHashMap<>();
        List<CompletableFuture<?>> verdicts = new ArrayList<>();
        for (int i = 0; i < parts.tenants().length; i++) {
            int part = i;
            ShardWrite write = parts.writeOfPart()[part];
            Allowance allowance = write == null ? null : metering.events(parts.tenants()[part]);
            if (write != null && allowance != null && write.hasLinks(parts.placeInWrite()[part])) {
                verdicts.add(allowance
                        .take(write.eventCount(parts.placeInWrite()[part]))
                        .thenAccept(denial -> {
                            if (denial != null) {
                                denials.put(part, denial);
                            }
                        }));
            }
        }
        verdicts.removeIf(CompletableFuture::isDone);
        return onOwnThread(call, Futures.all(verdicts))
                .thenApply(_ -> denials.isEmpty() ? parts.writes() : without(denials, parts));
    }

    /** Only a tenant's home knows that it is full. Its next batches are spared the trip. */
    void noteFailure(TenantEntry tenant, @Nullable Throwable thrown) {
        Throwable cause = thrown instanceof CompletionException ? thrown.getCause() : thrown;
        if (cause instanceof ServiceException error && error.failure() == Failure.OVER_QUOTA) {
            Optional.ofNullable(metering.events(tenant)).ifPresent(allowance -> allowance.pause(error.getMessage()));
        }
    }

    private static List<ShardWrite> without(Map<Integer, Denial> denials, SortedParts parts) {
        List<ShardWrite> writes = new ArrayList<>(parts.writes());
        Set<ShardWrite> spoilt = new LinkedHashSet<>();
        denials.forEach((part, denial) -> {
            spoilt.add(parts.writeOfPart()[part]);
            ShardWrite denied = parts.repack(ShardWrite.NO_SHARD, part);
            denied.failed(0, new ServiceException(Failure.OVER_QUOTA, denial.message()));
            denied.answered();
            denied.dropCall();
            writes.add(denied);
        });
        writes.removeAll(spoilt);
        for (ShardWrite write : spoilt) {
            int[] left = IntStream.range(0, parts.tenants().length)
                    .filter(part -> write.equals(parts.writeOfPart()[part]))
                    .toArray();
            if (left.length > 0) {
                writes.add(parts.repack(write.shard(), left));
            }
        }
        return writes;
    }

    private static CompletableFuture<Void> take(Call call, Allowance allowance, int amount) {
        return onOwnThread(call, allowance.take(amount).thenAccept(QuotaGate::require));
    }

    private static CompletableFuture<Void> onOwnThread(Call call, CompletableFuture<Void> step) {
        return step.isDone() ? step : call.request().onOwnThread(step);
    }

    private static void require(@Nullable Denial denial) {
        if (denial != null) {
            throw HttpError.overQuota(denial.message(), denial.retrySeconds());
        }
    }
}
