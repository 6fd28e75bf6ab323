package io.idgraph.server.api;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.idgraph.server.TestClient;
import io.idgraph.server.TestCluster;
import java.net.http.HttpRequest.BodyPublishers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a browser may join, as a client sees it. */
@ExtendWith(TestCluster.Shared.class)
class WeakJoinsTest {
    private final TestCluster cluster;
    private final TestClient admin;
    private String tenant = "";

    WeakJoinsTest(TestCluster cluster) {
        this.cluster = cluster;
        admin = cluster.admin();
    }

    @ParameterizedTest
    @CsvSource({"none, held, held", "first, applied, held", "any, applied, applied"})
    void thePolicySaysWhetherABrowserBringsAnEmailAndAPhone(String joins, String email, String phone) {
        tenant = cluster.newTenant("{weak_joins:'" + joins + "'}");
        link("login:ada");

        assertThat(link("email:ada@example.com").get("status").asText()).isEqualTo(email);
        assertThat(link("phone:+14155550163").get("status").asText()).isEqualTo(phone);
        assertThat(get("").get("weak_joins").asText()).isEqualTo(joins);
        assertThat(get("/log").findValuesAsText("weak_joins")).endsWith(joins);
    }

    @ParameterizedTest
    @ValueSource(strings = {"\"all\"", "\"ANY\"", "true", "null"})
    void anyOtherValueIsRefused(String value) {
        tenant = cluster.newTenant("{}");

        admin.send("PUT", tenant, BodyPublishers.ofString("{\"weak_joins\":" + value + "}"))
                .fails(400, "malformed");

        assertThat(get("").get("weak_joins").asText()).isEqualTo("none");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void repairPartsAnIntroductionAndTheLogShowsIt(int partitions) {
        tenant = cluster.newTenant("{weak_joins:'first', partitions:" + partitions + "}");
        link("login:ada");
        link("email:guest@example.com");

        long position = link("login:bob").get("position").asLong();

        get("/changes?wait=30&after=" + position);
        JsonNode entry = get("/log?after=" + position).at("/events/0");
        assertThat(entry.get("op").asText()).isEqualTo("part");
        assertThat(entry.get("identifiers")).map(JsonNode::asText).containsExactly("cookie:tablet");
        assertThat(get("/resolve?identifier=email:guest@example.com")
                        .get("size")
                        .asInt())
                .isOne();
    }

    @Test
    void nobodyElseMayPart() {
        tenant = cluster.newTenant("{}");

        JsonNode answer = admin.post(tenant + "/events", "[{op:'part', id:'p', identifiers:['cookie:tablet']}]")
                .ok();

        assertThat(answer.at("/results/0/reason").asText()).isEqualTo("unknown_op");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void aSenderThatNamesPhonesOnlyWithBrowsersIsToldTheRemedy(int partitions) {
        tenant = cluster.newTenant("{partitions:" + partitions + "}");
        assertThat(get("").get("notices")).isEmpty();
        String visit =
                "{ts:1, identifiers:['login:u#','cookie:c#']}, {ts:2, identifiers:['phone:+14155550#','cookie:c#']}";
        String visits = IntStream.range(100, 300)
                .mapToObj(person -> visit.replace("#", String.valueOf(person)))
                .collect(joining(",", "[", "]"));

        admin.post(tenant + "/events", visits).ok();

        assertThat(get("").get("notices")).singleElement().satisfies(notice -> {
            assertThat(notice.get("type").asText()).isEqualTo("phone");
            assertThat(notice.get("message").asText()).contains("weak_joins");
        });
        admin.send("PUT", tenant, BodyPublishers.ofString("{\"weak_joins\":\"any\"}"))
                .ok();
        assertThat(get("").get("notices")).isEmpty();
    }

    private JsonNode link(String identifier) {
        return admin.post(tenant + "/events", "[{ts:1, identifiers:['" + identifier + "','cookie:tablet']}]")
                .ok()
                .at("/results/0");
    }

    private JsonNode get(String path) {
        return admin.get(tenant + path).ok();
    }
}
