package io.idgraph.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cli.local.LocalCluster;
import io.idgraph.client.Event;
import io.idgraph.client.EventWriter;
import io.idgraph.client.IdgraphClient;
import io.idgraph.client.Request;
import io.idgraph.client.Tenant;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Times each way in and out on the same sightings. Not one of the tests: journal/ways-in.md has its command. */
class WaysInAndOutBenchmark {
    private static final int ROUNDS = 3;
    private static final int SMALL = 1_000;
    private static final int LARGE = Integer.getInteger("events", 1_000_000);
    private static final int EVENTS_PER_PERSON = 10;
    private static final int EVENTS_PER_REQUEST = 2_000;

    private record Sighting(long ts, String login, String email, String cookie) {
        String csv() {
            return String.join(",", Long.toString(ts), login, email, cookie);
        }

        Event event() {
            return Event.link(ts, "login:" + login, "email:" + email, "cookie:" + cookie);
        }

        String json() {
            return "{\"ts\":%d,\"identifiers\":[\"login:%s\",\"email:%s\",\"cookie:%s\"]}"
                    .formatted(ts, login, email, cookie);
        }

        String segment() {
            return "{\"type\":\"identify\",\"timestamp\":\"%s\",\"userId\":\"%s\",\"traits\":{\"email\":\"%s\"},"
                            .formatted(Instant.ofEpochMilli(ts), login, email)
                    + "\"anonymousId\":\"" + cookie + "\"}";
        }
    }

    private record Timing(double seconds, double perCpuSecond) {}

    private interface Work {
        void run() throws Exception;
    }

    @TempDir
    Path directory;

    @AutoClose
    LocalCluster cluster;

    @AutoClose
    Broker broker;

    @AutoClose
    final HttpClient http =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    private IdgraphClient client;
    private List<Sighting> sightings;
    private int tenants;
    private final Map<String, List<Timing>> timings = new LinkedHashMap<>();

    @Test
    void timeEachWay() throws Exception {
        broker = new Broker(Files.createDirectory(directory.resolve("kafka")));
        cluster = LocalCluster.onFreePorts(directory, LocalCluster.FOUNDERS)
                .nodeOptions(_ -> List.of("--events-kept=" + 100L * LARGE));
        cluster.up(LocalCluster.FOUNDERS);
        client = cluster.client();
        round(LARGE);
        for (int events : List.of(LARGE, SMALL)) {
            timings.clear();
            for (int i = 0; i < ROUNDS; i++) {
                round(events);
            }
            System.out.printf("%n%,d events, medians of %d rounds after a warm-up%n", events, ROUNDS);
            System.out.printf("%-22s %8s %22s%n", "way", "seconds", "items per server CPU-s");
            timings.forEach((way, all) -> System.out.printf(
                    "%-22s %8.2f %,22.0f%n", way, median(all, Timing::seconds), median(all, Timing::perCpuSecond)));
        }
    }

    private void round(int events) throws Exception {
        sightings = sightings(events);
        waysIn();
        waysOut("t" + tenants);
    }

    private static double median(List<Timing> all, ToDoubleFunction<Timing> figure) {
        return all.stream().mapToDouble(figure).sorted().toArray()[all.size() / 2];
    }

    private void waysIn() throws Exception {
        List<byte[]> lines = requests(Sighting::json, "", "\n", "");
        in("HTTP, JSON Lines", name -> () -> post(name, "/v1/tenants/" + name + "/events", cluster.adminKey(), lines));
        List<byte[]> batches = requests(Sighting::segment, "{\"batch\":[", ",", "]}");
        in("HTTP, Segment batch", name -> () -> post(name, "/v1/batch", writeKey(name), batches));
        in("Java client", name -> () -> {
            try (EventWriter writer = client.tenant(name).writer()) {
                sightings.forEach(sighting -> writer.add(sighting.event()));
            }
        });
        Path csv = Files.write(directory.resolve("in.csv"), List.of("ts,login,email,cookie"));
        Files.write(csv, each(Sighting::csv), StandardOpenOption.APPEND);
        in("import, CSV", name -> () -> command(name, "import", csv.toString()));
        Path json = Files.write(directory.resolve("in.jsonl"), each(Sighting::json));
        in("import, JSON Lines", name -> () -> command(name, "import", json.toString()));
        broker.produce("t" + (tenants + 1), each(Sighting::json));
        in("kafka", name -> () -> readTopic(name));
    }

