package io.idgraph.testkit.load;

import io.idgraph.testkit.http.Api;
import io.idgraph.testkit.http.ClusterView;
import io.idgraph.testkit.http.Request;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Chooses the node for a tenant's requests: the leader of its home shard, if known and wanted, or else any. */
final class Routes {
    private static final long VIEW_LIFE_NANOS = Duration.ofSeconds(2).toNanos();

    private final Api api;
    private final boolean toLeaders;
    private final Map<String, String> homes = new ConcurrentHashMap<>();
    private final AtomicLong viewExpiry = new AtomicLong(System.nanoTime());
    private volatile @Nullable ClusterView view;

    Routes(Api api, boolean toLeaders) {
        this.api = api;
        this.toLeaders = toLeaders;
    }

    URI nodeFor(String tenant) throws IOException {
        if (!toLeaders) return api.anyNode();
        String home = homeOf(tenant);
        ClusterView current = currentView();
        if (current == null) return api.anyNode();
        return current.leaderOf(home)
                .map(current.nodes()::get)
                .map(ClusterView.Node::url)
                .orElseGet(api::anyNode);
    }

    /** The home may have moved. */
    void forget(String tenant) {
        homes.remove(tenant);
    }

    private String homeOf(String tenant) throws IOException {
        String home = homes.get(tenant);
        if (home != null) return home;
        home = api.require(Request.tenant(tenant)).json().required("home").asText();
        homes.put(tenant, home);
        return home;
    }

    /** One sender refreshes the view while the others go on with the old one. */
    private @Nullable ClusterView currentView() throws IOException {
        long expiry = viewExpiry.get();
        long now = System.nanoTime();
        if (now - expiry >= 0 && viewExpiry.compareAndSet(expiry, now + VIEW_LIFE_NANOS)) {
            view = ClusterView.of(api.require(Request.cluster()));
        }
        return view;
    }
}
