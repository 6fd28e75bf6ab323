package io.idgraph.cluster.read;

import io.idgraph.cluster.admission.ReadMeter;
import io.idgraph.cluster.api.HistoryStarts;
import io.idgraph.cluster.cold.ColdStore;
import io.idgraph.cluster.history.FeedPage;
import io.idgraph.cluster.history.History;
import io.idgraph.cluster.history.HistoryRequest;
import io.idgraph.cluster.read.ReadMessages.ReadFormerHistory;
import io.idgraph.cluster.shard.Shard;
import io.idgraph.cluster.shard.Shards;
import io.idgraph.cluster.shard.TenantReplica;
import io.idgraph.cluster.state.Address;
import io.idgraph.cluster.state.FormerHome;
import io.idgraph.cluster.state.HomeOwnership;
import io.idgraph.cluster.state.HomeReplica;
import io.idgraph.cluster.state.LogChain;
import io.idgraph.rpc.Calls;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Method;
import io.idgraph.rpc.ServiceException;
import io.idgraph.wire.ByteWriter;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Serves pages of a tenant's log and changes, from its home or from a former one. */
public final class HistoryReads {
    private static final long WAIT_MILLIS = 1_000;

    private final Shards shards;
    private final ReadMeter meter;
    private final ColdStore cold;

    public HistoryReads(Shards shards, ReadMeter meter, ColdStore cold) {
        this.cold = cold;
        this.shards = shards;
        this.meter = meter;
    }

    public void serve(Calls calls) {
        calls.serve(Method.READ_HISTORY, (_, in) -> fromHome(Address.read(in), HistoryRequest.read(in)));
        calls.serve(Method.ASK_HISTORY_STARTS, (_, in) -> starts(Address.read(in), in.bool()));
        calls.serve(Method.AWAIT_CHANGE, (_, in) -> awaitChange(Address.read(in), in.varint()));
        calls.serve(Method.READ_FORMER_HISTORY, (_, in) -> {
            var request = ReadFormerHistory.read(in);
            return fromFormerHome(request.address(), request.wanted(), request.throughPosition());
        });
    }

    /** Replies with where this shard's part begins. The home adds its former homes. */
    private CompletableFuture<ByteWriter> starts(Address address, boolean isHome) {
        Shard shard = shards.leader(address.shard());
        ByteWriter reply = HistoryStarts.of(feed -> cold.start(shard, feed, address.tenant()))
                .writeTo(new ByteWriter());
        if (isHome) {
            HomeReplica home = shard.requireTenant(address.tenant()).ownership().require();
            reply.list(home.formerHomes(), FormerHome::writeTo).bool(home.hasLost(0));
        }
        return CompletableFuture.completedFuture(reply);
    }

    /** Replies with a position that no change lies beyond: at once if that is past {@code after}, and else in a while. */
    private CompletableFuture<ByteWriter> awaitChange(Address address, long after) {
        Shard shard = shards.leader(address.shard());
        return shard.latest(address.tenant())
                .thenCompose(tenant -> tenant.until(
                                () -> tenant.ownership().active() == null || endOfChanges(shard, tenant) > after,
                                WAIT_MILLIS)
                        .thenApply(_ -> new ByteWriter().varint(endOfChanges(shard, tenant))));
    }

    /** The reply names the former home that has these positions, or else is a page. */
    private CompletableFuture<ByteWriter> fromHome(Address address, HistoryRequest request) {
        Shard shard = shards.leader(address.shard());
        return latest(shard, address, request).thenCompose(found -> {
            TenantReplica tenant = found.orElseThrow(HomeOwnership::unknownTenant);
            if (tenant.isSetAsideForGood() && tenant.ownership().active() == null) {
                throw new ServiceException(Failure.GONE, "the tenant's home is lost, and its log with it");
            }
            HomeReplica home = tenant.ownership().require();
            home.requireNotLost(request.after());
            home.requireReached(request.after());
            FormerHome former = home.formerHomes().stream()
                    .filter(candidate -> candidate.throughPosition() > request.after())
                    .findFirst()
                    .orElse(null);
            LogChain chain = home.chain();
            long position = home.rules().position();
            var end = switch (request.feed()) {
                case LOG -> new FeedPage.End(chain.digest(), position, position);
                case CHANGES -> new FeedPage.End(chain.changesDigest(), endOfChanges(shard, tenant), position);
                case EFFECTIVE -> new FeedPage.End(0, position, position);
            };
            var reply = end.writeTo(new ByteWriter()).optional(former, FormerHome::writeTo);
            return former != null
                    ? CompletableFuture.completedFuture(reply)
                    : page(shard, address, request, Long.MAX_VALUE, reply);
        });
    }

    private CompletableFuture<ByteWriter> fromFormerHome(Address address, HistoryRequest request, long through) {
        Shard shard = shards.leader(address.shard());
        return latest(shard, address, request).thenCompose(found -> {
            // A shard that has gone back to before it handed over lacks the end of its part, or all of it.
            found.map(tenant -> tenant.ownership().active()).ifPresent(unaware -> unaware.requireNotLost(through));
            if (found.isEmpty() || shard.histories().log().lastPosition(address.tenant()) < through) {
                throw new ServiceException(
                        Failure.GONE,
                        "the positions up to " + through + " were lost with the last entries of shard " + shard.id());
            }
            return page(shard, address, request, through, new ByteWriter());
        });
    }

    /** A tenant that is set aside is rebuilt from its log, so that stays readable. */
    private static CompletableFuture<Optional<TenantReplica>> latest(
            Shard shard, Address address, HistoryRequest request) {
        return request.feed() == HistoryRequest.Feed.CHANGES
                ? shard.latestIfAny(address.tenant())
                : shard.latestEvenIfSetAside(address.tenant());
    }

    private static long endOfChanges(Shard shard, TenantReplica tenant) {
        long end = shard.histories().changes().lastPosition(tenant.ref().id());
        for (FormerHome former : tenant.ownership().require().formerHomes()) {
            end = Math.max(end, former.throughPosition());
        }
        return end;
    }

    private CompletableFuture<ByteWriter> page(
            Shard shard, Address address, HistoryRequest request, long through, ByteWriter reply) {
        History history = shard.histories().of(request.feed());
        boolean isCold = !history.keeps(address.tenant(), request.after());
        if (isCold && !cold.keeps(shard, request.feed(), address.tenant(), request.after())) {
            throw new ServiceException(Failure.GONE, "what follows position " + request.after() + " is no longer kept");
        }
        return meter.runInSteps(
                address.tenant(),
                steps -> (isCold
                                ? cold.page(shard, address.tenant(), request, through, reply)
                                : history.page(
                                        address.tenant(), request.after(), through, request.weight(), reply, steps))
                        .thenApply(_ -> reply));
    }
}
