package io.idgraph.testkit.field;

import io.idgraph.testkit.http.ClusterView;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;

/** Chooses the node for each request, from a picture of the cluster that another thread renews. */
final class Router {
    /** Where a tenant lives. */
    record Place(String home, boolean spread) {}

    private final Map<String, Place> places;
    private volatile ClusterView view;
    private volatile List<URI> nodes;

    Router(Map<String, Place> places, ClusterView view) {
        this.places = places;
        this.view = view;
        this.nodes = urls(view);
    }

    void renew(ClusterView latest) {
        view = latest;
        nodes = urls(latest);
    }

    List<URI> nodes() {
        return nodes;
    }

    URI anyNode() {
        return anyOf(nodes);
    }

    /** A spread tenant's home is what limits it, so it should not parse as well. */
    URI forWrite(String tenant) {
        return forLookup(tenant, "", false);
    }

    URI forLookup(String tenant, String identifier, boolean anyReplica) {
        ClusterView now = view;
        Place place = places.get(tenant);
        ClusterView.Shard shard =
                place == null || place.spread() ? null : now.shards().get(place.home());
        ClusterView.Node node =
                shard == null ? null : now.nodes().get(anyReplica ? anyOf(shard.replicas()) : shard.leader());
        return node == null || !node.up() ? anyNode() : node.url();
    }

    private static List<URI> urls(ClusterView view) {
        return view.nodes().values().stream().map(ClusterView.Node::url).toList();
    }

    private static <T> T anyOf(List<T> choices) {
        return choices.get(ThreadLocalRandom.current().nextInt(choices.size()));
    }
}
