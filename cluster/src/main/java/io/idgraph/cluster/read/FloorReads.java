package io.idgraph.cluster.read;

import io.idgraph.cluster.shard.Shards;
import io.idgraph.cluster.shard.TenantReplica;
import io.idgraph.cluster.state.Address;
import io.idgraph.cluster.state.BarsPage;
import io.idgraph.cluster.state.HomeOwnership;
import io.idgraph.cluster.state.HomeReplica;
import io.idgraph.graph.slice.Mutations;
import io.idgraph.graph.state.ErasureTombstone;
import io.idgraph.graph.state.Erasures;
import io.idgraph.graph.state.Home;
import io.idgraph.rpc.Calls;
import io.idgraph.rpc.Method;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Tells readers of the log, the archive's keeper and recoveries of a home's floors. */
public record FloorReads(Shards shards) {
    public void serve(Calls calls) {
        calls.serve(Method.LIST_FLOORS, (_, in) -> {
            var request = BarsPage.ListFloors.read(in);
            return home(request.home())
                    .thenApply(home ->
                            new ByteWriter().add(BarsPage.of(home, request.after(), request.fromKey())::writeTo));
        });
        calls.serve(Method.FIND_FLOORS, (_, in) -> home(Address.read(in)).thenApply(home -> find(home.erasures(), in)));
    }

    private static ByteWriter find(Erasures erasures, ByteReader keys) {
        List<ErasureTombstone> floors = new ArrayList<>();
        while (keys.hasMore()) {
            floors.addAll(erasures.floorsAt(Mutations.readKey(keys)));
        }
        return new ByteWriter().varint(erasures.first()).list(floors, ErasureTombstone::writeTo);
    }

    private CompletableFuture<Home> home(Address address) {
        return shards.leader(address.shard())
                .latestEvenIfSetAside(address.tenant())
                .thenApply(found -> {
                    TenantReplica tenant = found.orElseThrow(HomeOwnership::unknownTenant);
                    HomeReplica stopped = tenant.whySetAside() == null
                            ? null
                            : tenant.ownership().activeOrLeaving();
                    return (stopped == null ? tenant.ownership().require() : stopped).rules();
                });
    }
}
