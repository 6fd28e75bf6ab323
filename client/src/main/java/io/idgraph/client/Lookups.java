package io.idgraph.client;

import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What a client's single lookups share: a queue for each lane to each node, and a sense of how long an answer usually takes. */
final class Lookups {
    /** No identifier is this long, and a much longer one could get a shared request refused. */
    static final int SHARED_LENGTH_MAX = 4_096;

    private static final int ROUND_TRIPS_WHEN_LATE = 3;
    private static final int ROUND_TRIPS_AVERAGED = 16;
    private static final Duration SLOW_TENANT_MEMORY = Duration.ofSeconds(1);

    private static final Duration LAGGING_NODE_MEMORY = Duration.ofMillis(250);
    private static final Duration PATIENCE = Duration.ofMillis(500);

    /** For slow tenants whose shard is not known. */
    private static final int SLOW_GROUPS = 16;

    private record Way(URI node, Lane lane, int group, boolean hasSmallQuota) {}

    private record Slowness(Lane lane, Deadline until) {}

    private static final int ALONE_AT_ONCE_MAX = 64;
    private static final ThreadPoolExecutor THREADS = new ThreadPoolExecutor(
            ALONE_AT_ONCE_MAX,
            ALONE_AT_ONCE_MAX,
            1,
            TimeUnit.MINUTES,
            new LinkedBlockingQueue<>(),
            Timers.daemons("idgraph-lookup"));

    static {
        THREADS.allowCoreThreadTimeOut(true);
    }

    private final Http http;
    private final Router router;
    private final RetryPolicy policy;
    private final Duration hedgeAfter;
    private final Map<Way, LookupQueue> queues = new ConcurrentHashMap<>();
    private final Map<String, Slowness> slowTenants = new ConcurrentHashMap<>();
    private final Map<URI, Deadline> laggingNodes = new ConcurrentHashMap<>();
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

    /** For a lookup that names its tenant's ID, which a shared request cannot. */
    <T> CompletableFuture<T> alone(Supplier<T> lookup) {
        return CompletableFuture.supplyAsync(lookup, THREADS);
    }

    Duration lateAfter() {
        return Duration.ofNanos(Math.max(hedgeAfter.toNanos(), ROUND_TRIPS_WHEN_LATE * usualNanos.get()));
    }

    /** One answer from a node that was paused must not make every later lookup patient. */
    void roundTripTook(long nanos) {
        long sample = Math.min(nanos, lateAfter().toNanos());
        usualNanos.updateAndGet(usual -> usual + (sample - usual) / ROUND_TRIPS_AVERAGED);
    }

    /** How long a node is told to wait, or null for as long as it will. */
    @Nullable
    Duration patienceIn(Lane lane) {
        return switch (lane) {
            case QUICK, SUSPECT -> Collections.min(List.of(lateAfter(), RoutedCall.NODE_WAIT));
            case PATIENT -> Collections.min(List.of(lateAfter().plus(PATIENCE), RoutedCall.NODE_WAIT));
            case ALONE -> null;
        };
    }

    /** A slower one for a while after a node gave up on one of the tenant's lookups. */
    Lane laneOf(String tenant) {
        Slowness slowness = slowTenants.get(tenant);
        return slowness == null || slowness.until().hasPassed() ? Lane.QUICK : slowness.lane();
    }

    /** The best first. The last is another way to the first node, for a client that knows only one. */
    List<LookupQueue> queuesFor(String tenant, String identifier, Lane lane, boolean hasSmallQuota) {
        List<URI> nodes = router.nodesFor(tenant, identifier);
        List<LookupQueue> choices = new ArrayList<>();
        int keepingUp = 0;
        for (URI node : nodes) {
            choices.add(isLagging(node) ? choices.size() : keepingUp++, queueOf(node, lane, tenant, hasSmallQuota));
        }
        if (lane.compareTo(Lane.PATIENT) < 0 && nodes.size() == 1) {
            choices.add(queueOf(nodes.get(0), Lane.PATIENT, tenant, false));
        }
        return choices;
    }

    /** A tenant that is alone stays so until those lookups are over, or it would hold up the shared lanes again. */
    void tenantNeeds(String tenant, Lane lane) {
        Slowness slowness = new Slowness(lane, Deadline.in(lane == Lane.ALONE ? Http.ANSWER_TIME : SLOW_TENANT_MEMORY));
        slowTenants.merge(
                tenant,
                slowness,
                (old, next) -> old.lane().compareTo(lane) > 0 && !old.until().hasPassed() ? old : next);
    }

    /** It gave up on a lookup that another node then answered, as one does that is cut off or catching up. */
    void nodeLags(URI node) {
        laggingNodes.put(node, Deadline.in(LAGGING_NODE_MEMORY));
    }

    void tenantWasServedAlone(String tenant) {
        slowTenants.remove(tenant);
    }

    CompletableFuture<Http.Answer<byte[]>> send(URI node, Request request) {
        return http.start(node, request, Http.WHOLE).thenApply(answer -> router.heard(node, answer));
    }

    private boolean isLagging(URI node) {
        Deadline until = laggingNodes.get(node);
        return until != null && !until.hasPassed();
    }

    /** However many tenants are slow, those of one shard wait for the same thing, and so need no more connections than one. */
    private LookupQueue queueOf(URI node, Lane lane, String tenant, boolean hasSmallQuota) {
        int group = lane == Lane.ALONE
                ? router.onlyShardOf(tenant).orElseGet(() -> -1 - Math.floorMod(tenant.hashCode(), SLOW_GROUPS))
                : 0;
        return queues.computeIfAbsent(
                new Way(node, lane, group, hasSmallQuota), unused -> new LookupQueue(this, node, lane));
    }
}
