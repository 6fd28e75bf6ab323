package io.idgraph.cluster.deletion;

import io.idgraph.cluster.epoch.LeaderContext;
import io.idgraph.cluster.shard.Shard;
import io.idgraph.cluster.shard.Shards;
import io.idgraph.cluster.shard.TenantReplica;
import io.idgraph.cluster.state.Address;
import io.idgraph.cluster.state.HomeReplica;
import io.idgraph.cluster.state.TenantRef;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.rpc.Calls;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.Method;
import io.idgraph.rpc.ServiceException;
import io.idgraph.rpc.TimeLimit;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;

/** Stops the homes of tenants that are being deleted, and finishes a deletion whose gateway failed after that. */
public final class HomeEnds {
    /** Stored with the tenant. */
    private static final String CAUSE = "it is being deleted";

    private static final long PERIOD_MILLIS = 2_000;

    private final LeaderContext context;
    private final Shards shards;
    private final Function<TenantEntry, CompletableFuture<?>> delete;
    private List<TenantEntry> unfinished = List.of();

    /** It is late if its client may have given it up. */
    public record Order(long seed, long sentAt, boolean isLate) {
        static Order read(ByteReader in) {
            return new Order(in.i64(), in.zigzag(), in.bool());
        }

        public ByteWriter writeTo(ByteWriter out) {
            return out.i64(seed).zigzag(sentAt).bool(isLate);
        }
    }

    public HomeEnds(LeaderContext context, Shards shards, Function<TenantEntry, CompletableFuture<?>> delete) {
        this.context = context;
        this.shards = shards;
        this.delete = delete;
    }

    public static boolean hasEnded(TenantReplica tenant) {
        return CAUSE.equals(tenant.whySetAside());
    }

    public static boolean isCauseOf(ServiceException setAside) {
        return String.valueOf(setAside.getMessage()).contains(CAUSE);
    }

    public void start(Calls calls) {
        calls.serve(Method.END_HOME, (_, in, limit) -> end(Address.read(in), Order.read(in), limit));
        context.loop().every(PERIOD_MILLIS, this::finishDeletions);
    }

    private CompletableFuture<ByteWriter> end(Address address, Order order, TimeLimit limit) {
        Shard shard = shards.leader(address.shard());
        return latestHome(shard, address.tenant())
                .thenCompose(home -> limit.millisLeft() < 0
                                || (order.isLate() && home.receipts().hasPolicySentAfter(order.sentAt()))
                        ? ServiceException.failed(
                                Failure.UNAVAILABLE,
                                "this deletion has waited too long, or a later change of policy has overtaken it")
                        : shard.setAside(new TenantRef(address.tenant(), order.seed()), CAUSE))
                // A move may have been logged just ahead of the stop.
                .thenCompose(_ -> latestHome(shard, address.tenant()))
                .thenApply(_ -> new ByteWriter());
    }

    /** Also one that is set aside. */
    private static CompletableFuture<HomeReplica> latestHome(Shard shard, int tenant) {
        return shard.latestEvenIfSetAside(tenant)
                .thenApply(found -> found.filter(here -> !here.isDropped())
                        .map(here -> here.ownership().active())
                        .orElseGet(() -> shard.knownTenant(tenant).ownership().require()));
    }

    private void finishDeletions() {
        List<TenantEntry> earlier = unfinished;
        unfinished = shards.all().stream()
                .filter(shard -> shard.group().isLeader() && !shard.isHeld())
                .flatMap(shard -> shard.tenantsSetAside().stream())
                .filter(HomeEnds::hasEnded)
                .flatMap(tenant -> Stream.ofNullable(
                                context.directory().cachedTenant(tenant.ref().id()))
                        .filter(listed -> listed.seed() == tenant.ref().seed()))
                .toList();
        unfinished.stream().filter(earlier::contains).forEach(tenant -> Futures.detach(delete.apply(tenant)));
    }
}
