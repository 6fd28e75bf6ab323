package io.idgraph.testkit.field;

import io.idgraph.client.Routes;
import io.idgraph.testkit.http.Api;
import io.idgraph.testkit.http.ClusterView;
import io.idgraph.testkit.http.Request;
import io.idgraph.testkit.http.Response;
import io.idgraph.testkit.traffic.Tenant;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;

/** Chooses the node for each request, from routes that another thread renews. */
final class Router {
    private static final Duration RENEWAL_TIME = Duration.ofSeconds(2);

    private final Api api;
    private final List<URI> nodes;
    private final Set<URI> silent = ConcurrentHashMap.newKeySet();
    private final List<Tenant> tenants;
    private volatile Routes routes = Routes.NONE;
    private volatile int[] cellsByRank;

    Router(Api api, List<Tenant> tenants) throws IOException {
        this.tenants = tenants;
        this.cellsByRank = new int[tenants.size()];
        this.api = api;
        var view = ClusterView.of(api.require(Request.cluster()));
        this.nodes = view.nodes().values().stream().map(ClusterView.Node::url).toList();
        take(api.insist(Request.routes()));
    }

    void renew() {
        take(api.send(anyNode(), Request.routes(), RENEWAL_TIME));
        // All at once: in turn, a few slow nodes kept dozens of well ones avoided for half a minute.
        try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
            silent.forEach(node -> threads.execute(() -> {
                if (api.send(node, Request.routes(), RENEWAL_TIME).isOk()) {
                    silent.remove(node);
                }
            }));
        }
    }

    /** Until a renewal finds it well, as a load balancer would. */
    void avoid(URI node) {
        silent.add(node);
    }

    List<URI> nodes() {
        return nodes;
    }

    URI anyNode() {
        return anyOf(nodes);
    }

    int cellOf(Tenant tenant) {
        return cellsByRank[tenant.rank()];
    }

    URI anyNodeIn(int cell) {
        List<URI> inCell = routes.endpoints().stream()
                .filter(endpoint -> endpoint.cell() == cell)
                .map(Routes.Endpoint::url)
                .toList();
        return anyOf(inCell.isEmpty() ? nodes : inCell);
    }

    /** A spread tenant's go to any node, since its home is what limits it and should not parse as well. */
    URI forWrites(String tenant) {
        return routes.isSpread(tenant) ? anyNode() : firstOf(routes.forWrites(tenant));
    }

    URI forLookup(String tenant, String identifier) {
        return firstOf(routes.forLookup(tenant, identifier));
    }

    private URI anyOf(List<URI> all) {
        List<URI> candidates = answering(all);
        return candidates.get(ThreadLocalRandom.current().nextInt(candidates.size()));
    }

    private URI firstOf(List<URI> routed) {
        return routed.isEmpty() ? anyNode() : answering(routed).getFirst();
    }

    private List<URI> answering(List<URI> candidates) {
        List<URI> left = silent.isEmpty()
                ? candidates
                : candidates.stream().filter(node -> !silent.contains(node)).toList();
        return left.isEmpty() ? candidates : left;
    }

    private void take(Response answer) {
        if (answer.isOk()) {
            routes = Routes.parse(answer.body());
            cellsByRank = tenants.stream()
                    .mapToInt(tenant -> routes.cellOf(tenant.name()).orElse(0))
                    .toArray();
        }
    }
}
