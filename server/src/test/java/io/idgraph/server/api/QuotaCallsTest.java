package io.idgraph.server.api;

import static io.idgraph.server.TestClient.json;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.idgraph.server.TestClient;
import io.idgraph.server.TestCluster;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The limits here are 0 or out of reach, so that nothing depends on the clock. */
@ExtendWith(TestCluster.Shared.class)
class QuotaCallsTest {
    private static final String LINK = "{'ts':1,'identifiers':['login:a','cookie:c1']}";

    private final TestCluster cluster;
    private final TestClient admin;
    private final String tenant;
    private final String neighbour;

    QuotaCallsTest(TestCluster cluster) {
        this.cluster = cluster;
        admin = cluster.adminOfEachNode().getFirst();
        tenant = cluster.newTenant("{}");
        neighbour = cluster.newTenant("{}");
        for (String each : List.of(tenant, neighbour, tenant, neighbour)) {
            admin.post(each + "/events", LINK).ok();
        }
    }

    @Test
    void aPutChangesTheLimitsThatItNames() {
        put("{'events_per_second':5,'identifiers':7}").ok();
        JsonNode expected = json("{'events_per_second':null,'lookups_per_second':6,'identifiers':7}");

        assertThat(put("{'events_per_second':null,'lookups_per_second':6}").ok().get("quota"))
                .isEqualTo(expected);
        assertThat(admin.get(tenant).ok().get("quota")).isEqualTo(expected);
        for (String bad : List.of(
                "{'identifiers':-1}",
                "{'identifiers':1.5}",
                "{'identifiers':'1'}",
                "{'identifiers':1e30}",
                "{'events':1}")) {
            put(bad).fails(400, "malformed");
        }
        withKey("admin").send("PUT", tenant + "/quota", "{}").fails(403, "forbidden");
        withKey("admin").get("/v1/usage").fails(403, "forbidden");
    }

    @ParameterizedTest
    @ValueSource(strings = {"{'events_per_second':0}", "{'identifiers':2}"})
    void everyWayInRefusesLinksButNoRemoval(String quota) {
        put(quota).ok();
        for (int i = 0; i < 2; i++) {
            TestClient.Reply mixed = admin.post(
                    "/v1/events", "[%s,%s,%s]".formatted(linkOf(neighbour), linkOf(tenant), linkOf(neighbour)));
            assertThat(mixed.ok().get("results").get(1)).isEqualTo(json("{'status':'retry','reason':'over_quota'}"));
            assertThat(mixed.ok().get("results").findValues("position")).hasSize(2);
            assertThat(mixed.headers().firstValue("retry-after")).contains("1");
        }
        TestClient.Reply refused = admin.post(tenant + "/events", LINK);
        refused.fails(429, "over_quota");
        assertThat(refused.headers().firstValue("retry-after")).contains("1");
        withKey("write").post(tenant + "/events", LINK).fails(429, "over_quota");
        withKey("write")
                .post("/v1/identify", "{'userId':'a','anonymousId':'c2'}")
                .fails(429, "over_quota");

        JsonNode removals = admin.post(tenant + "/events", """
                [{'op':'unlink','id':'u','ts':2,'identifiers':['login:a','cookie:c1']},
                 {'op':'block','id':'b','identifiers':['cookie:c1']},
                 {'op':'erase','id':'e','identifiers':['login:a']}]""").ok();
        assertThat(removals.get("results").findValues("position")).hasSize(3);
        assertThat(usage(tenant).get("events").asLong()).isEqualTo(5);
        assertThat(usage(neighbour).get("events").asLong()).isEqualTo(6);
    }

    @Test
    void everyKindOfLookupIsCountedOnceOrRefused() {
        put("{'lookups_per_second':1000000}").ok();
        String id = admin.get(tenant + "/resolve?identifier=login:a")
                .ok()
                .get("profile_id")
                .asText();
        List<Supplier<TestClient.Reply>> lookups = List.of(
                () -> admin.get(tenant + "/resolve?identifier=login:a"),
                () -> admin.get(tenant + "/resolve?identifier=login:a&at_least=0"),
                () -> admin.post(tenant + "/resolve", "{'identifiers':['login:a','login:b']}"),
                () -> admin.post(tenant + "/resolve", "{'identifiers':['login:a','login:b'],'at_least':0}"),
                () -> admin.get(tenant + "/profiles/" + id));
        String mixed =
                "{'lookups':[{'tenant':'%s','identifier':'login:a','at_least':0},{'tenant':'%s','identifier':'login:a','at_least':0}]}"
                        .formatted(nameOf(tenant), nameOf(neighbour));
        for (int i = 0; i < 10; i++) {
            lookups.forEach(lookup -> lookup.get().ok());
            admin.post("/v1/resolve", mixed).ok();
        }

        put("{'lookups_per_second':0}").ok();
        lookups.forEach(lookup -> lookup.get().fails(429, "over_quota"));
        JsonNode profiles = admin.post("/v1/resolve", mixed).ok().get("profiles");
        assertThat(profiles.get(0).get("error").asText()).isEqualTo("over_quota");
        assertThat(profiles.get(1).get("size").asInt()).isEqualTo(2);

        TestCluster.await(() -> usage(tenant).get("lookups").asLong() >= 81);
        assertThat(usage(tenant).get("lookups").asLong()).isEqualTo(81);
        TestCluster.await(() -> admin.get("/metrics").body().contains("idgraph_tenant_lookups_total{tenant="));
    }

    private TestClient.Reply put(String quota) {
        return admin.send("PUT", tenant + "/quota", quota);
    }

    private TestClient withKey(String scope) {
        return new TestClient(admin.url(), cluster.newKey(tenant, scope));
    }

    private JsonNode usage(String path) {
        return admin.get("/v1/usage").ok().get("tenants").get(nameOf(path));
    }

    private static String linkOf(String path) {
        return "{'tenant':'" + nameOf(path) + "'," + LINK.substring(1);
    }

    private static String nameOf(String path) {
        return path.substring(path.lastIndexOf('/') + 1);
    }
}
