package io.idgraph.server.api;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.idgraph.server.TestClient;
import io.idgraph.server.TestCluster;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

@ExtendWith(TestCluster.Shared.class)
class MultiTenantLookupsTest {
    private static final String LINK = "{\"ts\": 1, \"identifiers\": [\"login:ada\", \"phone:+14155552671\"]}";

    private final TestCluster cluster;
    private final TestClient admin;
    private final String whole;
    private final String spread;

    MultiTenantLookupsTest(TestCluster cluster) {
        this.cluster = cluster;
        admin = cluster.admin();
        whole = cluster.newTenant("{\"phone_region\": \"US\"}");
        spread = cluster.newTenant("{\"partitions\": 3}");
        admin.post(whole + "/events", LINK).ok();
        admin.post(spread + "/events", LINK).ok();
    }

    @Test
    void eachTenantIsAnsweredByItsOwnRulesAndFailsByItself() {
        JsonNode answer = resolve(
                admin,
                false,
                lookup(whole, "phone:(415) 555-2671", null),
                lookup(spread, "login:ada", 2L),
                lookup("/no \\\"such\\\" tenant", "login:ada", null),
                lookup(spread, "phone:(415) 555-2671", 0L),
                lookup(whole, "login:nobody", 0L));

        JsonNode profiles = answer.get("profiles");
        assertThat(profiles.get(0))
                .isEqualTo(admin.get(whole + "/resolve?identifier=login:ada").ok());
        assertThat(profiles.get(1))
                .isEqualTo(admin.get(spread + "/resolve?identifier=login:ada").ok());
        assertThat(profiles.get(2).get("error").asText()).isEqualTo("unknown_tenant");
        assertThat(List.of(profiles.get(3), profiles.get(4))).allMatch(JsonNode::isNull);
        assertThat(answer.get("invalid")).hasToString("[3]");
        assertThat(answer.get("as_of"))
                .isEqualTo(TestClient.json("{\"%s\": 2, \"%s\": 2}".formatted(nameOf(whole), nameOf(spread))));
    }

    @Test
    void onlyTheLookupWhosePositionIsAheadFails() {
        for (String tenant : List.of(whole, spread)) {
            JsonNode answer = resolve(admin, true, lookup(tenant, "login:ada", 99L), lookup(tenant, "login:ada", 2L));

            assertThat(answer.at("/profiles/0/error").asText()).isEqualTo("position_ahead");
            assertThat(answer.at("/profiles/1/identifiers")).hasSize(2);
            assertThat(answer.get("as_of").get(nameOf(tenant)).asLong()).isEqualTo(2);
        }
    }

    /** Each answer is so long that the tenant must rest after it, so the calls behind it are put off. */
    @Test
    void lookupsThatArePutOffAreAskedAgain() {
        String large = cluster.newTenant("{}");
        int profiles = 30;
        int size = 250;
        String links = IntStream.range(0, profiles * (size - 1))
                .mapToObj(i -> "{ts: 1, identifiers: ['%s', '%s']}".formatted(longCookie(i), longCookie(i + profiles)))
                .collect(joining(",", "[", "]"));
        admin.post(large + "/events", links).ok();
        String[] lookups = IntStream.range(0, profiles)
                .mapToObj(i -> lookup(large, longCookie(i), null))
                .toArray(String[]::new);

        List<CompletableFuture<JsonNode>> answers = IntStream.range(0, 3)
                .mapToObj(_ ->
                        CompletableFuture.supplyAsync(() -> resolve(admin, true, lookups), Thread::startVirtualThread))
                .toList();

        for (CompletableFuture<JsonNode> answer : answers) {
            JsonNode first = answer.join().at("/profiles/0");
            assertThat(first.path("error").asText()).isEmpty();
            assertThat(first.get("identifiers")).hasSize(size);
        }
    }

    @Test
    void aKeySeesOnlyWhatItMay() {
        TestClient client = cluster.client(cluster.newKey(whole, "resolve"));

        JsonNode answer = resolve(client, false, lookup(whole, "login:ada", null), lookup(spread, "login:ada", null));

        assertThat(answer.at("/profiles/0/size").asInt()).isEqualTo(2);
        assertThat(answer.at("/profiles/1/error").asText()).isEqualTo("unknown_tenant");
        client.post("/v1/resolve", "{\"lookups\": [], \"members\": true}").fails(403, "forbidden");
    }

    @Test
    void badRequestsAreRefused() {
        for (String body : List.of("[]", "{}", "{\"lookups\": [{\"tenant\": \"a\"}]}", "{\"lookups\": [], \"x\": 1}")) {
            admin.post("/v1/resolve", body).fails(400, "malformed");
        }
        String tooMany = String.join(",", Collections.nCopies(1001, lookup(whole, "login:ada", null)));
        admin.post("/v1/resolve", "{\"lookups\": [" + tooMany + "]}").fails(413, "too_large");
        admin.post("/v1/resolve?timeout=7001", "{\"lookups\": []}").fails(400, "malformed");
        admin.get(whole + "/resolve?identifier=login:ada&timeout=0").fails(400, "malformed");
    }

    static String lookup(String tenantPath, String identifier, Long atLeast) {
        return "{\"tenant\": \"%s\", \"identifier\": \"%s\", \"at_least\": %s}"
                .formatted(nameOf(tenantPath), identifier, atLeast);
    }

    private static JsonNode resolve(TestClient client, boolean members, String... lookups) {
        String body = "{\"members\": %s, \"lookups\": [%s]}".formatted(members, String.join(",", lookups));
        return client.post("/v1/resolve", body).ok();
    }

    private static String longCookie(int number) {
        return "cookie:" + number + "/long.value".repeat(22);
    }

    private static String nameOf(String tenantPath) {
        return tenantPath.substring(tenantPath.lastIndexOf('/') + 1);
    }
}
