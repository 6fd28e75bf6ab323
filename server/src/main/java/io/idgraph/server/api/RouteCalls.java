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
        Caller caller = Objects.requireNonNull(call.caller());
        boolean seesAll = caller.tenant() == null && caller.scope() != KeyScope.METRICS;
        return (seesAll ? ofAll(call) : call.onLoop(() -> ofOwn(caller)))
                .thenApply(table -> Response.json(table::writeTo));
    }

    private CompletableFuture<RouteTable> ofOwn(Caller caller) {
        List<TenantEntry> own = Stream.ofNullable(caller.tenant())
                .flatMap(name -> Stream.ofNullable(administration.cachedTenant(name)))
                .toList();
        return gather(own, spreadAmong(own));
    }

    private CompletableFuture<RouteTable> ofAll(Call call) {
        return call.onLoop(() -> CompletableFuture.completedFuture(administration.cachedTenants()))
                .thenCompose(listed -> call.aside(() -> resolvedAmong(listed)))
                .thenCompose(all -> call.aside(() -> spreadAmong(all))
                        .thenCompose(spread -> call.onLoop(() -> gather(all, spread))));
    }

    /** Until the census of a restore has ended, the directory may list deleted tenants. */
    private List<TenantEntry> resolvedAmong(List<TenantEntry> listed) {
        return listed.stream()
                .filter(tenant -> administration.cachedTenant(tenant.name()) != null)
                .toList();
    }

    private CompletableFuture<RouteTable> gather(List<TenantEntry> tenants, List<TenantEntry> spread) {
        Map<String, Placement> placements = new TreeMap<>();
        List<CompletableFuture<Void>> asked = spread.stream()
                .map(tenant -> service.lookupPlacement(tenant).thenAccept(placement -> {
                    if (placement != null) {
                        placements.put(tenant.name(), placement);
                    }
                }))
                .toList();
        return Futures.all(asked).thenApply(_ -> new RouteTable(administration.cachedCluster(), tenants, placements));
    }

    private static List<TenantEntry> spreadAmong(List<TenantEntry> tenants) {
        return tenants.stream()
                .filter(tenant -> tenant.wantedShards().size() > 1)
                .toList();
    }
}
