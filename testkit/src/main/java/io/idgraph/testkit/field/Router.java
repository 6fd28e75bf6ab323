package io.idgraph.testkit.field;

import com.fasterxml.jackson.databind.JsonNode;
import io.idgraph.client.Routes;
import io.idgraph.testkit.http.Api;
import io.idgraph.testkit.http.ClusterView;
import io.idgraph.testkit.http.Request;
import io.idgraph.testkit.http.Response;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;

/** Chooses the node for each request, from routes that another thread renews. */
final class Router {
    private static final Duration RENEWAL_TIME = Duration.ofSeconds(2);

    private static final Duration AVOIDANCE = Duration.ofSeconds(5);
    private static final int NO_CELL = -1;

    private final Api api;
    private final ClusterView view;
    private final List<URI> nodes;
    /** For a release that publishes no routes: the home's leader, if the tenant has one shard. */
    private final Map<String, URI> leaders = new ConcurrentHashMap<>();

    /** When each was last silent. */
    private final Map<URI, Long> silences = new ConcurrentHashMap<>();

    private volatile Routes routes = Routes.NONE;
    private volatile Map<Integer, List<URI>> cells = Map.of();

    Router(Api api) throws IOException {
        this.api = api;
        this.view = ClusterView.of(api.require(Request.cluster()));
        this.nodes = view.nodes().values().stream().map(ClusterView.Node::url).toList();
        take(api.insist(Request.routes()));
    }

    void learn(String tenant, JsonNode info) {
        if (info.path("shards").size() == 1) {
            view.leaderOf(info.path("home").asText())
                    .map(view.nodes()::get)
                    .ifPresent(leader -> leaders.put(tenant, leader.url()));
        }
    }

    void renew() {
        take(api.send(anyNode(), Request.routes(), RENEWAL_TIME));
    }

    /** A node that gave no answer is passed over for a while, as the Java client does. */
    void heard(URI node, Response response) {
        if (response.isSilence()) {
            silences.put(node, System.nanoTime());
        }
    }

    List<URI> nodes() {
        return nodes;
    }

    URI anyNode() {
        return anyOf(nodes);
    }

    int cellOf(String tenant) {
        return routes.cellOf(tenant).orElse(NO_CELL);
    }

    URI inCellOf(String tenant) {
        return anyOf(cells.getOrDefault(cellOf(tenant), nodes));
    }

    /** A spread tenant's go to any node, since its home is what limits it and should not parse as well. */
    URI forWrites(String tenant) {
        return leaders.containsKey(tenant) ? firstOf(routes.forWrites(tenant), tenant) : anyNode();
    }

    URI forLookup(String tenant, String identifier) {
        return firstOf(routes.forLookup(tenant, identifier), tenant);
    }

    private URI firstOf(List<URI> routed, String tenant) {
        return routed.isEmpty()
                ? Objects.requireNonNullElseGet(leaders.get(tenant), this::anyNode)
                : firstUsable(routed, 0);
    }

    private void take(Response answer) {
        if (answer.isOk()) {
            routes = Routes.parse(answer.body());
            cells = routes.endpoints().stream()
                    .map(Routes.Endpoint::cell)
                    .distinct()
                    .filter(cell -> !routes.forCell(cell).isEmpty())
                    .collect(Collectors.toMap(cell -> cell, routes::forCell));
        }
    }

    private URI anyOf(List<URI> choices) {
        return firstUsable(choices, ThreadLocalRandom.current().nextInt(choices.size()));
    }

    private URI firstUsable(List<URI> choices, int from) {
        for (int i = 0; i < choices.size(); i++) {
            URI node = choices.get((from + i) % choices.size());
            Long silent = silences.get(node);
            if (silent == null || System.nanoTime() - silent > AVOIDANCE.toNanos()) {
                return node;
            }
        }
        return choices.get(from);
    }
}
