package io.idgraph.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cli.local.LocalCluster;
import io.idgraph.client.Event;
import io.idgraph.client.IdgraphClient;
import io.idgraph.client.Tenant;
import java.io.File;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Lets many times as many cookies come and go as the nodes can hold, and prints their memory, disk and CPU. Time is
 * compressed: the links are from years ago, and each round shortens the expiry, which starts a sweep. Run it with
 * {@code -Dtest=ChurnBenchmark}, and {@code -Dlifetimes=N}, {@code -Dcookies=N} for a round, and {@code -Dvisits=N} for
 * a cookie.
 */
class ChurnBenchmark {
    private static final int LIFETIMES = Integer.getInteger("lifetimes", 20);
    private static final int COOKIES_PER_ROUND = Integer.getInteger("cookies", 60_000);
    private static final int VISITS = Integer.getInteger("visits", 1);
    private static final int ROUNDS_PER_LIFETIME = 12;
    private static final int TENANTS = 4;
    private static final int SPREAD_TENANTS = 2;
    private static final int LOGINS = 15_000;
    private static final int BATCH = 500;
    private static final long DAY = TimeUnit.DAYS.toMillis(1);

    private final long start = System.currentTimeMillis();
    private final HttpClient http = HttpClient.newHttpClient();

    @Test
    void run() throws Exception {
        Path directory = Files.createTempDirectory(Path.of("target").toAbsolutePath(), "churn-");
        try (LocalCluster cluster = LocalCluster.onFreePorts(directory, 3).nodeOptions(_ -> List.of("--memory=512m"))) {
            cluster.up(3);
            IdgraphClient client = cluster.client();
            List<Tenant> tenants = IntStream.range(0, TENANTS)
                    .mapToObj(i -> client.tenant("t" + i))
                    .toList();
            IntStream.range(0, TENANTS)
                    .forEach(i -> tenants.get(i).put(Map.of("partitions", i < SPREAD_TENANTS ? 3 : 1)));
            for (int lifetime = 0; lifetime < LIFETIMES; lifetime++) {
                runLifetime(cluster, tenants, lifetime);
            }
        }
    }

    private void runLifetime(LocalCluster cluster, List<Tenant> tenants, int lifetime) throws Exception {
        long writeMicros = 0;
        long sweepMicros = 0;
        long sweepNanos = 0;
        double mostBytes = 0;
        Map<String, Long> mostOnDisk = new TreeMap<>();
        for (int i = 0; i < ROUNDS_PER_LIFETIME; i++) {
            int round = lifetime * ROUNDS_PER_LIFETIME + i;
            long before = cpuMicros(cluster);
            tenants.parallelStream().forEach(tenant -> visit(tenant, round));
            long written = cpuMicros(cluster);
            mostBytes = Math.max(mostBytes, gauge(cluster, "idgraph_graph_bytes"));
            long began = System.nanoTime();
            sweep(tenants, round);
            sweepNanos += System.nanoTime() - began;
            writeMicros += written - before;
            sweepMicros += cpuMicros(cluster) - written;
            for (String files : List.of("checkpoint", "log", "attached", "")) {
                mostOnDisk.merge(files.isEmpty() ? "all" : files, megabytesOf(files, cluster.nodeDir(0)), Math::max);
            }
        }
        double cookies = (double) ROUNDS_PER_LIFETIME * COOKIES_PER_ROUND;
        System.out.printf(
                "lifetime %2d: tables at most %.1f MB, %.1f after a sweep, of %.0f; process %.0f MB; disk at most %s MB; "
                        + "us a cookie: %.1f to write, %.1f to sweep; sweeps kept %.0f%% of a core busy on each node%n",
                lifetime,
                mostBytes / 1e6,
                gauge(cluster, "idgraph_graph_bytes") / 1e6,
                gauge(cluster, "idgraph_graph_limit_bytes") / 1e6,
                residentBytes(cluster) / 1e6,
                mostOnDisk,
                writeMicros / cookies,
                sweepMicros / cookies,
                100 * 1e3 * sweepMicros / sweepNanos / cluster.size());
    }

    /** A fifth of the cookies sign in, and some of those twice, which is held. */
    private void visit(Tenant tenant, int round) {
        long ts = start - daysAgo(round) * DAY;
        for (int visit = 0; visit < VISITS; visit++) {
            List<Event> events = new ArrayList<>();
            for (int i = 0; i < COOKIES_PER_ROUND / TENANTS; i++) {
                long number = (long) round * COOKIES_PER_ROUND + i;
                String cookie = "cookie:" + new UUID(number * 0x9E3779B97F4A7C15L, number);
                events.add(
                        i % 5 == 0
                                ? Event.link(ts + visit, "login:person" + number / 5 % LOGINS, cookie)
                                : Event.link(ts + visit, cookie));
                if (i % 100 == 0) {
                    events.add(Event.link(ts + visit, "login:person" + (number / 5 + 1) % LOGINS, cookie));
                }
            }
            events.stream().gather(Gatherers.windowFixed(BATCH)).forEach(tenant::send);
        }
    }

    private static void sweep(List<Tenant> tenants, int round) throws InterruptedException {
        tenants.forEach(tenant ->
                tenant.put(Map.of("expire_after_days", Map.of("cookie", daysAgo(round) + ROUNDS_PER_LIFETIME))));
        long live = (long) ROUNDS_PER_LIFETIME * COOKIES_PER_ROUND / TENANTS + LOGINS;
        for (Tenant tenant : tenants) {
            for (int tries = 0; tenant.info().identifiers() > live; tries++) {
                assertThat(tries).as("the sweep ends").isLessThan(1_000);
                Thread.sleep(100);
            }
        }
    }

    private static int daysAgo(int round) {
        return LIFETIMES * ROUNDS_PER_LIFETIME - round;
    }

    private static long cpuMicros(LocalCluster cluster) {
        return IntStream.range(0, cluster.size())
                .mapToLong(node -> cluster.process(node)
                                .flatMap(process -> process.info().totalCpuDuration())
                                .orElseThrow()
                                .toNanos()
                        / 1_000)
                .sum();
    }

    private static double residentBytes(LocalCluster cluster) throws IOException {
        String pages = Files.readString(
                Path.of("/proc/" + cluster.process(0).orElseThrow().pid() + "/statm"));
        return 4096.0 * Long.parseLong(pages.split(" ", -1)[1]);
    }

    private double gauge(LocalCluster cluster, String name) throws IOException, InterruptedException {
        var request = HttpRequest.newBuilder(cluster.url(0).resolve("/metrics"))
                .header("Authorization", "Bearer " + cluster.adminKey());
        return http.send(request.build(), HttpResponse.BodyHandlers.ofString())
                .body()
                .lines()
                .filter(line -> line.startsWith(name + " ") || line.startsWith(name + "{"))
                .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
                .sum();
    }

    /** Files come and go meanwhile, which {@link File} takes calmly. */
    private static long megabytesOf(String prefix, Path directory) {
        File[] files = Objects.requireNonNull(directory.toFile().listFiles((_, name) -> name.startsWith(prefix)));
        return Stream.of(files).mapToLong(File::length).sum() / 1_000_000;
    }
}
