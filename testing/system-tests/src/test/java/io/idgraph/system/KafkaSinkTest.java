package io.idgraph.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.idgraph.cli.local.LocalCluster;
import io.idgraph.client.Export;
import io.idgraph.client.IdgraphClient;
import io.idgraph.client.Profile;
import io.idgraph.client.Request;
import io.idgraph.testkit.model.Identifiers;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The sink, a broker and the nodes, each a process of its own. */
@Timeout(600)
@Tag("long")
class KafkaSinkTest {
    private static final ObjectMapper JSON = new ObjectMapper();

    @TempDir
    Path directory;

    @AutoClose
    private Broker broker;

    @AutoClose
    private LocalCluster cluster;

    @AutoClose
    private KafkaConsumer<String, String> consumer;

    private IdgraphClient client;
    private final List<Process> sinks = new ArrayList<>();
    private final Map<String, String> table = new HashMap<>();
    private final Map<String, List<JsonNode>> published = new HashMap<>();
    private final AtomicLong clock = new AtomicLong(1_700_000_000_000L);

    @BeforeEach
    void start() throws IOException {
        cluster = LocalCluster.onFreePorts(directory.resolve("cluster"), 3)
                .jvmOptions(_ -> SharedCluster.SHORT_LIVED_JVM);
        cluster.up(3);
        client = cluster.client();
        broker = new Broker(Files.createDirectory(directory.resolve("kafka")), true);
        consumer = new KafkaConsumer<>(
                Map.of(
                        "bootstrap.servers",
                        broker.address(),
                        "isolation.level",
                        "read_committed",
                        "auto.offset.reset",
                        "earliest",
                        "allow.auto.create.topics",
                        "false"),
                new StringDeserializer(),
                new StringDeserializer());
        consumer.assign(List.of(new TopicPartition("changes", 0), new TopicPartition("map", 0)));
    }

    @AfterEach
    void killSinks() {
        sinks.forEach(sink -> sink.destroyForcibly().onExit().join());
    }

    @Test
    void theMapEndsEqualToTheExportsWhateverIsKilled() throws Exception {
        List<String> tenants = IntStream.range(0, 12).mapToObj(i -> "t" + i).toList();
        tenants.forEach(name -> client.tenant(name)
                .put(Map.of(
                        "partitions", name.endsWith("1") ? 3 : 1, "purge_after_hours", name.length() > 2 ? 0 : 168)));
        Set<String> erased = new HashSet<>();
        var isOver = new AtomicBoolean();
        CompletableFuture<Void> load = CompletableFuture.runAsync(() -> {
            var random = new SplittableRandom(1);
            while (!isOver.get()) {
                churn(tenants.get(random.nextInt(tenants.size())), random, erased);
                LockSupport.parkNanos(Duration.ofMillis(30).toNanos());
            }
        });
        try {
            startSink("--map-topic=map");
            for (int node = 0; node < 3; node++) {
                awaitProgress();
                cluster.kill(node);
                awaitProgress();
                killSinks();
                cluster.start(node);
                cluster.awaitServing(List.of(node));
                startSink("--map-topic=map");
                awaitProgress();
                broker.killAndRestart();
            }
            awaitProgress();
        } finally {
            isOver.set(true);
        }
        load.join();

        assertMapEqualsExports();
        assertThat(erased).hasSizeGreaterThan(100).noneMatch(table::containsKey);
        for (String name : tenants.subList(0, 10)) {
            assertThat(kindsOf(name)).contains("merged", "split", "shrunk", "ended");
            assertThat(published.get(name))
                    .isEqualTo(run("changes-across", name)
                            .out()
                            .lines()
                            .map(KafkaSinkTest::parse)
                            .map(change -> change.path("redirects").isEmpty()
                                    ? ((ObjectNode) change).<JsonNode>without("redirects")
                                    : change)
                            .toList());
        }
    }

