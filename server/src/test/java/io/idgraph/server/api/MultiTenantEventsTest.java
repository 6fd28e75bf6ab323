package io.idgraph.server.api;

import static io.idgraph.server.TestClient.json;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.idgraph.server.TestClient;
import io.idgraph.server.TestCluster;
import java.net.http.HttpRequest.BodyPublishers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

@ExtendWith(TestCluster.Shared.class)
class MultiTenantEventsTest {
    private final TestClient admin;
    private final String american;
    private final String british;

    MultiTenantEventsTest(TestCluster cluster) {
        admin = cluster.admin();
        american = nameOf(cluster.newTenant("{phone_region:'US'}"));
        british = nameOf(cluster.newTenant("{phone_region:'GB', partitions:3}"));
    }

    @Test
    void givesEachEventItsTenantsResultInOrderWhetherOrNotTheNodeKnowsTheTenant() {
        for (int round = 0; round < 3; round++) {
            JsonNode answer = admin.post("/v1/events", named("""
                    [{tenant:'US', ts:5, identifiers:['login:a','phone:(202) 555-0143']},
                     {ts:5, identifiers:['login:b','phone:020 7946 0018'], tenant:'GB'},
                     {tenant:'nobody', ts:5, identifiers:['login:a']},
                     {tenant:'US', identifiers:['login:a']},
                     {ts:5, identifiers:['login:a']},
                     7,
                     {tenant:'GB', op:'unlink', id:'u', ts:9, identifiers:['login:b','cookie:c']},
                     {tenant:'US', ts:5, identifiers:['login:a','cookie:c']}]""")).ok();

            JsonNode results = answer.get("results");
            assertThat(answer.get("retry").intValue()).isZero();
            assertThat(results.findValuesAsText("status"))
                    .containsExactly(
                            "applied",
                            "applied",
                            "refused",
                            "refused",
                            "refused",
                            "refused",
                            round == 0 ? "applied" : "duplicate",
                            "applied");
            assertThat(results.findValuesAsText("reason"))
                    .containsExactly("unknown_tenant", "missing_ts", "unknown_tenant", "not_an_object");
            assertThat(results.get(7).get("position").longValue())
                    .isEqualTo(results.get(0).get("position").longValue() + 1);
        }
        assertThat(members(american, "login:a")).isEqualTo(json("['login:a','phone:+12025550143','cookie:c']"));
        assertThat(members(british, "login:b")).isEqualTo(json("['login:b','phone:+442079460018']"));
    }

    @Test
    void aBrokenLineCostsOnlyItself() {
        String lines = """
                {"tenant":"US","ts":1,"identifiers":["login:a"]}
                {"tenant":"US","ts":1,"identifiers":["login:b"]} and more
                {"tenant":"GB","ts":1,"identi
                {"ts":
                {"tenant":"US","ts":1,"identifiers":["login:c"]}
                """.replace("US", american).replace("GB", british);

        for (int round = 0; round < 3; round++) {
            JsonNode answer = admin.send("POST", "/v1/events", BodyPublishers.ofString(lines))
                    .ok();

            assertThat(answer.findValuesAsText("status"))
                    .containsExactly("applied", "refused", "refused", "refused", "applied");
            assertThat(answer.findValuesAsText("reason")).containsOnly("malformed_json");
        }
    }

    @Test
    void aTenantsKeyReachesNoOtherTenantAndCannotTellWhichExist() {
        String key = admin.post("/v1/tenants/" + american + "/keys", "{scope:'write', name:'k'}")
                .ok()
                .get("key")
                .asText();

        JsonNode results = new TestClient(admin.url(), key)
                .post("/v1/events", named("""
                [{tenant:'US', ts:1, identifiers:['login:a']},
                 {tenant:'GB', ts:1, identifiers:['login:a']},
                 {tenant:'nobody', ts:1, identifiers:['login:a']},
                 {tenant:'US', op:'block', id:'b', identifiers:['login:a']}]"""))
                .ok()
                .get("results");

        assertThat(results.findValuesAsText("status")).containsExactly("saved", "refused", "refused", "refused");
        assertThat(results.get(1)).isEqualTo(results.get(2));
        assertThat(results.get(3).get("reason").asText()).isEqualTo("forbidden_op");
        admin.get("/v1/tenants/" + british + "/resolve?identifier=login:a").fails(404, "unknown_identifier");
    }

