package io.idgraph.cluster.recovery;

import io.idgraph.cluster.epoch.LeaderContext;
import io.idgraph.cluster.shard.Command;
import io.idgraph.cluster.shard.Shard;
import io.idgraph.cluster.shard.Shards;
import io.idgraph.cluster.state.TenantRef;
import io.idgraph.control.api.Directory;
import io.idgraph.rpc.Futures;
import io.idgraph.wire.ByteWriter;
import java.util.stream.Stream;

/** Frees what the shards led here have of tenants that were replaced, and of stand-ins that were given up. */
public record Freeing(LeaderContext context, Shards shards) {
    private static final long PERIOD_MILLIS = 5_000;

    public void start() {
        context.loop().every(PERIOD_MILLIS, () -> {
            if (due().findAny().isPresent()) {
                // A census may have opened, or have taken a tenant back, without this node's knowing.
                Futures.onSuccess(
                        context.directory().refresh(context.deadline()),
                        _ -> due().toList().forEach(Due::free));
            }
        });
    }

    private Stream<Due> due() {
        Directory directory = context.directory();
        return directory.censuses().open() != null
                ? Stream.empty()
                : shards.all().stream()
                        .filter(shard -> shard.group().isLeader() && !shard.isClosed())
                        .flatMap(shard -> shard.tenants().stream()
                                .filter(tenant -> !tenant.isDropped()
                                        && directory.isReplaced(
                                                tenant.ref().id(), tenant.ref().seed()))
                                .map(tenant -> new Due(shard, tenant.ref())));
    }

    private record Due(Shard shard, TenantRef tenant) {
        void free() {
            Futures.detach(
                    Futures.attempt(() -> shard.propose(Command.of(Command.Kind.DROP, tenant, new ByteWriter()))));
        }
    }
}
