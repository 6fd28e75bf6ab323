package io.idgraph.cluster.read;

import io.idgraph.cluster.history.History;
import io.idgraph.cluster.history.HistoryRequest;
import io.idgraph.cluster.shard.Shard;
import io.idgraph.cluster.shard.Shards;
import io.idgraph.cluster.shard.TenantReplica;
import io.idgraph.cluster.state.Address;
import io.idgraph.cluster.state.FormerHome;
import io.idgraph.cluster.state.HomeReplica;
import io.idgraph.rpc.Calls;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Method;
import io.idgraph.rpc.ServiceException;
import io.idgraph.wire.ByteWriter;
import java.util.concurrent.CompletableFuture;

/** Serves pages of a tenant's log and changes, from its home or from a former one. */
public final class HistoryReads {
    private final Shards shards;

    public HistoryReads(Shards shards) {
        this.shards = shards;
    }

    public void serve(Calls calls) {
        calls.serve(Method.READ_HISTORY, (_, in) -> fromHome(Address.read(in), HistoryRequest.read(in), in.varint()));
        calls.serve(
                Method.READ_FORMER_HISTORY,
                (_, in) -> fromFormerHome(Address.read(in), HistoryRequest.read(in), in.varint()));
    }

    /** The reply names the former home that has these positions, or else is a page. */
    private CompletableFuture<ByteWriter> fromHome(Address address, HistoryRequest request, long waitMillis) {
        Shard shard = shards.leader(address.shard());
        return shard.latest(address.tenant())
                .thenCompose(tenant -> {
                    HomeReplica home = tenant.ownership().require();
                    home.requireNotLost(request.after());
                    home.requireReached(request.after());
                    return tenant.until(() -> hasNews(tenant, request.after()), waitMillis)
                            .thenApply(_ -> tenant);
                })
                .thenApply(tenant -> {
                    HomeReplica home = tenant.ownership().require();
                    FormerHome former = home.formerHomes().stream()
                            .filter(candidate -> candidate.throughPosition() > request.after())
                            .findFirst()
                            .orElse(null);
                    var reply = new ByteWriter().optional(former, FormerHome::writeTo);
                    return former != null ? reply : page(shard, address, request, Long.MAX_VALUE, reply);
                });
    }

    private CompletableFuture<ByteWriter> fromFormerHome(Address address, HistoryRequest request, long through) {
        Shard shard = shards.leader(address.shard());
        return shard.latest(address.tenant()).thenApply(tenant -> {
            // A shard that has gone back to before it handed over lacks the end of its part.
            HomeReplica unaware = tenant.ownership().active();
            if (unaware != null) {
                unaware.requireNotLost(through);
            }
            return page(shard, address, request, through, new ByteWriter());
        });
    }

    private static boolean hasNews(TenantReplica tenant, long after) {
        return tenant.ownership().active() == null || tenant.ownership().hasReached(after + 1);
    }

    private static ByteWriter page(
            Shard shard, Address address, HistoryRequest request, long through, ByteWriter reply) {
        History history = request.changes()
                ? shard.histories().changes()
                : shard.histories().log();
        if (!history.keeps(address.tenant(), request.after())) {
            throw new ServiceException(Failure.GONE, "what follows position " + request.after() + " is no longer kept");
        }
        history.page(address.tenant(), request.after(), through, request.weight(), reply);
        return reply;
    }
}
