package io.idgraph.cluster.stats;

import io.idgraph.cluster.api.IdentityService;
import io.idgraph.cluster.api.TenantStats;
import io.idgraph.cluster.epoch.LeaderContext;
import io.idgraph.cluster.shard.Shards;
import io.idgraph.cluster.shard.TenantReplica;
import io.idgraph.cluster.state.Address;
import io.idgraph.cluster.state.CounterJump;
import io.idgraph.cluster.state.HomeReplica;
import io.idgraph.graph.answer.Stats;
import io.idgraph.graph.query.SliceCount;
import io.idgraph.platform.Loop;
import io.idgraph.rpc.Calls;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.Method;
import io.idgraph.rpc.ServiceException;
import io.idgraph.wire.ByteWriter;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Counts the tenants whose homes this node leads, each once at a time, however many ask.
 *
 * <p>Writes do not pause. A slice's request leaves before its next write set exists, and that must also be committed, so
 * the request nearly always finds the slice at the wanted epoch. If not, the count fails, and the next caller begins another.
 */
public final class TenantCounts {
    /** For a caller whose time ran out, and for callers of a tenant that does not change. */
    private static final long KEPT_MILLIS = 30_000;

    /** For so long a count serves any caller. Reads are promised to be under 10 seconds behind. */
    private static final long FRESH_MILLIS = 4_000;

    /** So many records and members take about as long to count as a repeated link takes to run. */
    private static final int COUNTED_PER_LINK = 12;

    private final LeaderContext context;
    private final Shards shards;
    private final CountingTurns turns;
    private final Map<Integer, Count> running = new HashMap<>();
    private final Map<Integer, Kept> finished = new HashMap<>();

    private record Kept(Count count, Loop.Timer expiry) {}

    private final class Count {
        final SlowResult<TenantStats> result = new SlowResult<>(context.loop());
        final long position;
        final long beganAt = context.loop().millis();

        /** The least positions with which callers were told to ask again. */
        final LongSet awaitedWith = new LongOpenHashSet();

        long awaitedUntil = Long.MAX_VALUE;

        Count(long position) {
            this.position = position;
        }

        /** A count from before a loss may be of a history that has been given up. */
        boolean willDo(long least, long present) {
            long now = context.loop().millis();
            return position >= least
                    && CounterJump.eraOf(position) == CounterJump.eraOf(present)
                    && (position == present
                            || now - beganAt < FRESH_MILLIS
                            || (awaitedWith.contains(least) && now < awaitedUntil));
        }

        CompletableFuture<Optional<TenantStats>> handOut(long least) {
            return result.awaitBriefly().thenApply(stats -> {
                if (stats.isEmpty()) {
                    awaitedWith.add(least);
                } else {
                    awaitedUntil = Math.min(awaitedUntil, context.loop().millis() + FRESH_MILLIS);
                }
                return stats;
            });
        }
    }

    public TenantCounts(LeaderContext context, Shards shards) {
        this.context = context;
        this.shards = shards;
        turns = new CountingTurns(
                context.loop(), Math.clamp(context.settings().workPerTurn(), 1, 1 << 20) * COUNTED_PER_LINK);
    }

    public void serve(Calls calls) {
        new SliceCounts(context.loop(), calls, context.questions(), turns);
        calls.serve(Method.COUNT_TENANT, (_, in) -> answer(Address.read(in), in.zigzag()));
    }

    /** The reply has the least position that will do, and the stats unless the caller must ask again for that. */
    private CompletableFuture<ByteWriter> answer(Address address, long atLeast) {
        return shards.replica(address.shard()).latest(address.tenant()).thenCompose(tenant -> {
            HomeReplica home = tenant.ownership().require();
            long least = atLeast == IdentityService.LATEST ? home.rules().position() : atLeast;
            home.requireReached(least);
            long present = home.rules().position();
            Kept last = finished.get(address.tenant());
            Count count =
                    last != null && last.count.willDo(least, present) ? last.count : joinOrBegin(address, tenant, home);
            // One that will not do must end before the next can begin.
            CompletableFuture<Optional<TenantStats>> found = count.willDo(least, present)
                    ? count.handOut(least)
                    : count.result.awaitBriefly().thenApply(_ -> Optional.empty());
            return found.exceptionally(TenantCounts::noneIfOvertaken)
                    .thenApply(
                            stats -> new ByteWriter().varint(least).optional(stats.orElse(null), TenantStats::writeTo));
        });
    }

    /** A slice that does not know the tenant may only have been left. The next call tells. */
    private static Optional<TenantStats> noneIfOvertaken(Throwable thrown) {
        ServiceException error = ServiceException.of(thrown);
        if (error.failure() != Failure.OVERTAKEN && error.failure() != Failure.UNKNOWN_TENANT) {
            throw error;
        }
        return Optional.empty();
    }

    private Count joinOrBegin(Address address, TenantReplica tenant, HomeReplica home) {
        Count known = running.get(address.tenant());
        if (known != null) {
            return known;
        }
        var count = new Count(home.rules().position());
        running.put(address.tenant(), count);
        Futures.forward(
                Futures.attempt(() -> countAll(address, tenant, home))
                        .whenComplete((stats, _) -> end(address.tenant(), stats == null ? null : count)),
                count.result.future());
        return count;
    }

    private void end(int tenant, @Nullable Count count) {
        running.remove(tenant);
        if (count != null) {
            var expiry = context.loop().schedule(KEPT_MILLIS, () -> finished.remove(tenant));
            Kept replaced = finished.put(tenant, new Kept(count, expiry));
            if (replaced != null) {
                replaced.expiry.cancel();
            }
        }
    }

    /** The home must be between changes. The first part to fail ends them all. */
    private CompletableFuture<TenantStats> countAll(Address address, TenantReplica tenant, HomeReplica home) {
        long position = home.rules().position();
        long id = context.loop().random().nextLong();
        List<CompletableFuture<Stats>> parts = new ArrayList<>();
        parts.add(turns.run(SliceCount.ofGiants(home.rules())));
        for (int shard : home.view().placement().shards()) {
            if (shard == address.shard()) {
                parts.add(turns.run(SliceCount.of(tenant.slice().records())));
            } else {
                parts.add(new CompletableFuture<>());
                var slice = new Address(shard, address.tenant());
                ask(new SliceCounts.Request(slice, id, home.view().epochOf(shard), position), parts.getLast());
            }
        }
        for (CompletableFuture<Stats> part : parts) {
            Futures.whenDone(part, (_, failure) -> {
                if (failure != null) {
                    parts.forEach(other -> other.completeExceptionally(failure));
                }
            });
        }
        return Futures.all(parts).thenApply(_ -> {
            var sum = new Stats();
            parts.forEach(part -> sum.add(part.join()));
            return new TenantStats(position, sum);
        });
    }

    private void ask(SliceCounts.Request request, CompletableFuture<Stats> part) {
        var reply = context.groups()
                .toLeader(request.address().shard(), Method.COUNT_SLICE, request.encode(), context.deadline())
                .thenApply(in -> Optional.ofNullable(in.optional(Stats::read)));
        Futures.whenDone(reply, (stats, failure) -> {
            if (failure != null) {
                part.completeExceptionally(failure);
            } else if (stats.isPresent()) {
                part.complete(stats.get());
            } else if (!part.isDone()) {
                ask(request, part);
            }
        });
    }
}
