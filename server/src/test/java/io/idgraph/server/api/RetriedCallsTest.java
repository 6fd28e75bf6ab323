package io.idgraph.server.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.idgraph.client.Event;
import io.idgraph.client.IdgraphClient;
import io.idgraph.client.IdgraphException;
import io.idgraph.client.Keys;
import io.idgraph.client.MultiTenantWriter;
import io.idgraph.client.Quota;
import io.idgraph.client.Result;
import io.idgraph.client.Tenant;
import io.idgraph.node.NodeSettings;
import io.idgraph.platform.system.ClusterCredentials;
import io.idgraph.server.TestClient;
import io.idgraph.server.TestCluster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The Java client against real nodes, through a proxy that sends each request to the next node, and can lose an answer. */
@ExtendWith(TestCluster.Shared.class)
class RetriedCallsTest {
    private static final Event LINK = Event.link(1, "login:ada", "cookie:c1");

    /** The client repeats the call, and need not wait for it to expire before it fails. */
    private static final TestClient.Reply LOST = new TestClient.Reply(429, null, "{\"error\":\"overloaded\"}");

    private final TestCluster cluster;
    private final TestClient admin;
    private final String path;
    private final HttpServer proxy = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    private final IdgraphClient client;
    private final AtomicInteger turns = new AtomicInteger();

    /** Each is run in place of passing on one change. */
    private final Queue<Step> script = new ConcurrentLinkedQueue<>();

    private volatile UnaryOperator<String> ownKey = UnaryOperator.identity();

    private interface Step {
        TestClient.Reply answer(Supplier<TestClient.Reply> node);
    }

    RetriedCallsTest(TestCluster cluster) throws IOException {
        this.cluster = cluster;
        admin = cluster.admin();
        path = cluster.newTenant("{}");
        proxy.createContext("/", this::passOn);
        proxy.start();
        URI url = URI.create("http://127.0.0.1:" + proxy.getAddress().getPort());
        client = IdgraphClient.builder(List.of(url), admin.key())
                .routeToLeaders(false)
                .build();
    }

    @AfterEach
    void stopProxy() {
        proxy.stop(0);
    }

    static Stream<Named<BiConsumer<IdgraphClient, String>>> changes() {
        return Stream.of(
                Named.of("links", (client, name) -> client.tenant(name).send(List.of(LINK))),
                Named.of("a policy", (client, name) -> client.tenant(name).put(Map.of("auto_repair", false))),
                Named.of(
                        "a PUT without fields",
                        (client, name) -> client.tenant(name).put(Map.of())),
                Named.of("a quota", (client, name) -> client.tenant(name).setQuota(new Quota(null, null, 1L))),
                Named.of("a key", (client, name) -> client.tenant(name).keys().create("admin", "")),
                Named.of("a writer", (client, name) -> {
                    try (var writer = client.tenant(name).writer()) {
                        var _ = writer.add(LINK);
                    }
                }),
                Named.of("a writer for many", (client, name) -> {
                    try (var writer = client.writer()) {
                        var _ = writer.add(name, LINK);
                    }
                }));
    }

    @ParameterizedTest
    @MethodSource("changes")
    void aRetrySparesTheSuccessor(BiConsumer<IdgraphClient, String> change) {
        loseAnswerAnd(() -> remake(path));

        assertIsToldOfDeletion(() -> change.accept(client, nameOf(path)));
        assertIsUntouched(path);
    }

    @ParameterizedTest
    @MethodSource("changes")
    void soDoesOneThatIsHeldUpOnItsWay(BiConsumer<IdgraphClient, String> change) {
        loseAnswerAnd(() -> {});
        script.add(node -> {
            remake(path);
            return node.get();
        });

        assertIsToldOfDeletion(() -> change.accept(client, nameOf(path)));
        assertIsUntouched(path);
    }