    private void waysOut(String name) throws Exception {
        long profiles = client.tenant(name).info().profiles();
        time("export (profiles)", profiles, () -> command(name, "export"));
        time("changes", profiles, () -> command(name, "changes"));
        time("log", sightings.size(), () -> command(name, "log"));
    }

    private void in(String way, Function<String, Work> work) throws Exception {
        String name = "t" + ++tenants;
        Tenant tenant = client.tenant(name);
        long before = tenant.put(Map.of()).position();
        time(way, sightings.size(), work.apply(name));
        assertThat(tenant.info().position()).isGreaterThanOrEqualTo(before + sightings.size());
    }

    private void time(String way, long items, Work work) throws Exception {
        double cpuBefore = serverCpuSeconds();
        long began = System.nanoTime();
        work.run();
        double seconds = (System.nanoTime() - began) / 1e9;
        double cpu = serverCpuSeconds() - cpuBefore;
        timings.computeIfAbsent(way, _ -> new ArrayList<>()).add(new Timing(seconds, items / cpu));
    }

    private double serverCpuSeconds() {
        return IntStream.range(0, cluster.size())
                .mapToObj(node -> cluster.process(node).orElseThrow().info().totalCpuDuration())
                .mapToDouble(cpu -> cpu.orElseThrow().toMillis() / 1e3)
                .sum();
    }

    private void post(String name, String path, String key, List<byte[]> bodies) throws Exception {
        URI leader = client.cluster()
                .leaderOf(client.tenant(name).info().home())
                .orElseThrow()
                .url();
        for (byte[] body : bodies) {
            HttpRequest request = HttpRequest.newBuilder(leader.resolve(path))
                    .header("Authorization", "Bearer " + key)
                    .POST(HttpRequest.BodyPublishers.ofByteArray(body))
                    .build();
            assertThat(http.send(request, HttpResponse.BodyHandlers.discarding())
                            .statusCode())
                    .isEqualTo(200);
        }
    }

    private String writeKey(String name) {
        Request create = Request.of("POST", "keys").withJson(Map.of("scope", "write"));
        return client.tenant(name).call(create).get("key").asText();
    }

    private void command(String tenant, String... arguments) throws Exception {
        assertThat(start(tenant, arguments).waitFor()).isZero();
    }

    private void readTopic(String name) throws Exception {
        Process source = start(name, "kafka", "--topic=" + name, "--brokers=" + broker.address());
        try {
            while (client.tenant(name).info().position() <= sightings.size() && source.isAlive()) {
                Thread.sleep(Duration.ofMillis(50));
            }
        } finally {
            source.destroyForcibly();
        }
    }

    private Process start(String tenant, String... arguments) throws IOException {
        List<String> all = new ArrayList<>(List.of(arguments));
        all.addAll(List.of("--tenant=" + tenant, "--dir=" + directory));
        return Run.process(List.of("-XX:+UseParallelGC"), all)
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .start();
    }

    private List<String> each(Function<Sighting, String> form) {
        return sightings.stream().map(form).toList();
    }

    private List<byte[]> requests(Function<Sighting, String> form, String before, String between, String after) {
        return sightings.stream()
                .map(form)
                .gather(Gatherers.windowFixed(EVENTS_PER_REQUEST))
                .map(events -> (before + String.join(between, events) + after).getBytes(UTF_8))
                .toList();
    }

    private static List<Sighting> sightings(int count) {
        Random random = new Random(1);
        return IntStream.range(0, count)
                .mapToObj(i -> {
                    int person = random.nextInt(count / EVENTS_PER_PERSON);
                    String cookie = new UUID(person * 0x9E3779B97F4A7C15L, person).toString();
                    return new Sighting(1_767_225_600_000L + i, "u" + person, "u" + person + "@example.com", cookie);
                })
                .toList();
    }
}
