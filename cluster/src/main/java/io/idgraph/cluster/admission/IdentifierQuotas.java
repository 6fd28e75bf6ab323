package io.idgraph.cluster.admission;

import io.idgraph.cluster.shard.TenantReplica;
import io.idgraph.cluster.shard.WriteLimits;
import io.idgraph.control.api.Directory;
import io.idgraph.control.api.Quota;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.answer.Resolution;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.EventCursor;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.platform.Loop;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.ServiceException;
import io.idgraph.rpc.TimeLimit;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Holds tenants to their quotas of identifiers, at their homes' leaders. Any identifier in a batch may be new, so near the
 * quota batches wait until those before them have run. One that could go too far by itself has its identifiers looked up.
 */
public final class IdentifierQuotas {
    private static final long POLL_MILLIS = 5;
    private static final int IDENTIFIER_BYTES_MIN = 3;

    private final Loop loop;
    private final Directory directory;

    /** By tenant, while it has writes that wait here or are under way. */
    private final Map<Integer, Line> lines = new HashMap<>();

    private static final class Line {
        final Queue<Waiter> waiters = new ArrayDeque<>();
        long waitingBytes;
        long identifiersUnderWay;
    }

    private record Waiter(
            TenantReplica tenant,
            IntSupplier proposedBytes,
            int bytes,
            long identifiers,
            TimeLimit limit,
            CompletableFuture<Void> turn) {}

    public IdentifierQuotas(Loop loop, Directory directory) {
        this.loop = loop;
        this.directory = directory;
    }

    /** Whether so many bytes of events fit whatever they hold, and so need not be {@linkplain #admit admitted}. */
    public boolean hasAmpleRoom(@Nullable TenantReplica tenant, int bytes) {
        if (tenant == null || tenant.ownership().active() == null) {
            return false;
        }
        long quota = quotaOf(tenant);
        Line line = lines.get(tenant.ref().id());
        return quota == Quota.UNLIMITED
                || ((line == null || line.waiters.isEmpty())
                        && countOf(tenant)
                                        + (line == null ? 0 : line.identifiersUnderWay)
                                        + bytes / IDENTIFIER_BYTES_MIN
                                < quota);
    }

    /**
     * Runs the write in its turn, or fails with {@code OVER_QUOTA}.
     *
     * @param proposedBytes of the tenant's batches that are on their way into the log
     */
    public <T> CompletableFuture<T> admit(
            TenantReplica tenant,
            EventBatch batch,
            IntSupplier proposedBytes,
            TimeLimit limit,
            Function<List<Identifier>, CompletableFuture<Resolution>> lookUp,
            Supplier<CompletableFuture<T>> write) {
        if (!directory.hasWriteQuota() || !batch.hasLinks() || quotaOf(tenant) == Quota.UNLIMITED) {
            return write.get();
        }
        int id = tenant.ref().id();
        Line line = lines.computeIfAbsent(id, _ -> new Line());
        if (line.waitingBytes > WriteLimits.QUEUE_BYTES) {
            throw new ServiceException(
                    Failure.OVERLOADED,
                    "the tenant is near its quota of identifiers, so its batches are saved one by one");
        }
        var waiter = new Waiter(
                tenant, proposedBytes, batch.byteSize(), identifiersIn(batch), limit, new CompletableFuture<>());
        CompletableFuture<T> result = waiter.turn.thenCompose(_ -> Futures.attempt(
                        () -> requireFit(waiter, batch, lookUp).thenCompose(_ -> write.get()))
                .whenComplete((_, _) -> {
                    line.identifiersUnderWay -= waiter.identifiers;
                    dropIfIdle(id, line);
                }));
        line.waiters.add(waiter);
        line.waitingBytes += waiter.bytes;
        if (line.waiters.size() == 1) {
            advance(id, line);
        }
        return result;
    }

    private void advance(int id, Line line) {
        while (!line.waiters.isEmpty()) {
            Waiter first = line.waiters.element();
            try {
                if (mustWait(first, line)) {
                    loop.schedule(POLL_MILLIS, () -> advance(id, line));
                    return;
                }
                line.identifiersUnderWay += first.identifiers;
                first.turn.complete(null);
            } catch (ServiceException refused) {
                first.turn.completeExceptionally(refused);
            }
            line.waitingBytes -= line.waiters.remove().bytes;
        }
        dropIfIdle(id, line);
    }

    private boolean mustWait(Waiter waiter, Line line) {
        long quota = quotaOf(waiter.tenant);
        requireCurrent(waiter);
        if (quota == Quota.UNLIMITED) {
            return false;
        }
        long count = countOf(waiter.tenant);
        if (count >= quota) {
            throw new ServiceException(
                    Failure.OVER_QUOTA,
                    "the tenant has reached its quota of " + quota
                            + " identifiers, so only batches without links are taken");
        }
        long ahead = line.identifiersUnderWay + waiter.proposedBytes.getAsInt() / IDENTIFIER_BYTES_MIN;
        return ahead > 0 && count + ahead + waiter.identifiers > ceilingOf(quota);
    }

    /** A single event always fits below the quota, since its sender cannot split it. */
    private CompletableFuture<Void> requireFit(
            Waiter waiter, EventBatch batch, Function<List<Identifier>, CompletableFuture<Resolution>> lookUp) {
        long quota = quotaOf(waiter.tenant);
        long room = quota == Quota.UNLIMITED ? Long.MAX_VALUE : ceilingOf(quota) - countOf(waiter.tenant);
        if (waiter.identifiers <= room || batch.count() == 1) {
            return CompletableFuture.completedFuture(null);
        }
        return new NewIdentifiers(loop, batch, lookUp).fitIn(room).thenAccept(fits -> {
            if (!fits) {
                throw new ServiceException(
                        Failure.OVER_QUOTA,
                        "this batch would take the tenant far past its quota of " + quota
                                + " identifiers; send fewer events at a time");
            }
            requireCurrent(waiter);
        });
    }

    private static void requireCurrent(Waiter waiter) {
        if (waiter.limit.millisLeft() < 0
                || !waiter.tenant.isOnRunningShard()
                || waiter.tenant.ownership().active() == null) {
            throw ServiceException.tryOtherNode();
        }
    }

    private static long ceilingOf(long quota) {
        return quota + quota / 4;
    }

    private void dropIfIdle(int id, Line line) {
        if (line.waiters.isEmpty() && line.identifiersUnderWay == 0) {
            lines.remove(id, line);
        }
    }

    private long quotaOf(TenantReplica tenant) {
        TenantEntry entry = directory.cachedTenant(tenant.ref().id());
        return entry == null ? Quota.UNLIMITED : entry.quota().identifiers();
    }

    private static long countOf(TenantReplica tenant) {
        return tenant.ownership().require().rules().counts().identifiers();
    }

    private static long identifiersIn(EventBatch batch) {
        long named = 0;
        for (EventCursor event = batch.cursor(); event.next(); ) {
            named += event.identifierCount();
        }
        return named;
    }
}