    /** Whatever clocks a node may report, they have run on for 1.5 seconds that the client's have not. */
    @ParameterizedTest
    @MethodSource("changes")
    void andOneWhoseMachineStoodStillMeanwhile(BiConsumer<IdgraphClient, String> change) {
        loseAnswerAnd(() -> remake(path));
        script.add(node -> {
            // A node that has yet to find the successor answers a request for many tenants with "retry".
            cluster.adminOfEachNode().forEach(each -> each.get(path).ok());
            var gone = (ObjectNode) node.get().fails(410, "tenant_deleted");
            gone.put("deletion_age_ms", 1_500 + gone.path("deletion_age_ms").asLong());
            gone.put("now", 1_500 + admin.get("/v1/key").ok().get("now").asLong());
            return new TestClient.Reply(410, null, gone.toString());
        });

        assertIsToldOfDeletion(() -> change.accept(client, nameOf(path)));
        assertIsUntouched(path);
    }

    @ParameterizedTest
    @MethodSource("changes")
    void oneThatBeganAfterTheDeletionIsServedThoughItHadNotHeardOfIt(BiConsumer<IdgraphClient, String> change) {
        String before = admin.get("/v1/key").body();
        ownKey = _ -> before.replace("\"now\"", "\"then\"");
        remake(path);
        cluster.adminOfEachNode().forEach(each -> each.get(path).ok());
        script.add(Supplier::get);
        loseAnswerAnd(() -> {});

        change.accept(client, nameOf(path));

        assertThat(script).isEmpty();
    }

    @ParameterizedTest
    @MethodSource("changes")
    void aFirstAttemptThatArrivesAfterItsRetrySparesTheSuccessor(BiConsumer<IdgraphClient, String> change) {
        var heldUp = new CompletableFuture<Supplier<TestClient.Reply>>();
        script.add(node -> {
            heldUp.complete(node);
            return LOST;
        });
        change.accept(client, nameOf(path));
        remake(path);
        cluster.adminOfEachNode().forEach(each -> each.get(path).ok());

        heldUp.join().get().fails(410, "tenant_deleted");

        assertIsUntouched(path);
    }

    @ParameterizedTest
    @MethodSource("changes")
    void anotherTenantsDeletionDoesNotConcernIt(BiConsumer<IdgraphClient, String> change) {
        loseAnswerAnd(() -> remake(cluster.newTenant("{}")));

        change.accept(client, nameOf(path));
    }

    @Test
    void aRetriedDeletionEndsOneTenant() {
        loseAnswerAnd(() -> admin.send("PUT", path, "{}").ok());

        assertIsToldOfDeletion(() -> client.tenant(nameOf(path)).delete(nameOf(path)));
        assertIsUntouched(path);
    }

    @Test
    void aTenantThatWasDeletedMeanwhileIsNotMadeAgain() {
        loseAnswerAnd(() -> delete(path + "-new"));

        assertIsToldOfDeletion(() -> client.tenant(nameOf(path) + "-new").put(Map.of("auto_repair", false)));
        admin.get(path + "-new").fails(404, "unknown_tenant");
    }

    @Test
    void aRequestForManyTenantsHearsOfADeletionBeforeThereIsASuccessor() {
        long before = admin.get("/v1/key").ok().get("last_deletion").asLong();
        delete(path);
        String event = "{tenant:'" + nameOf(path) + "',ts:1,identifiers:['cookie:c1']}";

        admin.post("/v1/events?last_deletion=" + before, event).fails(410, "tenant_deleted");
    }

    @Test
    void aProxysOwnCopyOfADeletionSparesTheSuccessor() {
        script.add(node -> {
            // Far longer than the nodes' clocks differ.
            new CompletableFuture<>()
                    .completeOnTimeout("", 500, TimeUnit.MILLISECONDS)
                    .join();
            node.get().ok();
            admin.send("PUT", path, "{}").ok();
            return node.get();
        });

        assertIsToldOfDeletion(() -> client.tenant(nameOf(path)).delete(nameOf(path)));
        admin.get(path).ok();
    }

