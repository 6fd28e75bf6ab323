package io.idgraph.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.idgraph.server.TestClient;
import io.idgraph.server.TestCluster;
import java.net.http.HttpRequest.BodyPublishers;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Old profile IDs, as a client sees them. */
@ExtendWith(TestCluster.Shared.class)
class AliasCallsTest {
    private final TestCluster cluster;
    private final TestClient admin;
    private String tenant = "";

    AliasCallsTest(TestCluster cluster) {
        this.cluster = cluster;
        admin = cluster.admin();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void anAliasNamesOneProfileAndJoinsNone(int partitions) {
        tenant = cluster.newTenant("{alias_types:['legacy'], partitions:" + partitions + "}");
        link("'cookie:c1','legacy:b200'");

        assertThat(link("'login:ann','cookie:c1'").get("status").asText()).isEqualTo("applied");
        assertThat(link("'login:bob','legacy:b200'").at("/held/0/reason").asText())
                .isEqualTo("alias_taken");
        assertThat(link("'legacy:b200'").get("reason").asText()).isEqualTo("aliases_alone");
        assertThat(link("'legacy:b201','cookie:null'").get("reason").asText()).isEqualTo("aliases_alone");
        assertThat(profileOf("legacy:b200")).isEqualTo(profileOf("login:ann"));
        assertThat(get("/log").at("/events/0/alias_types/0").asText()).isEqualTo("legacy");
    }

    @Test
    void anSdksEventWithOnlyAnAliasIsCountedAndListedAsRefused() {
        tenant = cluster.newTenant("{alias_types:['legacy']}");
        String key =
                admin.post(tenant + "/keys", "{scope:'write'}").ok().get("key").asText();

        JsonNode answer = cluster.client(key)
                .post("/v1/identify", "{context:{externalIds:[{id:'B17', type:'legacy', collection:'users'}]}}")
                .ok();

        assertThat(answer.get("saved").asInt()).isZero();
        assertThat(answer.get("refused").asInt()).isOne();
        TestCluster.await(() -> get("/refusals").findValuesAsText("reason").contains("aliases_alone"));
    }

    @Test
    void aLinksProfileIsNeverThatOfItsAlias() {
        tenant = cluster.newTenant("{alias_types:['legacy']}");
        link("'login:ann','legacy:b200'");

        JsonNode result = link("'legacy:b200','cookie:strangers'");

        assertThat(result.get("profile_of").asText()).isEqualTo("cookie:strangers");
        assertThat(result.get("profile_id").asText()).isEqualTo(profileOf("cookie:strangers"));
        assertThat(link("'legacy:b200','cookie:c','card:7'").get("profile_of").asText())
                .isEqualTo("card:7");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void aTypeComesOrGoesOnlyWhileTheTenantHasNoneOfIt(int partitions) {
        tenant = cluster.newTenant("{partitions:" + partitions + "}");
        link("'login:ann','card:7'");

        put("[\"card\"]", 409);
        put("[\"legacy\"]", 200);
        assertThat(link("'login:ann','legacy:b200'").has("ignored"))
                .as("links without a time still count")
                .isFalse();
        put("[]", 409);
        put("[\"legacy\",\"crm\"]", 200);
        put("[\"legacy\"]", 200);

        assertThat(get("").get("alias_types")).map(JsonNode::asText).containsExactly("legacy");
    }

    @Test
    void aPickTakesAnAliasLast() {
        tenant = cluster.newTenant("{alias_types:['legacy']}");
        link("'login:ann','legacy:b200'");
        link("'cookie:c1'");

        assertThat(picked("'legacy:b200','email:new@example.com'")).isNull();
        assertThat(picked("'legacy:unknown','cookie:c1'")).isEqualTo("cookie:c1");
        assertThat(picked("'legacy:unknown','legacy:b200'")).isEqualTo("legacy:b200");
    }

    @Test
    void andAWeakTypeOfOnesOwnAfterAnEmail() {
        tenant = cluster.newTenant("{weak_types:['phone','device','cookie','kiosk']}");
        link("'login:ann','kiosk:k1','card:7'");
        link("'email:bob@example.com'");

        assertThat(picked("'email:new@example.com','kiosk:k1'")).isNull();
        assertThat(picked("'kiosk:k1','email:bob@example.com'")).isEqualTo("email:bob@example.com");
        assertThat(picked("'cookie:new','kiosk:k1'")).isEqualTo("kiosk:k1");
        assertThat(picked("'email:new@example.com','card:7'")).isEqualTo("card:7");
    }

    @Test
    void noOtherKindOfTypeMayBeOne() {
        tenant = cluster.newTenant("{weak_types:['address']}");

        for (String type : new String[] {"login", "email", "email_sha256", "phone", "cookie", "idfa", "no type"}) {
            put("[\"" + type + "\"]", 400);
        }
        put("\"legacy\"", 400);
        put("[\"address\"]", 409);
    }

    private void put(String types, int status) {
        var answer = admin.send("PUT", tenant, BodyPublishers.ofString("{\"alias_types\":" + types + "}"));
        if (status == 200) {
            answer.ok();
        } else {
            answer.fails(status, status == 400 ? "malformed" : "conflict");
        }
    }

    private JsonNode link(String identifiers) {
        return admin.post(tenant + "/events?profiles=true", "[{ts:0, identifiers:[" + identifiers + "]}]")
                .ok()
                .at("/results/0");
    }

    private String picked(String identifiers) {
        return admin.post(tenant + "/resolve", "{pick:'strongest', identifiers:[" + identifiers + "]}")
                .ok()
                .get("matched")
                .textValue();
    }

    private String profileOf(String identifier) {
        return get("/resolve?identifier=" + identifier).get("profile_id").asText();
    }

    private JsonNode get(String path) {
        return admin.get(tenant + path).ok();
    }
}
