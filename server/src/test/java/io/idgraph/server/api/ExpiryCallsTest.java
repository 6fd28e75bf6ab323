package io.idgraph.server.api;

import static io.idgraph.server.TestClient.json;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.idgraph.server.TestClient;
import io.idgraph.server.TestCluster;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Expiry, as a client sees it. */
@ExtendWith(TestCluster.Shared.class)
class ExpiryCallsTest {
    private static final String COOKIES = "{expire_after_days:{cookie:30}}";

    private final long old = System.currentTimeMillis() - TimeUnit.DAYS.toMillis(40);
    private final TestCluster cluster;
    private final TestClient admin;
    private String tenant;

    ExpiryCallsTest(TestCluster cluster) {
        this.cluster = cluster;
        admin = cluster.admin();
        tenant = cluster.newTenant("{}");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void theLogTheChangesAndTheIdsShowWhatHasGone(int partitions) {
        tenant = cluster.newTenant("{partitions:" + partitions + "}");
        send(admin, link(old, "'login:ada','cookie:a'"), link(old, "'cookie:lone'"));
        JsonNode lone = get("/resolve?identifier=cookie:lone");

        assertThat(admin.send("PUT", tenant, COOKIES).ok().get("notices")).isEmpty();
        TestCluster.await(() -> get("").get("identifiers").asInt() == 1);

        assertThat(get("").get("expire_after_days")).isEqualTo(json("{cookie:30}"));
        assertThat(get("").at("/horizons/cookie").asLong()).isGreaterThan(old);
        admin.get(tenant + "/profiles/" + lone.get("profile_id").asText()).fails(410, "profile_ended");
        assertThat(get("/changes?after=" + lone.get("as_of")).get("changes"))
                .map(change -> change.get("kind").asText() + change.get("removed"))
                .containsExactlyInAnyOrder("shrunk[\"cookie:a\"]", "ended[\"cookie:lone\"]");
        assertThat(get("/log").get("events"))
                .filteredOn(entry -> entry.get("op").asText().equals("expire"))
                .isNotEmpty()
                .allMatch(entry -> entry.get("type").asText().equals("cookie")
                        && entry.get("id").isNull());
    }

    @Test
    void aWriteKeyIsToldWhatWasLeftOut() {
        expireCookies();

        JsonNode results = send(
                cluster.client(cluster.newKey(tenant, "write")),
                "{identifiers:['cookie:a']}",
                link(old, "'login:ada','email:none','cookie:a'"),
                link(old, "'cookie:b'"),
                link(old, "'login:bob'"));

        assertThat(results)
                .map(result -> result.get("status").asText())
                .containsExactly("refused", "saved", "expired", "saved");
        assertThat(results.at("/1/ignored").findValuesAsText("identifier")).containsExactly("email:none", "cookie:a");
        assertThat(results.at("/2/ignored")).isEqualTo(json("[{identifier:'cookie:b',reason:'expired'}]"));
        assertThat(results.get(3).has("ignored")).isFalse();
    }

    @Test
    void anSdksExpiredEventIsNoErrorButIsListed() {
        expireCookies();
        String event = "{type:'page',messageId:'m1',anonymousId:'a1',timestamp:'2020-01-01T00:00:00Z'}";

        JsonNode answer = cluster.client(cluster.newKey(tenant, "write"))
                .post("/v1/batch", "{batch:[" + event + "]}")
                .ok();

        assertThat(answer).isEqualTo(json("{success:true,saved:0,held:0,refused:0,expired:1}"));
        TestCluster.await(() -> get("/refusals").findValuesAsText("reason").contains("expired"));
    }

    @Test
    void undatedIdentifiersGoOnlyIfThatIsAskedFor() {
        send(admin, link(0, "'login:ada','cookie:a','cookie:b'"), link(old / 1000, "'cookie:c'"));

        JsonNode refusal = admin.send("PUT", tenant, COOKIES).fails(409, "undated");

        assertThat(refusal.get("undated").asInt()).isEqualTo(3);
        assertThat(get("").get("expire_after_days")).isEmpty();
        admin.send("PUT", tenant + "?undated=yes", COOKIES).fails(400, "malformed");
        admin.send("PUT", tenant + "?undated=expire", COOKIES).ok();
        TestCluster.await(() -> get("").get("identifiers").asInt() == 1);
    }

    @Test
    void aTypeThatTheTenantLacksGetsAWarningAndNullEndsOne() {
        send(admin, link(old, "'cookie:a'"));

        JsonNode put = admin.send("PUT", tenant, "{expire_after_days:{cooky:90,cookie:90}}")
                .ok();

        assertThat(put.get("notices"))
                .map(notice ->
                        notice.get("kind").asText() + " " + notice.get("type").asText())
                .containsExactly("absent_type cooky");
        assertThat(admin.send("PUT", tenant, "{expire_after_days:{cooky:null}}")
                        .ok()
                        .get("expire_after_days"))
                .isEqualTo(json("{cookie:90}"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"{login:9}", "{email:9}", "{phone_sha256:9}", "{cookie:0}", "{cookie:1.5}", "{cookie:'9'}", "9"})
    void aBadPolicyIsRefused(String days) {
        admin.send("PUT", tenant, "{expire_after_days:" + days + "}").fails(400, "malformed");
    }

    @Test
    void aNewTenantIsWarnedOnlyOfUnusualTypes() {
        JsonNode put = admin.send("PUT", tenant + "-new", "{expire_after_days:{cooky:90,cookie:90}}")
                .ok();

        assertThat(put.get("notices").findValuesAsText("type")).containsExactly("cooky");
    }

    @Test
    void nobodyCanSendAnExpiry() {
        JsonNode results = send(admin, "{op:'expire',id:'cookie',ts:" + old + ",identifiers:['cookie:a']}");

        assertThat(results.at("/0/reason").asText()).isEqualTo("unknown_op");
    }

    private void expireCookies() {
        admin.send("PUT", tenant, COOKIES).ok();
        TestCluster.await(() -> get("").at("/horizons/cookie").asLong() > old);
    }

    private static String link(long ts, String identifiers) {
        return "{ts:" + ts + ",identifiers:[" + identifiers + "]}";
    }

    private JsonNode send(TestClient client, String... events) {
        return client.post(tenant + "/events", "[" + String.join(",", events) + "]")
                .ok()
                .get("results");
    }

    private JsonNode get(String path) {
        return admin.get(tenant + path).ok();
    }
}
