package io.idgraph.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.idgraph.server.TestClient;
import io.idgraph.server.TestCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@ExtendWith(TestCluster.Shared.class)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class QueryCheckTest {
    private final TestCluster cluster;
    private final TestClient admin;
    private final String tenant;

    QueryCheckTest(TestCluster cluster) {
        this.cluster = cluster;
        admin = cluster.admin();
        tenant = cluster.newTenant("{phone_region:'US'}");
        admin.post(tenant + "/events", """
                [{ts:1, identifiers:['login:li','phone:+6592345678','email:mia+shop@example.com']},
                 {ts:1, identifiers:['login:al smith','phone:+16592345678','email:shop@example.com']}]""").ok();
    }

    @Test
    void anUnknownParameterIsNamedAndChangesNothing() {
        JsonNode before = admin.get(tenant).ok();

        JsonNode error = admin.send("PUT", tenant + "?dry_run=true", "{limits:{email:3}}")
                .fails(400, "malformed");

        assertThat(error.get("message").asText()).contains("dry_run");
        assertThat(admin.get(tenant).ok().get("limits")).isEqualTo(before.get("limits"));
        assertThat(admin.get(tenant + "/resolve?identifier=login:li&atleast=1")
                        .fails(400, "malformed")
                        .toString())
                .contains("atleast", "at_least");
        admin.get(tenant + "/resolve?identifier=login:li&after=1").fails(400, "malformed");
        cluster.client(null).get(tenant + "?dry_run=true").fails(401, "unauthorized");
    }

    @Test
    void anSdkMayAddWhatItLikes() {
        cluster.client(cluster.newKey(tenant, "write"))
                .post("/v1/identify?sdk=1+2", "{userId:'u', anonymousId:'a', timestamp:'2024-01-01T00:00:00Z'}")
                .ok();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "resolve?identifier=phone:+6592345678",
                "resolve?identifier=+PHONE%3A(+65)92345678",
                "resolve?identifier=email:mia+shop@example.com",
                "resolve?identifier=email%3A+shop%40example.com",
                "resolve?identifier=email_sha256:ab+cd",
                "explain?from=login:li&to=phone:+6592345678",
                "links?identifier=phone:+6592345678",
                "held?identifier=phone:+6592345678"
            })
    void aBarePlusThatCouldNameAnotherPersonIsRefused(String call) {
        assertThat(admin.get(tenant + "/" + call)
                        .fails(400, "malformed")
                        .get("message")
                        .asText())
                .contains("unescaped +");
    }

    @ParameterizedTest
    @CsvSource({
        "phone:%2B6592345678, login:li",
        "phone%3A+%2B65+9234+5678, login:li",
        "email:mia%2Bshop@example.com+, login:li",
        "phone:(659)+234-5678, login:al smith",
        "phone:%206592345678, login:al smith",
        "login:al+smith, login:al smith"
    })
    void otherPlusesAndSpacesFindWhatWasMeant(String spelling, String login) {
        assertThat(admin.get(tenant + "/resolve?members=true&identifier=" + spelling)
                        .ok()
                        .get("identifiers"))
                .extracting(JsonNode::asText)
                .contains(login);
    }
}
