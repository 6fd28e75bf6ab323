package io.idgraph.server.api;

import static io.idgraph.server.TestClient.json;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.idgraph.server.TestClient;
import io.idgraph.server.TestCluster;
import java.net.http.HttpRequest.BodyPublishers;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Hashed and unconfirmed emails as a client sees them. */
@ExtendWith(TestCluster.Shared.class)
class EmailRulesTest {
    private static final String ADDRESS = "email:eve@example.com";
    private static final String HASH = "email_sha256:d0574c4966d2c326193622feebc64991c5b59807ae68fa8255b26c79f4bf917a";
    private static final String BASE_64 = "email_sha256:0FdMSWbSwyYZNiL+68ZJkcW1mAeuaPqCVbJsefS/kXo=";

    private final TestCluster cluster;
    private final TestClient admin;
    private String tenant = "";

    EmailRulesTest(TestCluster cluster) {
        this.cluster = cluster;
        admin = cluster.admin();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void anAddressAndItsHashAreOneInEventsAndReads(int partitions) {
        tenant = cluster.newTenant("{partitions:" + partitions + "}");
        link(1, "'login:bob','email:bob@example.com','cookie:b'");
        link(2, "'" + BASE_64 + "','cookie:eve'");
        assertThat(link(3, "'" + HASH + "','cookie:b'").get("held")).isEqualTo(sharedWithBob(HASH));
        JsonNode byHash = get("/resolve?identifier=" + ADDRESS + "&members=true");
        assertThat(byHash.get("identifiers")).isEqualTo(json("['" + HASH + "','cookie:eve']"));

        long position = link(4, "'email:Eve@Example.com'").get("position").asLong();

        for (String spelling : List.of(ADDRESS, HASH)) {
            JsonNode profile = get("/resolve?identifier=" + spelling);
            assertThat(profile.get("profile_id")).isEqualTo(byHash.get("profile_id"));
            assertThat(profile.get("version").asLong()).isEqualTo(position);
            assertThat(get("/held?identifier=" + spelling).get("held")).isEqualTo(sharedWithBob(ADDRESS));
        }
        JsonNode change = get("/changes?after=" + (position - 1)).at("/changes/0");
        assertThat(change.get("kind").asText()).isEqualTo("grown");
        assertThat(change.at("/moved/" + ADDRESS)).isEqualTo(byHash.get("profile_id"));
        assertThat(change.get("removed")).isEqualTo(json("['" + HASH + "']"));
        admin.send("PUT", tenant, BodyPublishers.ofString("{\"hashed_emails\":false}"))
                .fails(409, "conflict");
    }

    @Test
    void withoutThePolicyTheyAreTwoIdentifiersButOneEmail() {
        tenant = cluster.newTenant("{hashed_emails:false}");
        link(1, "'" + ADDRESS + "','cookie:own'");
        link(1, "'email:bob@example.com','cookie:b'");

        assertThat(link(2, "'" + HASH + "','cookie:b'").get("held")).isEqualTo(sharedWithBob(HASH));
        assertThat(link(3, "'" + HASH + "','cookie:own'").get("status").asText())
                .isEqualTo("applied");
        assertThat(get("/resolve?identifier=cookie:own").get("size").asInt()).isEqualTo(3);
    }

    @Test
    void anInvitedFriendStaysAPersonOfTheirOwn() {
        tenant = cluster.newTenant("{}");
        admin.post(tenant + "/events?format=segment", """
                [{type:'identify', timestamp:'2025-03-02T10:00:01Z', userId:'h', traits:{email:'h@example.com'}},
                 {type:'identify', timestamp:'2025-03-02T10:00:02Z', anonymousId:'g', traits:{email:'eve@example.com'}},
                 {type:'track', timestamp:'2025-03-02T10:00:03Z', userId:'h', properties:{email:'eve@example.com'}},
                 {type:'identify', timestamp:'2025-03-02T10:00:04Z', userId:'eve', anonymousId:'g',
                  traits:{email:'eve@example.com'}}]""").ok();

        assertThat(get("/resolve?identifier=login:eve").get("size").asInt()).isEqualTo(3);
        assertThat(get("/resolve?identifier=login:h").get("size").asInt()).isEqualTo(2);
        assertThat(get("/held").findValuesAsText("reason")).containsExactly("unconfirmed");
    }

    @Test
    void confirmationCanBeTurnedOff() {
        tenant = cluster.newTenant("{confirm_emails:false}");
        link(1, "'login:bob','email:bob@example.com'");

        assertThat(link(2, "'login:bob','" + ADDRESS + "'").get("status").asText())
                .isEqualTo("applied");
    }

    private static JsonNode sharedWithBob(String email) {
        return json("[{pair:['" + email + "','cookie:b'], reason:'shared'}]");
    }

    private JsonNode link(long ts, String identifiers) {
        return admin.post(tenant + "/events", "[{ts:" + ts + ", identifiers:[" + identifiers + "]}]")
                .ok()
                .at("/results/0");
    }

    private JsonNode get(String path) {
        return admin.get(tenant + path).ok();
    }
}