    @Test
    void soDoesItsCopyOfALongBatchWhichIsDatedAhead() {
        script.add(node -> {
            node.get().ok();
            new CompletableFuture<>()
                    .completeOnTimeout("", 500, TimeUnit.MILLISECONDS)
                    .join();
            remake(path);
            return node.get();
        });
        List<Event> batch = IntStream.range(0, 2_000)
                .mapToObj(n -> Event.link(1, "cookie:" + n + "~".repeat(200)))
                .toList();

        assertIsToldOfDeletion(() -> client.tenant(nameOf(path)).send(batch));
        assertIsUntouched(path);
    }

    @Test
    void butARetryMakesOneWhoseNameWasFreedBefore() {
        delete(path);
        script.add(_ -> LOST);

        client.tenant(nameOf(path)).put(Map.of());
        admin.get(path).ok();
    }

    @Test
    void tenantsThatShareARequestAreEachJudgedByTheirOwnFirstAttempt() {
        List<String> names = List.of(path, cluster.newTenant("{}"), cluster.newTenant("{}"));
        MultiTenantWriter writer = client.writer();
        var later = new CompletableFuture<CompletableFuture<Result>>();
        long began = System.nanoTime();
        writer.add(nameOf(names.get(1)), LINK).join();
        var hasRemade = new CompletableFuture<Boolean>();
        for (int i = 0; i < 12; i++) {
            script.add(node -> {
                String body = node.get().body();
                if (hasRemade.complete(true)) {
                    remake(names.get(0));
                    remake(names.get(2));
                    // The client's date is behind by as long as the node's time took to reach it.
                    long now = System.nanoTime();
                    TestCluster.await(() -> System.nanoTime() - now > now - began);
                    later.complete(writer.add(nameOf(names.get(2)), LINK));
                }
                return new TestClient.Reply(
                        body.contains("tenant_deleted") ? 410 : 200,
                        null,
                        body.replaceAll(
                                "\\{\"(status|position)[^}]*}", "{\"status\":\"retry\",\"reason\":\"overloaded\"}"));
            });
        }
        var deleted = writer.add(nameOf(names.get(0)), LINK);
        var untouched = writer.add(nameOf(names.get(1)), LINK);

        assertThatThrownBy(deleted::join).hasMessageContaining("has been deleted");
        assertThat(untouched.join().isSaved()).isTrue();
        assertThat(later.join().join().isSaved()).isTrue();
        assertIsUntouched(path);
    }

    @Test
    void aKeyIsMadeOnce() {
        for (Keys keys : List.of(client.tenant(nameOf(path)).keys(), client.keys())) {
            loseAnswerAnd(() -> {});
            Keys.Key made = keys.create("read", path);

            assertThat(keys.list())
                    .filteredOn(key -> path.equals(key.name()))
                    .containsExactly(new Keys.Key(made.keyId(), "read", path, made.createdAt(), null));
            cluster.client(made.key()).get(path).ok();
            keys.revoke(made.keyId());
        }
    }

