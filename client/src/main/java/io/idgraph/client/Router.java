package io.idgraph.client;

import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Picks nodes by the cluster's {@link Routes}, which it fetches in the background. Every node serves every call, so a
 * wrong pick costs only a hop. A node that has just failed is passed over.
 */
final class Router {
    static final Request ROUTES = Request.get("v1", "routes");
    static final int NO_CELL = -1;

    private static final Duration REFRESH = Duration.ofSeconds(5);
    private static final Duration REFRESH_AFTER_FAILURE = Duration.ofMillis(500);
    private static final Duration FIRST_AVOIDANCE = Duration.ofSeconds(1);
    private static final int DOUBLINGS_MAX = 5;

    private record Avoidance(Deadline until, int doublings) {}

    private final Http http;
    private final List<URI> seeds;
    private final boolean direct;
    private final Map<URI, Avoidance> avoided = new ConcurrentHashMap<>();
    private final AtomicInteger turn = new AtomicInteger();
    private final AtomicBoolean fetching = new AtomicBoolean();
    private volatile Deadline nextFetch = Deadline.in(Duration.ZERO);
    private volatile Routes routes = Routes.NONE;
    private volatile URI fallback;

    Router(Http http, List<URI> seeds, boolean direct) {
        this.http = http;
        this.seeds = seeds;
        this.direct = direct;
        this.fallback = seeds.get(ThreadLocalRandom.current().nextInt(seeds.size()));
    }

    URI anyNode() {
        return fallback;
    }

    /** A spread tenant is limited by its home's leader, so other nodes should do its parsing. */
    URI nodeFor(String tenant) {
        Routes known = routes();
        if (known.isSpread(tenant)) {
            return nodeIn(cellOf(tenant));
        }
        return known.forWrites(tenant).stream()
                .filter(this::isUsable)
                .findFirst()
                .orElse(fallback);
    }

    int cellOf(String tenant) {
        return routes().cellOf(tenant).orElse(NO_CELL);
    }

    /** Each of the cell's nodes in turn. */
    URI nodeIn(int cell) {
        List<URI> nodes = routes().forCell(cell).stream().filter(this::isUsable).toList();
        return nodes.isEmpty() ? fallback : nodes.get(Math.floorMod(turn.getAndIncrement(), nodes.size()));
    }

    /** The best first, and never empty. */
    List<URI> nodesFor(String tenant, String identifier) {
        List<URI> nodes = new ArrayList<>(routes().forLookup(tenant, identifier));
        nodes.removeIf(node -> !isUsable(node));
        if (nodes.isEmpty()) {
            URI first = fallback;
            nodes.add(first);
            seeds.stream()
                    .filter(seed -> !seed.equals(first) && isUsable(seed))
                    .limit(2)
                    .forEach(nodes::add);
        }
        return nodes;
    }

    /** Takes note of how an attempt ended. */
    void heard(URI node, @Nullable IdgraphException failure) {
        if (failure == null || !failure.blamesNode()) {
            avoided.remove(node);
            return;
        }
        // An address that keeps silent may be out of this client's reach for good.
        avoided.compute(node, (unused, last) -> {
            if (last != null && !last.until().hasPassed()) {
                return last;
            }
            boolean again = last != null && failure.status() == IdgraphException.NO_ANSWER;
            int doublings = last != null && again ? Math.min(DOUBLINGS_MAX, last.doublings() + 1) : 0;
            return new Avoidance(Deadline.in(FIRST_AVOIDANCE.multipliedBy(1L << doublings)), doublings);
        });
        nextFetch = nextFetch.orSooner(Deadline.in(REFRESH_AFTER_FAILURE));
        if (node.equals(fallback)) {
            fallback = Stream.concat(seeds.stream(), routes.endpoints().stream().map(Routes.Endpoint::url))
                    .filter(this::isUsable)
                    .findFirst()
                    .orElseGet(() -> seeds.get(Math.floorMod(turn.getAndIncrement(), seeds.size())));
        }
    }

    void use(Routes fetched) {
        if (direct) {
            routes = fetched;
            nextFetch = Deadline.in(REFRESH);
        }
    }

    /** An advertised address is never allowed to take the key from TLS to plain HTTP. */
    private boolean isUsable(URI node) {
        Avoidance avoidance = avoided.get(node);
        return (avoidance == null || avoidance.until().hasPassed())
                && Objects.equals(node.getScheme(), seeds.get(0).getScheme());
    }

    private Routes routes() {
        if (direct && nextFetch.hasPassed() && fetching.compareAndSet(false, true)) {
            nextFetch = Deadline.in(REFRESH);
            URI node = fallback;
            http.start(node, ROUTES, Http.WHOLE).thenAccept(answer -> {
                fetching.set(false);
                heard(node, answer.failure());
                if (answer.body() != null) {
                    use(Routes.parse(answer.body())); // If it is unreadable, the old routes still serve.
                }
            });
        }
        return routes;
    }
}
