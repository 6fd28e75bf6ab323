package io.idgraph.client;

import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Picks the node for a call. Every node serves every call, so a wrong pick costs only a hop: the leader of the
 * tenant's home shard is preferred, and any other node will do when that is unknown or has just failed.
 */
final class Router {
    private static final long REFRESH_NANOS = Duration.ofSeconds(10).toNanos();
    private static final long AVOID_NANOS = Duration.ofSeconds(30).toNanos();

    private record Route(@Nullable URI leader, long madeAt) {}

    private final Http http;
    private final List<URI> seeds;
    private final Map<String, Route> routes = new ConcurrentHashMap<>();
    private final Map<URI, Long> failedAt = new ConcurrentHashMap<>();
    private final AtomicInteger turn = new AtomicInteger();
    private volatile boolean direct;
    private volatile URI fallback;
    private volatile ClusterInfo cluster = new ClusterInfo(List.of(), List.of(), List.of());
    private volatile long clusterReadAt = System.nanoTime() - REFRESH_NANOS;

    Router(Http http, List<URI> seeds, boolean direct) {
        this.http = http;
        this.seeds = seeds;
        this.direct = direct;
        this.fallback = seeds.get(ThreadLocalRandom.current().nextInt(seeds.size()));
    }

    URI nodeFor(@Nullable String tenant) {
        URI leader = direct && tenant != null ? leaderFor(tenant) : null;
        return leader != null && !isAvoided(leader) ? leader : fallback;
    }

    void failed(URI node) {
        failedAt.put(node, System.nanoTime());
        if (node.equals(fallback)) {
            fallback = Stream.concat(
                            seeds.stream(),
                            cluster.nodes().stream()
                                    .filter(ClusterInfo.Node::isUp)
                                    .map(this::usableUrl))
                    .filter(candidate -> candidate != null && !isAvoided(candidate))
                    .findFirst()
                    .orElseGet(() -> seeds.get(Math.floorMod(turn.getAndIncrement(), seeds.size())));
        }
    }

    private boolean isAvoided(URI node) {
        Long at = failedAt.get(node);
        return at != null && System.nanoTime() - at < AVOID_NANOS;
    }

    private @Nullable URI leaderFor(String tenant) {
        long now = System.nanoTime();
        Route known = routes.putIfAbsent(tenant, new Route(null, now));
        // The one thread that renews the route's time looks the leader up; the others go on with what is known.
        if (known != null
                && (now - known.madeAt() < REFRESH_NANOS
                        || !routes.replace(tenant, known, new Route(known.leader(), now)))) {
            return known.leader();
        }
        URI leader = lookUpLeader(tenant);
        routes.put(tenant, new Route(leader, now));
        return leader;
    }

    private @Nullable URI lookUpLeader(String tenant) {
        if (System.nanoTime() - clusterReadAt >= REFRESH_NANOS) {
            ClusterInfo latest = ask(IdgraphClient.CLUSTER, ClusterInfo.class);
            if (latest == null) {
                return null;
            }
            cluster = latest;
            clusterReadAt = System.nanoTime();
        }
        TenantInfo info = ask(Tenant.pathOf(tenant), TenantInfo.class);
        // A spread tenant is limited by its home's leader, so other nodes should do its parsing and lookups.
        return info == null || info.shards().size() > 1
                ? null
                : cluster.leaderOf(info.home()).map(this::usableUrl).orElse(null);
    }

    /** An advertised address is never allowed to take the key from TLS to plain HTTP. */
    private @Nullable URI usableUrl(ClusterInfo.Node node) {
        URI url = node.url();
        return url != null && Objects.equals(url.getScheme(), seeds.get(0).getScheme()) ? url : null;
    }

    private <T> @Nullable T ask(Request request, Class<T> type) {
        URI node = fallback;
        Http.Answer<byte[]> answer = http.send(node, request, Http.WHOLE);
        IdgraphException failure = answer.failure();
        if (failure == null) {
            return Json.read(Objects.requireNonNull(answer.body()), type);
        }
        if (failure.status() == 403) {
            direct = false;
        } else if (failure.status() == IdgraphException.NO_ANSWER) {
            failed(node);
        }
        return null;
    }
}