    @Test
    void aPurgeADeletionAReusedNameAndARestoreAllReachTheMap() throws Exception {
        String archive = directory.resolve("archive").toString();
        run("backup", "set", archive);
        for (String name : List.of("purged", "deleted", "reused", "source", "late")) {
            client.tenant(name).put(Map.of("purge_after_hours", 0));
            send(name, event("link", "login:ada", "cookie:a"), event("link", "login:bob", "cookie:b"));
        }
        run("backup", "now");
        String saved = Long.toString(client.tenant("source").info().position());
        Runnable restore = () -> List.of("restored", "unmoved")
                .forEach(name -> run("restore", archive, "-t", "source", "--to", saved, "--as", name));
        restore.run();
        send("restored", event("link", "login:lost"));
        startSink("--map-topic=map");
        await(() -> table.size() == 4 * 7 + 1
                && kindsOf("restored").contains("reset")
                && kindsOf("unmoved").contains("reset"));
        published.clear();
        killSinks();

        send("purged", event("erase", "login:ada"));
        send("source", event("erase", "login:bob"));
        awaitArchivedRemovals("source");
        List.of("deleted", "reused", "restored", "unmoved").forEach(this::delete);
        client.tenant("reused").put(Map.of());
        send("reused", event("link", "login:bob", "cookie:new"));
        // The sink has exactly the position that "unmoved" comes back at, but the restore applies the later erasure.
        restore.run();
        while (client.tenant("purged").info().changesFrom() == 1) {
            Thread.sleep(200);
        }
        startSink("--map-topic=map");
        await(() -> kindsOf("deleted").contains("deleted")
                && Stream.of("purged", "reused", "restored")
                        .allMatch(name -> kindsOf(name).contains("reset")));
        delete("late");
        await(() -> kindsOf("late").contains("deleted"));

        assertMapEqualsExports();
        assertThat(table)
                .doesNotContainKeys("purged/login:ada", "restored/login:lost", "unmoved/login:bob")
                .containsKeys("purged/login:bob", "restored/login:ada");
    }

