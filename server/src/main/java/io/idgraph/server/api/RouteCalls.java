package io.idgraph.server.api;

import io.idgraph.cluster.api.IdentityService;
import io.idgraph.control.api.Administration;
import io.idgraph.control.api.ClusterView;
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
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells a key where its tenants are. All comes from this node's own copies. Only the control leader knows who leads
 * and who is down, so that is fetched in the background while clients keep asking, and is done without if it is silent.
 */
final class RouteCalls {
    private static final long REFRESH_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Each fetch lists every node, so a large cluster is asked less often. */
    private static final long REFRESH_NANOS_PER_NODE = TimeUnit.MILLISECONDS.toNanos(20);

    private static final int RESTS_AFTER_SILENCE = 10;
    private static final long FETCH_WAIT_MILLIS = 250;

    private final IdentityService service;
    private final Administration administration;

    // Used on the loop only.
    private CompletableFuture<?> fetch = CompletableFuture.completedFuture(null);
    private @Nullable ClusterView fetched;
    private long nextFetchNanos = System.nanoTime();

    RouteCalls(IdentityService service, Administration administration) {
        this.service = service;
        this.administration = administration;
    }

    List<Route> routes() {
        return List.of(Route.get("/v1/routes", Access.ANY_KEY, this::table));
    }

    private CompletableFuture<Response> table(Call call) {
        CompletableFuture<?> leadersKnown = call.onLoop(() -> refresh().thenApply(_ -> true));
        return call.request()
                .within(FETCH_WAIT_MILLIS, leadersKnown)
                .handle((_, _) -> call.onLoop(() -> gather(Objects.requireNonNull(call.caller()))))
                .thenCompose(table -> table)
                .thenApply(table -> Response.json(table::writeTo));
    }

    private CompletableFuture<?> refresh() {
        if (fetch.isDone() && System.nanoTime() - nextFetchNanos >= 0) {
            fetch = administration.cluster().thenAccept(view -> {
                boolean answered = view.controlLeader() != null;
                fetched = answered ? view : fetched;
                long rest = Math.max(REFRESH_NANOS, view.nodes().size() * REFRESH_NANOS_PER_NODE);
                nextFetchNanos = System.nanoTime() + (answered ? rest : rest * RESTS_AFTER_SILENCE);
            });
        }
        return fetch;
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
        return Futures.all(asked).thenApply(_ -> {
            ClusterView copy = administration.cachedCluster();
            return new RouteTable(copy, Objects.requireNonNullElse(fetched, copy), tenants, placements);
        });
    }

    private List<TenantEntry> tenantsOf(Caller caller) {
        String own = caller.tenant();
        if (own != null) {
            return Stream.ofNullable(administration.cachedTenant(own)).toList();
        }
        return caller.scope() == KeyScope.METRICS ? List.of() : administration.cachedTenants();
    }
}
