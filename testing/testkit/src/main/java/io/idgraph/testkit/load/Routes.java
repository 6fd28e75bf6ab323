package io.idgraph.testkit.load;

import com.fasterxml.jackson.databind.JsonNode;
import io.idgraph.testkit.http.Api;
import io.idgraph.testkit.http.ClusterView;
import io.idgraph.testkit.http.Request;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the node for a tenant's requests: the leader of its home shard, if known and wanted, or else any. A spread
 * tenant's go to any node, since its home's leader is what limits it and should not parse and look up as well.
 */
final class Routes {
    private static final long VIEW_LIFE_NANOS = Duration.ofSeconds(5).toNanos();

    /** Every view is made by the control leader and lists every node, so a large cluster is asked less often. */
    private static final long VIEW_LIFE_NANOS_PER_NODE = Duration.ofMillis(50).toNanos();

    /** Tenants move and spread without failing a request, so each is asked about again after this many. */
    private static final int REQUESTS_PER_LOOK = 1000;

    private record Place(String home, boolean spread, AtomicInteger requests) {}

    private final Api api;
    private final boolean toLeaders;
    private final Map<String, Place> places = new ConcurrentHashMap<>();
    private final Set<URI> failedSinceView = ConcurrentHashMap.newKeySet();
    private final AtomicLong viewExpiry = new AtomicLong(System.nanoTime());
    private volatile @Nullable ClusterView view;

    Routes(Api api, boolean toLeaders) {
        this.api = api;
        this.toLeaders = toLeaders;
    }

    URI nodeFor(String tenant) throws IOException {
        if (!toLeaders) {
            return api.anyNode();
        }
        Place place = placeOf(tenant);
        ClusterView current = currentView();
        if (current == null || place.spread()) {
            return api.anyNode();
        }
        return current.leaderOf(place.home())
                .map(current.nodes()::get)
                .map(ClusterView.Node::url)
                .filter(url -> !failedSinceView.contains(url))
                .orElseGet(api::anyNode);
    }

    /** The node may be gone, or the home may have moved. */
    void failed(String tenant, URI node) {
        failedSinceView.add(node);
        places.remove(tenant);
    }

    private Place placeOf(String tenant) throws IOException {
        Place known = places.get(tenant);
        if (known != null && known.requests().incrementAndGet() != REQUESTS_PER_LOOK) {
            return known;
        }
        JsonNode info = api.require(Request.tenant(tenant)).json();
        var place = new Place(
                info.required("home").asText(), info.required("shards").size() > 1, new AtomicInteger());
        places.put(tenant, place);
        return place;
    }

    /** One sender refreshes the view while the others go on with the old one. */
    private @Nullable ClusterView currentView() throws IOException {
        long expiry = viewExpiry.get();
        long now = System.nanoTime();
        if (now - expiry >= 0 && viewExpiry.compareAndSet(expiry, now + VIEW_LIFE_NANOS)) {
            ClusterView latest = ClusterView.of(api.require(Request.cluster()));
            view = latest;
            failedSinceView.clear();
            viewExpiry.set(now + Math.max(VIEW_LIFE_NANOS, latest.nodes().size() * VIEW_LIFE_NANOS_PER_NODE));
        }
        return view;
    }
}
