package io.idgraph.testkit.storms;

import io.idgraph.testkit.http.Api;
import io.idgraph.testkit.http.Connection;
import io.idgraph.testkit.http.Request;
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
import java.util.function.IntPredicate;

/** Makes {@link Demand}s, and counts the answers by their status. */
final class Crowd {
    /** Faster than this, the driver's own threads would delay its neighbours. */
    private static final Duration PAUSE_PER_CONNECTION = Duration.ofNanos(100_000);

    private final Api api;
    private final Map<Integer, LongAdder> statuses = new ConcurrentHashMap<>();

    Crowd(Api api) {
        this.api = api;
    }

    SortedMap<Integer, Long> statuses() {
        var counts = new TreeMap<Integer, Long>();
        statuses.forEach((status, count) -> counts.put(status, count.sum()));
        return counts;
    }

    long answers(IntPredicate status) {
        return statuses.entrySet().stream()
                .filter(entry -> status.test(entry.getKey()))
                .mapToLong(entry -> entry.getValue().sum())
                .sum();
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
                    threads.execute(() -> make(demand, node, open, over));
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

    private void make(Demand demand, URI node, Queue<Connection> open, AtomicBoolean over) {
        try {
            Connection connection = api.connect(node, demand.key());
            open.add(connection);
            while (demand.manner() != Demand.Manner.SILENT && !over.get()) {
                Request request = demand.requests().get();
                connection.send(request, demand.manner() == Demand.Manner.NEVER_FINISHES ? 1 : request.body().length);
                if (demand.manner() != Demand.Manner.EAGER) {
                    return;
                }
                statuses.computeIfAbsent(connection.skipAnswer(), _ -> new LongAdder())
                        .increment();
            }
        } catch (IOException displacedOrOver) {
            // A node may hang up on a tenant that has more than its share of connections.
        }
    }
}
