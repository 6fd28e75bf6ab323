package io.idgraph.checks.storms;

import io.idgraph.testkit.history.Promise;
import io.idgraph.testkit.history.Violations;
import io.idgraph.testkit.http.Api;
import io.idgraph.testkit.http.Connection;
import io.idgraph.testkit.http.Request;
import io.idgraph.testkit.http.Response;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/** Makes {@link Demand}s, counts the answers by their status, and judges them. */
final class Crowd {
    /** Faster than this, the driver's own threads would delay its neighbours. */
    private static final Duration PAUSE_PER_CONNECTION = Duration.ofNanos(100_000);

    private static final int TOO_LARGE = 413;

    /** Of each demand. The others' long answers would not fit the driver's memory. */
    private static final int CONNECTIONS_JUDGED = 6;

    /** A call has 7 seconds. With every node up, nothing else may end it with a 503. */
    private static final Duration UNAVAILABLE_AFTER = Duration.ofMillis(6_500);

    private final Api api;
    private final Violations violations;
    private final Consumer<Request> refusals;
    private final Map<Integer, LongAdder> statuses = new ConcurrentHashMap<>();

    /** {@code refusals} hears of each request that got 413 or 429. */
    Crowd(Api api, Violations violations, Consumer<Request> refusals) {
        this.violations = violations;
        this.refusals = refusals;
        this.api = api;
    }

    SortedMap<Integer, Long> statuses() {
        var counts = new TreeMap<Integer, Long>();
        statuses.forEach((status, count) -> counts.put(status, count.sum()));
        return counts;
    }

    /** Connections that do nothing all go to the one node, and the others to each in turn. */
    void press(List<Demand> demands, URI oneNode, Duration time) {
        var over = new AtomicBoolean();
        Queue<Connection> open = new ConcurrentLinkedQueue<>();
        List<URI> nodes = api.nodes();
        try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
            for (Demand demand : demands) {
                for (int i = 0; i < demand.connections(); i++) {
                    URI node = demand.manner() == Demand.Manner.SILENT ? oneNode : nodes.get(i % nodes.size());
                    boolean isJudged = i < CONNECTIONS_JUDGED && demand.isRight() != null;
                    threads.execute(() -> make(demand, node, isJudged, open, over));
                    LockSupport.parkNanos(PAUSE_PER_CONNECTION.toNanos());
                }
            }
            LockSupport.parkNanos(time.toNanos());
            over.set(true);
            threads.shutdownNow();
        } finally {
            open.forEach(Connection::close);
        }
    }

    private void make(Demand demand, URI node, boolean isJudged, Queue<Connection> open, AtomicBoolean over) {
        try {
            Connection connection = api.connect(node, demand.key());
            open.add(connection);
            while (demand.manner() != Demand.Manner.SILENT && !over.get()) {
                Request request = demand.requests().get();
                long start = System.nanoTime();
                connection.send(request, demand.manner() == Demand.Manner.NEVER_FINISHES ? 1 : request.body().length);
                for (Request next : demand.behind()) {
                    connection.send(next, next.body().length);
                }
                if (demand.manner() == Demand.Manner.HALF_CLOSES) {
                    connection.closeOwnHalf();
                }
                if (demand.manner() != Demand.Manner.EAGER) {
                    return;
                }
                Response answer = connection.readAnswer(isJudged);
                statuses.computeIfAbsent(answer.status(), _ -> new LongAdder()).increment();
                Duration took = Duration.ofNanos(System.nanoTime() - start);
                if (!isRight(demand, request, answer, isJudged, took)) {
                    violations.add(Promise.EXPLICIT, request + " was answered " + answer + " after " + took);
                }
            }
        } catch (IOException displacedOrOver) {
            // A node may hang up on a tenant that has more than its share of connections.
        }
    }

    private boolean isRight(Demand demand, Request request, Response answer, boolean isJudged, Duration took) {
        return switch (answer.status()) {
            case TOO_LARGE, Response.OVERLOADED -> {
                refusals.accept(request);
                yield true;
            }
            case Response.UNAVAILABLE -> took.compareTo(UNAVAILABLE_AFTER) > 0;
            default ->
                (demand.isRight() == null || (answer.isOk() && !isJudged))
                        ? answer.isOk()
                        : demand.isRight().test(request, answer);
        };
    }
}