    @Test
    void readsSegmentEvents() {
        admin.post(
                        "/v1/events?format=segment",
                        named(
                                "[{type:'track', userId:'a', anonymousId:'c', timestamp:'2026-01-01T00:00:00Z', tenant:'US'}]"))
                .ok();

        assertThat(members(american, "login:a")).isEqualTo(json("['login:a','cookie:c']"));
    }

    @Test
    void theLimitOfEventsIsForAllTenantsTogether() {
        String pair =
                named("{tenant:'US', ts:1, identifiers:['login:a']},{tenant:'GB', ts:1, identifiers:['login:a']},");

        admin.post("/v1/events", "[" + pair.repeat(5_000) + "{}]").fails(413, "too_large");
        admin.post("/v1/events?timeout=7001", "[]").fails(400, "malformed");
    }

    @Test
    void aBadEscapeCostsOnlyItsLineWhetherOrNotTheNodeKnowsTheTenant() {
        String lines = """
                {"tenant":"US","ts":1,"identifiers":["login:a"]}
                {"tenant":"GB","ts":1,"identifiers":["login:CORP\\smith"]}
                {"tenant":"nobody","ts":1,"identifiers":["login:a\tb"]}
                {"tenant":"GB","ts":1,"identifiers":["login:b"]}
                """.replace("US", american).replace("GB", british);

        for (int round = 0; round < 3; round++) {
            JsonNode answer = admin.send("POST", "/v1/events", BodyPublishers.ofString(lines))
                    .ok();

            assertThat(answer.findValuesAsText("status")).containsExactly("applied", "refused", "refused", "applied");
        }
    }

    @Test
    void aLineOfSeveralJsonTokensGetsOneResult() {
        String event = "{\"tenant\":\"" + american + "\",\"ts\":1,\"identifiers\":[\"login:a\"]}";

        JsonNode answer = admin.send("POST", "/v1/events", BodyPublishers.ofString(event + "\n2026-01-05\n" + event))
                .ok();

        assertThat(answer.findValuesAsText("status")).containsExactly("applied", "refused", "applied");
    }

    @Test
    void aTenantWhoseEventsWeighTooMuchIsRefusedAlone() {
        admin.post("/v1/events", named("[{tenant:'GB', ts:1, identifiers:['login:first']}]"))
                .ok();
        admin.get("/v1/tenants/" + british).ok();
        String heavy = IntStream.range(0, 16)
                .mapToObj(i -> "'cookie:" + i + "~".repeat(400) + "'")
                .collect(joining(",", "{tenant:'GB', ts:1, identifiers:[", "]},"));

        JsonNode answer = admin.post(
                        "/v1/events",
                        named("[" + heavy.repeat(1_000) + "{tenant:'US', ts:1, identifiers:['login:a']}]"))
                .ok();

        assertThat(answer.findValuesAsText("reason")).hasSize(1_000).containsOnly("request_too_large");
        assertThat(answer.at("/results/1000/status").asText()).isEqualTo("applied");
    }

    private String named(String body) {
        return body.replace("'US'", "'" + american + "'").replace("'GB'", "'" + british + "'");
    }

    private JsonNode members(String tenant, String identifier) {
        return admin.get("/v1/tenants/" + tenant + "/resolve?members=true&identifier=" + identifier)
                .ok()
                .get("identifiers");
    }

    private static String nameOf(String path) {
        return path.substring(path.lastIndexOf('/') + 1);
    }
}
