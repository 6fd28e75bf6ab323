package io.idgraph.client;

import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;

/**
 * Picks nodes by the cluster's {@link Routes}, which it fetches in the background. Every node serves every call, so a
 * wrong pick costs only a hop. A node that has just failed is passed over.
 */
final class Router {
    static final Request ROUTES = Request.get("v1", "routes");
    static final int NO_CELL = -1;

    private static final Duration REFRESH = Duration.ofSeconds(5);
    private static final Duration REFRESH_AFTER_FAILURE = Duration.ofMillis(500);
    private static final int TENANTS_PER_STRETCH = 20_000;

    /** Where the attempts of one call go. */
    interface Way {
        /** Gives one of those that have failed the call only if the others are worse. */
        URI pick(Set<URI> blamed);
    }

    /** From best to worst. */
    private enum Standing {
        GOOD,
        FAILED_ANOTHER_CALL,
        FAILED_THIS_CALL,
        SILENT,
        SILENT_IN_THIS_CALL
    }

    private final Http http;
    private final List<URI> seeds;
    private final boolean direct;
    private final AvoidedNodes avoided = new AvoidedNodes();
    private final Set<URI> rejectingKey = ConcurrentHashMap.newKeySet();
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

    Way toAnyNode() {
        return blamed -> best(List.of(fallback), blamed);
    }

    /** A spread tenant is limited by its home's leader, so other nodes should do its parsing. */
    Way toTenant(String tenant) {
        return blamed -> {
            Routes known = routes();
            return best(known.isSpread(tenant) ? nextIn(cellOf(tenant)) : known.forWrites(tenant), blamed);
        };
    }

    /** To each of the cell's nodes in turn. */
    Way toCell(int cell) {
        return blamed -> best(nextIn(cell), blamed);
    }

    int cellOf(String tenant) {
        return routes().cellOf(tenant).orElse(NO_CELL);
    }

