package io.idgraph.server.api;

import io.idgraph.cluster.api.IdentityService;
import io.idgraph.control.api.Administration;
import io.idgraph.control.api.KeyScope;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.placement.Placement;
import io.idgraph.rpc.Futures;
import io.idgraph.server.http.Response;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Tells a key where its tenants are, from this node's own copies. */
record RouteCalls(IdentityService service, Administration administration) {
    List<Route> routes() {
        return List.of(Route.get("/v1/routes", Access.ANY_KEY, this::table));
    }

    private CompletableFuture<Response> table(Call call) {
        return call.onLoop(() -> gather(Objects.requireNonNull(call.caller())))
                .thenApply(table -> Response.json(table::writeTo));
    }

    private CompletableFuture<RouteTable> gather(Caller caller) {
        List<TenantEntry> tenants = tenantsOf(caller);
        Map<String, Placement> placements = new TreeMap<>();
        List<CompletableFuture<Void>> asked = tenants.stream()
                .filter(tenant -> tenant.wantedShards().size() > 1)
                .map(tenant -> service.lookupPlacement(tenant).thenAccept(placement -> {
                    if (placement != null) {
                        placements.put(tenant.name(), placement);
                    }
                }))
                .toList();
        return Futures.all(asked).thenApply(_ -> new RouteTable(administration.cachedCluster(), tenants, placements));
    }

    private List<TenantEntry> tenantsOf(Caller caller) {
        String own = caller.tenant();
        if (own != null) {
            return Stream.ofNullable(administration.cachedTenant(own)).toList();
        }
        return caller.scope() == KeyScope.METRICS ? List.of() : administration.cachedTenants();
    }
}
