package io.idgraph.server.api;

import static io.idgraph.server.TestCluster.await;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.summingInt;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.idgraph.cluster.api.AuditEntry;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.ServiceException;
import io.idgraph.server.TestClient;
import io.idgraph.server.TestCluster;
import io.idgraph.server.http.RawClient;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@ExtendWith(TestCluster.Shared.class)
class AuditCallsTest {
    private static final String ERASE = "{tenant:'%s', op:'erase', id:'ticket-%s', identifiers:['login:%<s']}";

    private final TestCluster cluster;
    private final TestClient admin;

    AuditCallsTest(TestCluster cluster) {
        this.cluster = cluster;
        admin = cluster.admin();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void aTenantsWholeStoryOutlastsItAndNamesNobody(int partitions) {
        String tenant = cluster.newTenant("{partitions:" + partitions + "}");
        String name = nameOf(tenant);
        JsonNode key = admin.post(tenant + "/keys", "{scope:'admin', name:'the \"help\" desk'}")
                .ok();
        TestClient desk = cluster.client(key.get("key").asText());
        desk.post(tenant + "/events", "[{ts:1, identifiers:['login:ada','cookie:adas']}]")
                .ok();
        desk.get(tenant + "/resolve?identifier=login:ada&members=true").ok();
        desk.get(tenant + "/subject?identifier=login:ada").ok();
        desk.get(tenant + "/log").ok();
        assertThat(desk.get(tenant + "/export").status()).isEqualTo(200);
        String events =
                "[{op:'unlink', id:'ticket-0', identifiers:['login:ada','cookie:adas']}, {op:'block'}, {identifiers:['login:bob']},"
                        + ERASE.formatted(name, "ada") + "," + ERASE.formatted(name, "bob") + ", {op:'unlink'}]";
        desk.send(
                        "POST",
                        tenant + "/events",
                        BodyPublishers.ofString(TestClient.json(events).toString()),
                        "Idgraph-Actor",
                        "grace")
                .ok();
        desk.send("PUT", tenant, "{weak_joins:'ada'}").fails(400, "malformed");
        admin.send("DELETE", tenant + "?confirm=" + name, "").ok();

        for (TestClient node : cluster.adminOfEachNode()) {
            List<JsonNode> entries = entries(node, "tenant=" + name + "&limit=3");
            assertThat(entries)
                    .map(AuditCallsTest::inBrief)
                    .containsExactly(
                            "putTenant 1 ok",
                            "createKey 1 ok",
                            "getSubject 1 ok",
                            "readLog 1 ok",
                            "export 1 ok",
                            "unlink 2 partial",
                            "block 1 refused",
                            "erase 2 ok",
                            "putTenant 1 refused",
                            "deleteTenant 1 ok");
            JsonNode erasure = entries.get(7);
            assertThat(List.of("key_id", "key_name", "actor", "node", "tenant"))
                    .map(field -> erasure.get(field).asText())
                    .containsExactly(key.get("key_id").asText(), "the \"help\" desk", "grace", "node-0", name);
            assertThat(entries.getFirst().get("key_id").asText()).isEqualTo("admin");
            assertThat(entries.toString()).doesNotContain("ada\"", "adas", "login", "ticket");
            assertThat(entries(node, "tenant=" + name + "&from=" + erasure.get("at") + "&to=" + erasure.get("at")))
                    .contains(erasure)
                    .allMatch(entry -> entry.get("at").equals(erasure.get("at")));
        }
    }

    /** A node first has to look up each tenant, and later knows them. */
    @Test
    void aCallForManyTenantsHasEntriesForEach() {
        String one = nameOf(cluster.newTenant("{}"));
        String other = nameOf(cluster.newTenant("{}"));
        TestClient node = cluster.adminOfEachNode().getLast();
        String link = "{tenant:'%s', ts:1, identifiers:['login:a']}";

        for (int round = 0; round < 3; round++) {
            node.post(
                            "/v1/events",
                            "["
                                    + String.join(
                                            ",",
                                            link.formatted(one),
                                            ERASE.formatted(other, "p" + round),
                                            link.formatted(other),
                                            ERASE.formatted(one, "p" + round),
                                            ERASE.formatted(other, "x" + round))
                                    + "]")
                    .ok();
        }

        assertThat(entries(admin, "tenant=" + one))
                .map(AuditCallsTest::inBrief)
                .containsExactly("putTenant 1 ok", "erase 1 ok", "erase 1 ok", "erase 1 ok");
        assertThat(entries(admin, "tenant=" + other))
                .map(AuditCallsTest::inBrief)
                .containsExactly("putTenant 1 ok", "erase 2 ok", "erase 2 ok", "erase 2 ok");
    }

    @Test
    void forbiddenCallsAndOpsAreCounted() {
        String tenant = cluster.newTenant("{}");
        TestClient sender = cluster.client(cluster.newKey(tenant, "write"));
        TestClient reader = cluster.client(cluster.newKey(tenant, "read"));
        List<String> ids = admin.get(tenant + "/keys").ok().findValuesAsText("key_id");
        String erase = "[" + ERASE.formatted(nameOf(tenant), "ada") + "]";

        for (int i = 0; i < 20; i++) {
            sender.get(tenant + "/export").fails(403, "forbidden");
            sender.get("/v1/tenants/ada-lovelace/export").fails(403, "forbidden");
            sender.post(i % 2 == 0 ? tenant + "/events" : "/v1/events", erase).ok();
            reader.post(tenant + "/events", erase).fails(403, "forbidden");
        }

        await(() -> entries(admin, "").stream()
                .filter(entry -> ids.contains(entry.get("key_id").asText()))
                .collect(groupingBy(
                        entry -> entry.get("action").asText() + " "
                                + entry.get("status").asText(),
                        summingInt(entry -> entry.get("count").asInt())))
                .equals(Map.of("export forbidden", 40, "erase forbidden", 20, "sendEvents forbidden", 20)));
        assertThat(entries(admin, "").toString()).doesNotContain("lovelace");
    }

    @Test
    void aCallActsOnlyOnceItsEntryIsSavedOrTheWaitIsOver() throws IOException {
        try (var node = new StandInNode()) {
            List<String> steps = new CopyOnWriteArrayList<>();
            List<AuditEntry> entries = new CopyOnWriteArrayList<>();
            node.returns.put("isOn", true);
            node.answer("write", _ -> {
                steps.add("write");
                return ServiceException.failed(Failure.UNAVAILABLE, "why");
            });
            node.answer("save", arguments -> {
                entries.add((AuditEntry) ((List<?>) arguments[1]).getFirst());
                var synced = new CompletableFuture<Boolean>();
                if (entries.size() == 1) {
                    node.loop.schedule(100, () -> {
                        steps.add("synced");
                        synced.complete(true);
                    });
                }
                return synced;
            });
            String erase = TestClient.json(ERASE.formatted("t", "ada")).toString();

            node.client("key").post("/v1/tenants/t/events", erase).fails(503, "unavailable");
            assertThat(steps).containsExactly("synced", "write");
            try (RawClient client = node.connect()) {
                client.send(StandInNode.request("POST", "/v1/tenants/t/events", "key", erase)
                        .replace(
                                "Content-Length",
                                "Idgraph-Actor: x" + new String("é".repeat(150).getBytes(UTF_8), ISO_8859_1)
                                        + "\r\nContent-Length"));
                await(() -> entries.size() == 4);
            }

            assertThat(steps).containsExactly("synced", "write", "write");
            assertThat(entries).map(AuditEntry::status).containsOnly(AuditEntry.UNKNOWN);
            assertThat(entries.getLast().details()).endsWith("\"x" + "é".repeat(99) + "\"");
        }
    }

    @Test
    void anAnswerWaitsASecondForItsOutcomeToBeSynced() throws IOException {
        try (var node = new StandInNode()) {
            node.returns.put("isOn", true);
            node.returns.put("setQuota", ServiceException.failed(Failure.CONFLICT, "no"));
            node.answer("save", arguments -> {
                boolean isOutcome = !((AuditEntry) ((List<?>) arguments[1]).getFirst())
                        .status()
                        .equals(AuditEntry.UNKNOWN);
                return isOutcome ? new CompletableFuture<>() : CompletableFuture.completedFuture(true);
            });
            TestClient client = node.client("key");
            client.get("/healthz");
            long began = System.nanoTime();

            client.send("PUT", "/v1/tenants/t/quota", "{\"identifiers\":1}").fails(409, "conflict");

            assertThat((System.nanoTime() - began) / 1_000_000).isGreaterThan(990);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"tenant=A", "from=yesterday", "from=2&to=1", "cursor=1", "limit=0"})
    void badParametersAreNamed(String query) {
        assertThat(admin.get("/v1/audit?" + query)
                        .fails(400, "malformed")
                        .get("message")
                        .asText())
                .contains(query.substring(0, query.indexOf('=')));
    }

    private static List<JsonNode> entries(TestClient node, String query) {
        List<JsonNode> entries = new ArrayList<>();
        for (String cursor = ""; cursor != null; ) {
            JsonNode page = node.get("/v1/audit?" + query + "&cursor=" + cursor).ok();
            assertThat(page.get("missing_nodes")).isEmpty();
            page.get("entries").forEach(entries::add);
            cursor = page.get("cursor").textValue();
        }
        return entries;
    }

    private static String inBrief(JsonNode entry) {
        return entry.get("action").asText() + " " + entry.get("count") + " "
                + entry.get("status").asText();
    }

    private static String nameOf(String tenant) {
        return tenant.substring(tenant.lastIndexOf('/') + 1);
    }
}