    Optional<Integer> onlyShardOf(String tenant) {
        return routes.onlyShardOf(tenant);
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

    /**
     * Takes note of how an attempt ended, and gives the answer to go by. An old route's address may be another
     * server's by now, so it takes one of the given URLs, or {@linkplain #isKeyRejectedByAll all who answer}, to say that the key is unknown.
     */
    <T> Http.Answer<T> heard(URI node, Http.Answer<T> answer) {
        IdgraphException failure = answer.failure();
        boolean rejectsKey = failure != null && failure.status() == 401;
        if (rejectsKey) {
            rejectingKey.add(node);
        } else {
            rejectingKey.remove(node);
        }
        if (failure != null && failure.mayBeAStrangers() && !isSeed(node) && !(rejectsKey && isKeyRejectedByAll())) {
            return noted(node, Http.Answer.failed(Http.noAnswer(node, failure), Duration.ZERO));
        }
        if (failure != null && failure.code().equals(Http.UNTRUSTED)) {
            Http.Answer<T> silence = noted(node, Http.Answer.failed(Http.noAnswer(node, failure), Duration.ZERO));
            // One node's certificate may be wrong. It is the CA file only if no other seed is left to try.
            return seeds.stream().allMatch(avoided::wasLastSilent) ? answer : silence;
        }
        return noted(node, answer);
    }

    /** Whether most nodes of the routes reject the key, and no other node answers at all. */
    private boolean isKeyRejectedByAll() {
        List<Routes.Endpoint> listed = routes.endpoints();
        long rejecting = listed.stream()
                .map(Routes.Endpoint::url)
                .filter(rejectingKey::contains)
                .count();
        return 2 * rejecting > listed.size()
                && everyNode()
                        .filter(this::isSafe)
                        .allMatch(node -> rejectingKey.contains(node) || avoided.wasLastSilent(node));
    }

    private <T> Http.Answer<T> noted(URI node, Http.Answer<T> answer) {
        IdgraphException failure = answer.failure();
        if (failure == null || !failure.blamesNode()) {
            avoided.forgive(node);
            return answer;
        }
        avoided.failed(node, failure.status() == IdgraphException.NO_ANSWER);
        nextFetch = nextFetch.orSooner(Deadline.in(stretched(REFRESH_AFTER_FAILURE)));
        moveOnFrom(node);
        return answer;
    }

    /** The calls that have no route go to the next node from now on, if they went to this one. It may have the same URL. */
    void moveOnFrom(URI node) {
        if (node.equals(fallback)) {
            http.renew(node);
            int next = seeds.indexOf(node) + 1;
            fallback = bestOf(Stream.concat(seeds.stream().skip(next), everyNode()), Set.of(node));
        }
    }

    /** Those nodes were at fault, and not the tenant. If they are cut off, so may be the one that gave the routes. */
    void servedInPlaceOf(URI node, Set<URI> blamed) {
        if (!blamed.isEmpty()) {
            blamed.forEach(failed -> avoided.avoidFor(failed, REFRESH));
            fallback = node;
            nextFetch = Deadline.in(Duration.ZERO);
        }
    }

    void use(Routes fetched) {
        if (direct) {
            routes = fetched;
            nextFetch = Deadline.in(stretched(REFRESH));
        }
    }

    private List<URI> nextIn(int cell) {
        List<URI> nodes = routes().endpoints().stream()
                .filter(endpoint -> endpoint.cell() == cell && isUsable(endpoint.url()))
                .map(Routes.Endpoint::url)
                .toList();
        return nodes.isEmpty() ? nodes : List.of(nodes.get(Math.floorMod(turn.getAndIncrement(), nodes.size())));
    }

    private URI best(List<URI> preferred, Set<URI> blamed) {
        return bestOf(Stream.concat(preferred.stream(), Stream.concat(Stream.of(fallback), everyNode())), blamed);
    }

    private Stream<URI> everyNode() {
        return Stream.concat(seeds.stream(), routes.endpoints().stream().map(Routes.Endpoint::url));
    }

    /** The first of those that stand best. */
    private URI bestOf(Stream<URI> nodes, Set<URI> blamed) {
        URI best = seeds.get(0);
        Standing bestStanding = null;
        for (Iterator<URI> next = nodes.filter(this::isSafe).iterator();
                bestStanding != Standing.GOOD && next.hasNext(); ) {
            URI node = next.next();
            Standing standing = standingOf(node, blamed.contains(node));
            if (bestStanding == null || standing.compareTo(bestStanding) < 0) {
                best = node;
                bestStanding = standing;
            }
        }
        return best;
    }

    private Standing standingOf(URI node, boolean isBlamed) {
        if (avoided.isSilent(node) || routes.isAway(node)) {
            return isBlamed ? Standing.SILENT_IN_THIS_CALL : Standing.SILENT;
        }
        if (isBlamed) {
            return Standing.FAILED_THIS_CALL;
        }
        return avoided.isAvoided(node) ? Standing.FAILED_ANOTHER_CALL : Standing.GOOD;
    }

    private boolean isUsable(URI node) {
        return isSafe(node) && standingOf(node, false) == Standing.GOOD;
    }

    /** An advertised address must name a host, and never takes the key from TLS to plain HTTP. */
    private boolean isSafe(URI node) {
        return seeds.contains(node)
                || (Dialer.authorityOf(node) != null
                        && Objects.equals(node.getScheme(), seeds.get(0).getScheme()));
    }

    private boolean isSeed(URI node) {
        return seeds.stream().anyMatch(seed -> seed.resolve("/").equals(node.resolve("/")));
    }

    /** A long table costs its node more, and so is fetched less often. */
    private Duration stretched(Duration wait) {
        return wait.multipliedBy(1L + routes.tenantCount() / TENANTS_PER_STRETCH);
    }

    private Routes routes() {
        if (direct && nextFetch.hasPassed() && fetching.compareAndSet(false, true)) {
            nextFetch = Deadline.in(stretched(REFRESH));
            URI node = fallback;
            http.start(node, ROUTES, Http.WHOLE).thenAccept(answer -> {
                fetching.set(false);
                heard(node, answer);
                if (answer.body() != null) {
                    use(Routes.parse(answer.body())); // If it is unreadable, the old routes still serve.
                }
            });
        }
        return routes;
    }
}