    @Test
    void aRequestIdGivesOnlyItsOwnCallerTheSameKeyAndNoRevokedOne() {
        Tenant tenant = client.tenant(nameOf(path));
        String id = UUID.randomUUID().toString();
        Keys.Key made = tenant.keys().create("read", "", id);
        String body = "{scope:'read',request_id:'" + id + "'}";

        assertThat(admin.post(path + "/keys", body).ok().get("key").asText()).isEqualTo(made.key());
        assertThat(cluster.client(cluster.newKey(path, "admin"))
                        .post(path + "/keys", body)
                        .ok()
                        .get("key")
                        .asText())
                .isNotEqualTo(made.key());
        assertThat(tenant.keys().create("admin", "", id).key()).isNotEqualTo(made.key());
        admin.post(path + "/keys", "{scope:'read',request_id:'1'}").fails(400, "malformed");

        tenant.keys().revoke(made.keyId());
        assertThat(admin.post(path + "/keys", body).fails(409, "conflict").toString())
                .contains("revoked");
        assertThat(cluster.client(made.key()).get(path).status()).isEqualTo(401);

        remake(path);
        assertThat(tenant.keys().create("read", "", id).key()).isNotEqualTo(made.key());
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "the-production-key-of-our-deploy-script",
                "00000000-0000-0000-0000-000000000000",
                "2ed6657d-e927-568b-95e1-2665a8aea6a2",
                "c232ab00-9414-11ec-b3c8-9f6bdeced846"
            })
    void aRequestIdThatIsNotRandomIsRefused(String id) {
        admin.post("/v1/keys", "{scope:'read',request_id:'" + id + "'}").fails(400, "malformed");
    }

    @Test
    void theAdminKeyAndARequestIdDoNotGiveAwayAKeyForEveryTenant(@TempDir Path twin) throws IOException {
        String body = "{scope:'read',request_id:'" + UUID.randomUUID() + "'}";
        String made = admin.post("/v1/keys", body).ok().get("key").asText();
        Files.createDirectory(twin.resolve("cluster"));
        ClusterCredentials.create(twin.resolve("cluster"));
        Files.writeString(twin.resolve("cluster/admin.key"), admin.key() + "\n");

        try (var other = new TestCluster(twin.resolve("cluster"), NodeSettings.defaults())) {
            JsonNode there = other.client(admin.key()).post("/v1/keys", body).ok();
            assertThat(there.get("key").asText()).isNotEqualTo(made);
        }
        String keyId = admin.post("/v1/keys", body).ok().get("key_id").asText();
        admin.send("DELETE", "/v1/keys/" + keyId, "{}").ok();
        assertThat(cluster.client(made).get(path).status()).isEqualTo(401);
    }

    @Test
    void eachCallThatChangesATenantTakesTheNumber() {
        JsonNode paths = admin.get("/v1/openapi.json").ok().get("paths");
        paths.properties()
                .forEach(route -> route.getValue().properties().forEach(method -> {
                    if (route.getKey().matches("/v1/(events|tenants/.*)")
                            && !route.getKey().matches(".*/(resolve|retractions)")
                            && !method.getKey().equals("get")) {
                        assertThat(method.getValue().get("parameters").toString())
                                .as(route.getKey())
                                .contains("last_deletion");
                    }
                }));
    }

    private void loseAnswerAnd(Runnable meanwhile) {
        script.add(node -> {
            node.get().ok();
            meanwhile.run();
            return LOST;
        });
    }

    private void assertIsToldOfDeletion(Runnable call) {
        assertThatThrownBy(call::run)
                .isInstanceOfSatisfying(
                        IdgraphException.class, e -> assertThat(e.code()).isEqualTo(IdgraphException.TENANT_DELETED));
    }

    private void assertIsUntouched(String tenant) {
        JsonNode shown = admin.get(tenant).ok();
        JsonNode fresh = admin.get(cluster.newTenant("{}")).ok();
        for (String field : List.of("identifiers", "auto_repair", "quota")) {
            assertThat(shown.required(field)).isEqualTo(fresh.get(field));
        }
        assertThat(admin.get(tenant + "/keys").ok().get("keys")).isEmpty();
    }

    private void remake(String tenant) {
        delete(tenant);
        admin.send("PUT", tenant, "{}").ok();
    }

    private void delete(String tenant) {
        admin.send("DELETE", tenant + "?confirm=" + nameOf(tenant), "{}").ok();
    }

    private static String nameOf(String tenant) {
        return tenant.substring(tenant.lastIndexOf('/') + 1);
    }

    private void passOn(HttpExchange exchange) throws IOException {
        try (exchange) {
            String method = exchange.getRequestMethod();
            String target = exchange.getRequestURI().toString();
            byte[] body = exchange.getRequestBody().readAllBytes();
            Step step = method.equals("GET") ? null : script.poll();
            List<TestClient> nodes = cluster.adminOfEachNode();
            Supplier<TestClient.Reply> node = () -> nodes.get(turns.getAndIncrement() % nodes.size())
                    .send(method, target, BodyPublishers.ofByteArray(body));
            TestClient.Reply reply = step == null ? node.get() : step.answer(node);
            byte[] answer = (target.equals("/v1/key") ? ownKey.apply(reply.body()) : reply.body())
                    .getBytes(StandardCharsets.UTF_8);
            exchange.sendResponseHeaders(reply.status(), answer.length);
            exchange.getResponseBody().write(answer);
        }
    }
}
