package io.idgraph.server.api;

import static io.idgraph.server.TestClient.json;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.idgraph.server.TestClient;
import io.idgraph.server.TestCluster;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Erasure, expiry and access requests as a client sees them. */
@ExtendWith(TestCluster.Shared.class)
class ForgettingCallsTest {
    private final TestCluster cluster;
    private final TestClient admin;
    private String tenant = "";

    ForgettingCallsTest(TestCluster cluster) {
        this.cluster = cluster;
        admin = cluster.admin();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void anErasedPersonIsInNoLaterAnswer(int partitions) {
        tenant = cluster.newTenant("{partitions:" + partitions + "}");
        send("{ts:1, identifiers:['cookie:secret']}");
        String merged = idOf("cookie:secret");
        send("{ts:1, identifiers:['login:secret','email:secret@example.com','device:secret']}");
        send("{ts:2, identifiers:['login:secret','cookie:secret']}, {ts:3, identifiers:['login:bob','device:secret']}");
        String id = idOf("login:secret");
        send("{op:'block', id:'b', identifiers:['email:secret@example.com']}");
        assertThat(admin.get(tenant + "/export").body()).contains("\"former_ids\":[\"" + merged + "\"]");

        send("{op:'erase', id:'e', identifiers:['email:secret@example.com'], scope:'identifier'}");
        long erasure = send("{op:'erase', id:'e', ts:5, suppress:true, identifiers:['login:secret']}")
                .at("/0/position")
                .asLong();

        assertThat(admin.get(tenant + "/profiles/" + merged)
                        .fails(410, "gone")
                        .get("as_of")
                        .asLong())
                .isGreaterThanOrEqualTo(erasure);
        JsonNode change = get("/changes?after=" + (erasure - 1)).at("/changes/0");
        assertThat(change.get("kind").asText()).isEqualTo("ended");
        assertThat(change.get("removed")).hasSize(3);
        assertThat(change.get("redirects")).isEqualTo(json("{" + id + ":null," + merged + ":null}"));
        JsonNode logged = get("/log?after=" + (erasure - 1)).at("/events/0");
        assertThat(List.of(logged.get("scope").asText(), logged.get("suppress").asText()))
                .containsExactly("profile", "true");

        JsonNode results = send("""
                {ts:9, identifiers:['login:secret','cookie:new']}, {ts:3, identifiers:['login:bob','device:secret']},
                {op:'unlink', id:'u', identifiers:['login:bob','cookie:secret']}""");
        assertThat(results.findValuesAsText("status")).containsExactly("erased", "applied", "applied");
        assertThat(results.at("/1/ignored")).isEqualTo(json("[{identifier:'#erased:device', reason:'erased'}]"));
        assertThat(results.toString()).doesNotContain("secret");
        for (String call : List.of(
                "/export",
                "/held",
                "/blocked",
                "/hotspots",
                "/subject?identifier=login:bob",
                "/log?after=" + erasure)) {
            assertThat(admin.get(tenant + call).body()).as(call).doesNotContain("secret", "\"error\"");
        }

        send("{op:'unsuppress', id:'s', identifiers:['login:secret']}");
        assertThat(send("{ts:9, identifiers:['login:secret']}, {ts:10, identifiers:['login:secret']}")
                        .findValuesAsText("status"))
                .containsExactly("erased", "applied");
    }

    @Test
    void aWriteKeyNeitherErasesNorLearnsOfAnErasure() {
        tenant = cluster.newTenant("{}");
        send("{op:'erase', id:'e', identifiers:['login:a','cookie:c']}");

        JsonNode answer = cluster.client(cluster.newKey(tenant, "write"))
                .post(tenant + "/events", """
                [{ts:1, identifiers:['login:a']}, {ts:1, identifiers:['login:b','cookie:c']},
                 {op:'erase', id:'x', identifiers:['login:b']}, {op:'unsuppress', id:'x', identifiers:['login:a']}]""")
                .ok();

        assertThat(answer.findValuesAsText("status")).containsExactly("saved", "saved", "refused", "refused");
        assertThat(answer.findValues("ignored")).isEmpty();
    }

    @Test
    void anErasedValueLeavesTheRefusals() {
        tenant = cluster.newTenant("{}");
        String ignoring = "[{type:'identify', userId:'%s.0', anonymousId:'c', timestamp:'2026-01-01T00:00:00Z'}]";
        admin.post(tenant + "/events?format=segment", ignoring.formatted(48211)).ok();
        admin.post(tenant + "/events?format=segment", ignoring.formatted(777)).ok();
        assertThat(get("/refusals").findValuesAsText("identifier"))
                .containsExactlyInAnyOrder("login:48211.0", "login:777.0");

        send("{op:'erase', id:'e', identifiers:['login:48211.0']}");
        admin.post(tenant + "/events?format=segment", ignoring.formatted(48211)).ok();

        assertThat(get("/refusals").findValuesAsText("identifier")).containsExactly("login:777.0");
    }

    @Test
    void aPolicyExpiresWhatHasNotBeenSeen() {
        tenant = cluster.newTenant("{}");
        long position = send("{ts:1, identifiers:['login:a','cookie:c']}")
                .at("/0/position")
                .asLong();
        for (String wrong :
                List.of("{login:9}", "{email_sha256:9}", "{phone_sha256:9}", "{cookie:0}", "{cookie:'9'}", "9")) {
            admin.send("PUT", tenant, "{expire_after_days:" + wrong + "}").fails(400, "malformed");
        }
        admin.send("PUT", tenant, "{expire_after_days:{cookie:30, device:9}, purge_after_hours:2}")
                .ok();
        JsonNode policy =
                admin.send("PUT", tenant, "{expire_after_days:{device:null}}").ok();
        assertThat(policy.get("expire_after_days")).isEqualTo(json("{cookie:30}"));
        assertThat(policy.get("purge_after_hours").asInt()).isEqualTo(2);

        JsonNode change = get("/changes?wait=30&after=" + position).at("/changes/0");

        assertThat(change.get("kind").asText()).isEqualTo("shrunk");
        JsonNode sweep =
                get("/log?after=" + (change.get("position").asLong() - 1)).at("/events/0");
        assertThat(List.of(sweep.get("op").asText(), sweep.get("type").asText()))
                .containsExactly("expire", "cookie");
        JsonNode results = send("{ts:1, identifiers:['login:a','cookie:c']}, {ts:1, identifiers:['cookie:c']}");
        assertThat(results.findValuesAsText("status")).containsExactly("applied", "expired");
        assertThat(results.findValues("ignored"))
                .hasSize(2)
                .containsOnly(json("[{identifier:'cookie:c', reason:'expired'}]"));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void oneCallAnswersAnAccessRequest(int partitions) {
        tenant = cluster.newTenant("{auto_repair:false, partitions:" + partitions + "}");
        send("""
                {ts:1, identifiers:['login:ada','email:ada@example.com']}, {ts:2, identifiers:['login:ada','device:d']},
                {ts:3, identifiers:['login:bob','email:ada@example.com']}, {ts:4, identifiers:['login:bob','cookie:b']},
                {op:'block', id:'b', identifiers:['cookie:b']}""");

        JsonNode ada = get("/subject?identifier=device:d");
        assertThat(ada.get("identifiers"))
                .map(JsonNode::asText)
                .containsExactlyInAnyOrder("login:ada", "email:ada@example.com", "device:d");
        assertThat(ada.get("links"))
                .isEqualTo(get("/links?identifier=device:d").get("links"))
                .hasSize(2);
        assertThat(ada.get("held"))
                .isEqualTo(json(
                        "[{pair:['login:bob','email:ada@example.com'], reason:'type_limit', ts:3, was_linked:false}]"));
        assertThat(ada.get("blocked")).isEmpty();
        assertThat(get("/subject?identifier=cookie:b").get("blocked")).isEqualTo(json("['cookie:b']"));
        admin.get(tenant + "/subject?identifier=login:nobody").fails(404, "unknown_identifier");

        StringBuilder crowd = new StringBuilder("{ts:5, identifiers:['login:ada','device:d']}");
        for (int i = 0; i < 600; i++) {
            crowd.append(",{ts:5, identifiers:['login:u").append(i).append("','device:d']}");
        }
        send(crowd.toString());
        assertThat(ada.get("truncated").asBoolean()).isFalse();
        assertThat(get("/subject?identifier=login:ada").get("truncated").asBoolean())
                .isTrue();
    }

    private JsonNode send(String events) {
        return admin.post(tenant + "/events", "[" + events + "]").ok().get("results");
    }

    private JsonNode get(String call) {
        return admin.get(tenant + call).ok();
    }

    private String idOf(String identifier) {
        return get("/resolve?identifier=" + identifier).get("profile_id").asText();
    }
}