    @Test
    void aSecondSinkTakesOverAndFillsAMapThatTheFirstLacked() throws Exception {
        client.tenant("shop").put(Map.of("weak_joins", "any", "max_profile_size", 10_000));
        Process first = startSink();
        for (String side : List.of("a", "b")) {
            IntFunction<String> cookie = i -> "cookie:" + side + i + "-abcdefghi".repeat(45);
            send("shop", event("link", "device:" + side, cookie.apply(0)));
            send(
                    "shop",
                    IntStream.range(0, 3_000)
                            .mapToObj(i -> event("link", cookie.apply(i), cookie.apply(i + 1)))
                            .toArray());
        }
        send("shop", event("link", "device:a", "device:b"));
        await(() -> kindsOf("shop").contains("merged"));

        startSink("--map-topic=map");
        await(() -> kindsOf("shop").contains("reset"));

        assertMapEqualsExports();
        assertThat(first.waitFor()).isNotZero();
        assertThat(directory.resolve("sink-0")).content().contains("another sink has taken over");
        List<JsonNode> parts = published.get("shop").stream()
                .filter(change -> change.has("part"))
                .toList();
        assertThat(parts).hasSize(parts.getFirst().get("parts").asInt());
        assertThat(parts.stream().mapToInt(part -> part.get("moved").size()).sum())
                .isEqualTo(3_002);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void tenantsThatWereDeletedWhileTheMapWasNotKeptLeaveIt(boolean keptAnother) throws Exception {
        for (String name : List.of("gone", "again", "stays")) {
            client.tenant(name).put(Map.of());
            send(name, event("link", "login:ada", "cookie:a"));
        }
        startSink("--map-topic=map");
        await(() -> table.size() == 6);
        killSinks();
        startSink(keptAnother ? new String[] {"--map-topic=another"} : new String[0]);
        List.of("gone", "again").forEach(this::delete);
        await(() -> kindsOf("gone").contains("deleted") && kindsOf("again").contains("deleted"));
        killSinks();
        client.tenant("again").put(Map.of());
        send("again", event("link", "login:bob", "cookie:a"));

        startSink("--map-topic=map");

        assertMapEqualsExports();
        assertThat(kindsOf("gone")).containsOnlyOnce("deleted");
    }

    @Test
    void theMapFindsAnEmailByItsHashWheneverTheApiDoes() throws Exception {
        String ada = "email:ada@example.com";
        String zoe = "email:zoë@example.com";
        List<String> asked = List.of(Identifiers.hashed(ada), Identifiers.hashed(zoe));
        client.tenant("one").put(Map.of());
        client.tenant("apart").put(Map.of("hashed_emails", false));
        startSink("--map-topic=map");

        for (Map<String, ?> event : List.of(
                event("link", Identifiers.hashed(ada), "cookie:a"),
                event("link", ada, "device:d"),
                event("link", zoe, "cookie:z"),
                event("link", "login:ada", ada),
                event("unlink", "login:ada", ada),
                event("erase", zoe))) {
            List.of("one", "apart").forEach(name -> send(name, event));
            assertMapEqualsExports();
            for (String name : List.of("one", "apart")) {
                asked.forEach(hash -> assertThat(Optional.ofNullable(table.get(name + "/" + hash)))
                        .as("%s in %s after %s", hash, name, event)
                        .isEqualTo(client.tenant(name).resolve(hash).map(Profile::profileId)));
            }
        }
        assertThat(table).containsKey("one/" + Identifiers.hashed(ada));
    }

    @Test
    void aMapThatAnEarlierReleaseKeptGetsTheHashes() throws Exception {
        String hash = Identifiers.hashed("email:ada@example.com");
        client.tenant("shop").put(Map.of());
        send("shop", event("link", "login:ada", "email:ada@example.com"));
        startSink("--map-topic=map");
        await(() -> table.containsKey("shop/" + hash));
        killSinks();
        consumer.assign(List.of(new TopicPartition("changes-positions", 0)));
        String position = "";
        while (position.isEmpty()) {
            for (var record : consumer.poll(Duration.ofMillis(100))) {
                position = record.key().equals("shop") ? record.value() : position;
            }
        }
        try (var producer = new KafkaProducer<>(
                Map.<String, Object>of("bootstrap.servers", broker.address()),
                new StringSerializer(),
                new StringSerializer())) {
            String key = "{\"tenant\":\"shop\",\"identifier\":\"%s\"}".formatted(hash);
            String earlier =
                    ((ObjectNode) parse(position)).retain("cursor", "map").toString();
            producer.send(new ProducerRecord<>("map", key, null)).get();
            producer.send(new ProducerRecord<>("changes-positions", "shop", earlier))
                    .get();
        }
        consumer.assign(List.of(new TopicPartition("changes", 0), new TopicPartition("map", 0)));

        startSink("--map-topic=map");

        assertMapEqualsExports();
        assertThat(kindsOf("shop")).containsOnlyOnce("reset");
    }

    /** Those that it notes as erased are never sent again. */
    private void churn(String tenant, SplittableRandom random, Set<String> erased) {
        List<String> forms = List.of("login:u%d", "email:e%d@example.com", "cookie:c%d", "device:d%d");
        List<Object> events = new ArrayList<>();
        String passing = "cookie:passing" + clock.get();
        events.add(event("link", "login:u" + random.nextInt(500), passing));
        for (int i = 0; i < 200; i++) {
            int person = random.nextInt(500);
            int form = random.nextInt(4);
            String op = i % 50 == 0 ? "erase" : i % 4 == 0 ? "unlink" : "link";
            events.add(event(
                    op,
                    forms.get(form).formatted(person),
                    forms.get((form + 1) % 4).formatted(person)));
        }
        events.add(
                Map.of("op", "erase", "id", "p" + clock.get(), "scope", "identifier", "identifiers", List.of(passing)));
        send(tenant, events.toArray());
        erased.add(tenant + "/" + passing);
    }

    private Map<String, ?> event(String op, String... identifiers) {
        long ts = clock.incrementAndGet();
        return Map.of("op", op, "id", "e" + ts, "ts", ts, "identifiers", List.of(identifiers));
    }

    private void send(String tenant, Object... events) {
        client.tenant(tenant).call(Request.of("POST", "events").withJson(events));
    }

    private void awaitArchivedRemovals(String tenant) throws Exception {
        long position = client.tenant(tenant).info().position();
        while (client.backups().status().tenants().stream()
                .noneMatch(one -> one.tenant().equals(tenant) && one.removalsArchivedTo() >= position)) {
            Thread.sleep(200);
        }
    }

    private void delete(String tenant) {
        client.call(Request.of("DELETE", "v1", "tenants", tenant).with("confirm", tenant));
    }

    /** Each tenant's order is kept, so its last link shows that all before it has come. */
    private void assertMapEqualsExports() {
        String last = "login:last" + clock.get();
        List<String> tenants = client.tenantNames();
        tenants.forEach(name -> send(name, event("link", last)));
        await(() -> tenants.stream().allMatch(name -> table.containsKey(name + "/" + last)));
        // That link may have come with an export, whose tombstones follow it. This one comes after them.
        tenants.forEach(name -> send(name, event("link", last + "b")));
        await(() -> tenants.stream().allMatch(name -> table.containsKey(name + "/" + last + "b")));
        Map<String, String> exported = new HashMap<>();
        for (String name : tenants) {
            try (Export export = client.tenant(name).export()) {
                boolean hasHashes = client.tenant(name)
                        .call(Request.get())
                        .get("hashed_emails")
                        .asBoolean();
                export.forEach(profile -> profile.identifiers().forEach(identifier -> {
                    exported.put(name + "/" + identifier, profile.profileId());
                    if (hasHashes && identifier.startsWith("email:")) {
                        exported.put(name + "/" + Identifiers.hashed(identifier), profile.profileId());
                    }
                }));
            }
        }
        assertThat(table).isEqualTo(exported);
    }

    private List<String> kindsOf(String tenant) {
        return published.getOrDefault(tenant, List.of()).stream()
                .map(change -> change.get("kind").asText())
                .toList();
    }

    /** Until the sink has published something that was sent after this call. */
    private void awaitProgress() {
        String probe = "login:probe" + clock.get();
        send("t0", event("link", probe));
        await(() -> table.containsKey("t0/" + probe));
    }

    private void await(BooleanSupplier condition) {
        while (!condition.getAsBoolean()) {
            assertThat(sinks.getLast().isAlive())
                    .as(() -> contentOf(
                            directory.resolve("sink-" + (sinks.size() - 1)).toFile()))
                    .isTrue();
            for (var record : consumer.poll(Duration.ofMillis(100))) {
                if (record.topic().equals("changes")) {
                    published
                            .computeIfAbsent(record.key(), _ -> new ArrayList<>())
                            .add(parse(record.value()));
                } else {
                    JsonNode key = parse(record.key());
                    table.compute(
                            key.get("tenant").asText() + "/"
                                    + key.get("identifier").asText(),
                            (_, _) -> record.value() == null
                                    ? null
                                    : parse(record.value()).get("profile_id").asText());
                }
            }
        }
    }

    private Process startSink(String... more) throws IOException {
        List<String> arguments = onCluster("kafka-sink", "--brokers=" + broker.address(), "--topic=changes");
        arguments.addAll(List.of(more));
        sinks.add(Run.process(SharedCluster.SHORT_LIVED_JVM, arguments)
                .redirectOutput(directory.resolve("sink-" + sinks.size()).toFile())
                .start());
        return sinks.getLast();
    }

    private Run run(String... arguments) {
        return Run.of(onCluster(arguments).toArray(String[]::new)).succeeded();
    }

    private List<String> onCluster(String... arguments) {
        List<String> all = new ArrayList<>(List.of(arguments));
        all.add("--dir=" + directory.resolve("cluster"));
        return all;
    }

    private static JsonNode parse(String json) {
        try {
            return JSON.readTree(json);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
