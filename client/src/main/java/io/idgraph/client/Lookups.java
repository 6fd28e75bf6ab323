package io.idgraph.client;

import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** What a client's single lookups share: a queue for each lane to each node, and a sense of how long an answer usually takes. */
final class Lookups {
    /** No identifier is this long, and a much longer one could get a shared request refused. */
    static final int SHARED_LENGTH_MAX = 4_096;

    private static final int ROUND_TRIPS_WHEN_LATE = 3;
    private static final int ROUND_TRIPS_AVERAGED = 16;
    private static final Duration SLOW_TENANT_MEMORY = Duration.ofSeconds(1);

    private record Way(URI node, Lane lane) {}

    private final Http http;
    private final Router router;
    private final RetryPolicy policy;
    private final Duration hedgeAfter;
    private final Map<Way, LookupQueue> queues = new ConcurrentHashMap<>();
    private final Map<String, Deadline> slowTenants = new ConcurrentHashMap<>();
    private final AtomicLong usualNanos = new AtomicLong();

    Lookups(Http http, Router router, RetryPolicy policy, Duration hedgeAfter) {
        this.http = http;
        this.router = router;
        this.policy = policy;
        this.hedgeAfter = hedgeAfter;
    }

    RetryPolicy policy() {
        return policy;
    }

    Duration lateAfter() {
        return Duration.ofNanos(Math.max(hedgeAfter.toNanos(), ROUND_TRIPS_WHEN_LATE * usualNanos.get()));
    }

    /** One answer from a node that was paused must not make every later lookup patient. */
    void roundTripTook(long nanos) {
        long sample = Math.min(nanos, lateAfter().toNanos());
        usualNanos.updateAndGet(usual -> usual + (sample - usual) / ROUND_TRIPS_AVERAGED);
    }

    /** For a while after a node gave up on one of its lookups. */
    boolean isSlow(String tenant) {
        Deadline slowUntil = slowTenants.get(tenant);
        return slowUntil != null && !slowUntil.hasPassed();
    }

    /** The best first. The last is another way to the first node, for a client that knows only one. */
    List<LookupQueue> queuesFor(String tenant, String identifier, Lane lane) {
        List<URI> nodes = router.nodesFor(tenant, identifier);
        List<LookupQueue> choices = new ArrayList<>();
        for (URI node : nodes) {
            choices.add(queueOf(node, lane));
        }
        if (lane != Lane.PATIENT && nodes.size() == 1) {
            choices.add(queueOf(nodes.get(0), Lane.PATIENT));
        }
        return choices;
    }

    void tenantWasSlow(String tenant) {
        slowTenants.put(tenant, Deadline.in(SLOW_TENANT_MEMORY));
    }

    CompletableFuture<Http.Answer<byte[]>> send(URI node, Request request) {
        return http.start(node, request, Http.WHOLE).thenApply(answer -> {
            router.heard(node, answer.failure());
            return answer;
        });
    }

    private LookupQueue queueOf(URI node, Lane lane) {
        return queues.computeIfAbsent(new Way(node, lane), unused -> new LookupQueue(this, node, lane));
    }
}
