package io.idgraph.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cli.local.LocalCluster;
import io.idgraph.client.Consistency;
import io.idgraph.client.Event;
import io.idgraph.client.IdgraphClient;
import io.idgraph.client.Tenant;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Restarts every node in turn under a steady load from the Java client, and prints the waits of each phase. Run it with
 * {@code -Dtest=RollingRestartBenchmark}, and {@code -Dnodes=N}; {@code -Dkill} uses SIGKILL in place of SIGTERM.
 */
class RollingRestartBenchmark {
    private static final int NODES = Integer.getInteger("nodes", 3);
    private static final boolean KILL = Boolean.getBoolean("kill");
    private static final int TENANTS = 40;
    private static final int SPREAD_TENANTS = 4;
    private static final int PEOPLE = 5_000;
    private static final int EVENTS_PER_WRITE = 25;

    private final Map<String, Queue<Long>> waits = new ConcurrentSkipListMap<>();
    private final Queue<RuntimeException> errors = new ConcurrentLinkedQueue<>();
    private volatile String phase = "warming";

    @Test
    void run() throws Exception {
        Path directory = Files.createTempDirectory(Path.of("target").toAbsolutePath(), "rolling-");
        try (LocalCluster cluster = LocalCluster.onFreePorts(directory, NODES)) {
            cluster.up(NODES);
            IdgraphClient latest = cluster.client();
            IdgraphClient session = IdgraphClient.builder(cluster.urls(), cluster.adminKey())
                    .consistency(Consistency.SESSION)
                    .build();
            for (int i = 0; i < TENANTS; i++) {
                latest.tenant("t" + i).put(Map.of("partitions", i < SPREAD_TENANTS ? 4 : 1));
            }
            try (var requests = Executors.newVirtualThreadPerTaskExecutor();
                    var clock = Executors.newSingleThreadScheduledExecutor()) {
                BiConsumer<Integer, Runnable> perSecond = (rate, request) -> clock.scheduleAtFixedRate(
                        () -> requests.execute(request), 0, 1_000_000 / rate, TimeUnit.MICROSECONDS);
                perSecond.accept(
                        400, () -> time("write", () -> anyTenant(latest).send(links())));
                perSecond.accept(
                        1_200,
                        () -> time("at_least lookup", () -> anyTenant(session).resolve(anyLogin())));
                perSecond.accept(
                        200,
                        () -> time("default lookup", () -> anyTenant(latest).resolve(anyLogin())));
                Thread.sleep(25_000);
                phase = "calm";
                Thread.sleep(10_000);
                for (int node = 0; node < NODES; node++) {
                    restart(cluster, node);
                }
            }
        }
        waits.forEach((name, micros) -> {
            List<Long> sorted = micros.stream().sorted().toList();
            System.out.printf(
                    "%-28s %6d requests, p99 %6.1f ms, longest %6.1f ms%n",
                    name, sorted.size(), sorted.get(sorted.size() * 99 / 100) / 1e3, sorted.getLast() / 1e3);
        });
        assertThat(errors).isEmpty();
    }

    private void restart(LocalCluster cluster, int node) throws IOException, InterruptedException {
        phase = "stopping";
        if (KILL) {
            cluster.kill(node);
            Thread.sleep(2_000);
        } else {
            cluster.stop(node);
        }
        phase = "starting";
        cluster.start(node);
        cluster.awaitServing(List.of(node));
        phase = "taking over";
        Thread.sleep(10_000);
    }

    private void time(String kind, Runnable request) {
        String began = phase;
        long nanos = System.nanoTime();
        try {
            request.run();
        } catch (RuntimeException e) {
            errors.add(e);
        }
        if (!began.equals("warming")) {
            waits.computeIfAbsent(kind + ", " + began, _ -> new ConcurrentLinkedQueue<>())
                    .add((System.nanoTime() - nanos) / 1_000);
        }
    }

    private static List<Event> links() {
        return Stream.generate(RollingRestartBenchmark::anyLogin)
                .map(login -> Event.link(System.currentTimeMillis(), login, login.replace("login", "cookie")))
                .limit(EVENTS_PER_WRITE)
                .toList();
    }

    private static Tenant anyTenant(IdgraphClient client) {
        return client.tenant("t" + ThreadLocalRandom.current().nextInt(TENANTS));
    }

    private static String anyLogin() {
        return "login:person" + ThreadLocalRandom.current().nextInt(PEOPLE);
    }
}
