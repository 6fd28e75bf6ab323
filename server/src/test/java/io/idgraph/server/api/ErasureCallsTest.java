package io.idgraph.server.api;

import static io.idgraph.server.TestClient.json;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.idgraph.server.TestClient;
import io.idgraph.server.TestCluster;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Erasure and access requests, as a client sees them. */
@ExtendWith(TestCluster.Shared.class)
class ErasureCallsTest {
    private static final String ADA =
            "{ts:1700000000000,identifiers:['login:ada','email:ada@example.com','device:tablet']}";
    private static final String BOB = "{ts:1700000000000,identifiers:['login:bob','device:tablet']}";
    private static final String ERASE = "{op:'erase',id:'for ada@example.com',identifiers:['email:Ada@example.com']";

    private final TestCluster cluster;
    private final TestClient admin;
    private String tenant;

    ErasureCallsTest(TestCluster cluster) {
        this.cluster = cluster;
        admin = cluster.admin();
        tenant = cluster.newTenant("{}");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void noLaterAnswerHasHer(int partitions) {
        tenant = cluster.newTenant("{partitions:" + partitions + "}");
        send(admin, ADA, BOB);
        JsonNode subject = get("/subject?identifier=login:ada");

        JsonNode result = send(admin, ERASE + "}").get(0);

        assertThat(subject.get("identifiers")).hasSize(3);
        assertThat(subject.get("links")).hasSize(3);
        assertThat(subject.at("/held/0/pair")).isEqualTo(json("['login:bob','device:tablet']"));
        assertThat(result.get("removed").asInt()).isEqualTo(3);
        assertThat(result.get("held_partners")).isEqualTo(json("['login:bob']"));
        assertThat(send(admin, ADA, ERASE + "}").findValuesAsText("status")).containsExactly("erased", "duplicate");
        admin.get(tenant + "/subject?identifier=login:ada").fails(404, "unknown_identifier");
        admin.get(tenant + "/profiles/" + subject.get("profile_id").asText()).fails(410, "profile_ended");
        assertThat(Stream.of(
                        "/export",
                        "/held",
                        "/hotspots",
                        "/refusals",
                        "/subject?identifier=login:bob",
                        "/log?after=" + result.get("position")))
                .map(path -> admin.get(tenant + path).body())
                .noneMatch(body -> body.contains(":ada") || body.contains("ada@") || body.contains("tablet"))
                .anyMatch(body -> body.contains("#erased:"));
    }

    @Test
    void aWriteKeyNeitherErasesNorLearnsOfASuppression() {
        TestClient writer = cluster.client(cluster.newKey(tenant, "write"));
        send(admin, ERASE + ",ts:5,suppress:true}");

        JsonNode results = send(writer, ADA, ERASE + "}");

        assertThat(results.findValuesAsText("status")).containsExactly("saved", "refused");
        assertThat(get("").get("identifiers").asInt()).isZero();
        send(admin, "{op:'unsuppress',id:'u',identifiers:['email:ada@example.com']}", ADA.replace("170", "171"));
        assertThat(get("").get("identifiers").asInt()).isEqualTo(3);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"scope:'identifiers'", "scope:['identifier']", "Scope:'one'", "suppress:1", "ts:1700000000"})
    void anUnclearErasureChangesNothing(String option) {
        send(admin, ADA);

        assertThat(send(admin, ERASE + "," + option + "}").at("/0/reason").asText())
                .isIn("invalid_option", "ts_in_seconds");
        assertThat(send(admin, ERASE + ",scope:'identifier'}").at("/0/removed").asInt())
                .isOne();
    }

    @Test
    void aBlockIsShownEvenOfSomebodyNeverSeen() {
        send(admin, "{op:'block',id:'b',identifiers:['login:ada']}");

        assertThat(get("/subject?identifier=login:ada").get("blocked")).isEqualTo(json("['login:ada']"));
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
