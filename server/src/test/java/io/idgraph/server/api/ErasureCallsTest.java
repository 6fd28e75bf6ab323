package io.idgraph.server.api;

import static io.idgraph.server.TestClient.json;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.idgraph.graph.epoch.ErasurePlanner;
import io.idgraph.server.TestClient;
import io.idgraph.server.TestCluster;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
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
    private static final String MERGE = "{op:'release',id:'r',identifiers:['login:ada','login:bob']}";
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
        assertThat(result.get("archived").isNull()).isTrue();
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

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void aSubjectHasHerRetractedPairsUntilAnEndIsErased(int partitions) {
        tenant = cluster.newTenant("{partitions:" + partitions + "}");
        send(
                admin,
                "{op:'link',ts:1700000000000,identifiers:['login:eve','email:eve@example.com']}",
                "{op:'link',ts:1700000000000,identifiers:['email:eve@example.com','device:clinic']}",
                "{op:'unlink',id:'u',identifiers:['email:eve@example.com','device:clinic']}",
                "{op:'unlink',id:'v',identifiers:['login:unseen','device:other']}");

        JsonNode subject = get("/subject?identifier=login:eve");
        assertThat(subject.get("retracted")).isEqualTo(json("[{pair:['email:eve@example.com','device:clinic']}]"));
        assertThat(subject.get("truncated").asBoolean()).isFalse();
        assertThat(get("/subject?identifier=login:unseen").get("retracted"))
                .isEqualTo(json("[{pair:['login:unseen','device:other']}]"));

        send(admin, "{op:'erase',id:'e',identifiers:['login:eve']}");
        assertThat(get("/subject?identifier=device:clinic").get("retracted")).isEmpty();
        admin.get(tenant + "/subject?identifier=email:eve@example.com").fails(404, "unknown_identifier");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void aResentLinkIsAnsweredAndShownAsItWasSent(int partitions) {
        tenant = cluster.newTenant("{partitions:" + partitions + "}");
        send(admin, ADA, ERASE + "}");
        String resent = "{id:'x',ts:1700000000000,identifiers:['cookie:new','device:tablet','login:ada']}";

        JsonNode result = admin.post(tenant + "/events?profiles=true", "[" + resent + "]")
                .ok()
                .at("/results/0");

        assertThat(result.get("status").asText()).isEqualTo("erased");
        assertThat(result.get("profile_id").isNull()).isTrue();
        assertThat(result.get("profile_of").asText()).isEqualTo("login:ada");
        JsonNode logged =
                get("/log?after=" + (result.get("position").asLong() - 1)).at("/events/0");
        assertThat(logged.get("identifiers").toString())
                .contains("#erased:", "cookie:new")
                .doesNotContain("tablet");
        assertThat(logged.has("ignored_ts")).isFalse();
    }

    @Test
    void onlyAnAdminIsToldWhichValueALinkLostToASuppression() {
        String link = "{ts:1700000000000,identifiers:['login:bob','phone:+14155552671']}";
        send(admin, "{op:'erase',id:'e',identifiers:['phone:+14155552671'],suppress:true}");

        JsonNode result = send(admin, link).get(0);

        assertThat(result.path("ignored"))
                .as("%s", result)
                .isEqualTo(json("[{identifier:'phone:+14155552671',reason:'erased'}]"));
        assertThat(send(cluster.client(cluster.newKey(tenant, "write")), link)
                        .get(0)
                        .has("ignored"))
                .isFalse();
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

    @ParameterizedTest
    @ValueSource(strings = {"scopes:'identifier'", "supress:true", "dry_run:true", "options:{scope:'identifier'}"})
    void anUnknownFieldChangesNothing(String field) {
        send(admin, ADA);
        String erasure = ERASE + "," + field + "}";

        assertThat(send(admin, erasure, erasure.replace("erase", "unsuppress")).findValuesAsText("reason"))
                .containsExactly("unknown_field", "unknown_field");
        assertThat(get("").get("identifiers").asInt()).isEqualTo(3);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void aMergeJustAheadStopsTheErasureOfOnePerson(int partitions) {
        tenant = cluster.newTenant("{partitions:" + partitions + "}");

        JsonNode refused = send(admin, ADA, MERGE, ERASE + ",suppress:true,if_one_person:true}")
                .get(2);

        assertThat(refused.get("status").asText()).isEqualTo("refused");
        assertThat(refused.get("reason").asText()).isEqualTo("several_people");
        assertThat(send(admin, ADA).at("/0/status").asText()).isEqualTo("applied");
        assertThat(send(admin, ERASE + ",if_one_person:false}").at("/0/removed").asInt())
                .isEqualTo(4);
    }

    @Test
    void theErasureOfSeveralPeopleMustBeAskedForAndTheLogSaysThatItWas() {
        send(admin, ADA, MERGE);

        assertThat(send(admin, ERASE + "}", ERASE + ",if_one_person:null}").findValuesAsText("reason"))
                .containsExactly("several_people", "several_people");
        JsonNode result = send(admin, ERASE + ",if_one_person:false}").get(0);

        assertThat(result.get("removed").asInt()).isEqualTo(4);
        assertThat(get("/log?after=" + (result.get("position").asLong() - 1)).findValuesAsText("if_one_person"))
                .containsExactly("false");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void aRefusedErasureThatComesAgainAfterASplitErasesNobody(int partitions) {
        tenant = cluster.newTenant("{partitions:" + partitions + "}");
        String[] topic = {ADA, MERGE, ERASE + ",if_one_person:true}", MERGE.replace("release", "unlink")};

        assertThat(send(admin, topic).findValuesAsText("reason")).containsExactly("several_people");
        assertThat(send(admin, topic).findValuesAsText("reason")).containsExactly("several_people");
        assertThat(send(admin, topic[2]).findValuesAsText("reason")).containsExactly("several_people");
        assertThat(get("/subject?identifier=login:ada").get("identifiers")).hasSize(3);
        assertThat(send(admin, "{op:'erase',id:'new',identifiers:['login:ada']}")
                        .at("/0/removed")
                        .asInt())
                .isEqualTo(3);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void anErasureOfWhatWasShownSparesWhoeverHasTheIdentifierNow(int partitions) {
        tenant = cluster.newTenant("{partitions:" + partitions + "}");
        send(admin, ADA);
        String ofAda = erasureAsShown("device:tablet");
        send(
                admin,
                "{op:'block',id:'b',identifiers:['device:tablet']}",
                "{op:'unlink',id:'u',identifiers:['login:ada','email:ada@example.com','device:tablet']}",
                "{op:'unblock',id:'b',identifiers:['device:tablet']}",
                BOB);
        String ofBob = erasureAsShown("device:tablet");

        assertThat(send(admin, ofAda, BOB.replace("device:tablet", "cookie:new"), ofBob)
                        .findValuesAsText("reason"))
                .containsExactly("profile_changed", "profile_changed");
        JsonNode result = send(admin, erasureAsShown("device:tablet")).get(0);
        JsonNode logged =
                get("/log?after=" + (result.get("position").asLong() - 1)).findParent("if_profile");

        assertThat(result.get("removed").asInt()).isEqualTo(3);
        assertThat(send(admin, logged.toString()).at("/0/status").asText()).isEqualTo("duplicate");
    }

    @Test
    void anErasureOfWhatWasShownSparesItsLikeInAnotherTenant() {
        send(admin, ADA);
        String erasure = erasureAsShown("login:ada");
        tenant = cluster.newTenant("{}");

        assertThat(send(admin, ADA, erasure, erasure.replace("login:ada", "login:nobody"))
                        .findValuesAsText("reason"))
                .containsExactly("profile_changed", "profile_changed");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "if_version:2",
                "if_profile:'p0123456789abcdef'",
                "if_profile:'ada',if_version:2",
                "if_profile:'p0123456789abcdef',if_version:-1",
                "if_profile:'p0123456789abcdef',if_version:2.5",
                "if_profile:null,if_version:null",
                "if_profile:'p0123456789abcdef',if_version:99999999999999999999"
            })
    void anErasureThatNamesWhatWasShownBadlyIsRefused(String fields) {
        assertThat(send(admin, ADA, ERASE + "," + fields + "}").findValuesAsText("reason"))
                .containsExactly("invalid_option");
    }

    private String erasureAsShown(String identifier) {
        JsonNode shown = get("/subject?identifier=" + identifier);
        return "{op:'erase',id:'e',identifiers:['%s'],if_profile:%s,if_version:%s}"
                .formatted(identifier, shown.findValue("profile_id"), shown.findValue("version"));
    }

    @Test
    void onePersonHasWhatTheTenantAllowsAndHerLoggedErasureIsADuplicate() {
        tenant = cluster.newTenant("{limits:{login:2}}");
        send(admin, ADA, "{ts:1700000000000,identifiers:['login:ada','login:work']}");

        JsonNode result = send(admin, ERASE + ",if_one_person:true}").get(0);
        JsonNode logged =
                get("/log?after=" + (result.get("position").asLong() - 1)).findParent("if_one_person");

        assertThat(result.get("removed").asInt()).isEqualTo(4);
        assertThat(send(admin, logged.toString()).at("/0/status").asText()).isEqualTo("duplicate");
    }

    @Test
    void aRefusedErasureDetachesNoHeldPair() {
        tenant = cluster.newTenant("{partitions:3,auto_repair:false}");
        send(admin, ADA, "{op:'release',id:'r',identifiers:['login:ada','login:bob']}");
        int crowd = ErasurePlanner.HELD_PAIRS_MAX + 1;
        IntStream.range(0, crowd)
                .mapToObj(i -> BOB.replace("bob", "guest" + i))
                .gather(Gatherers.windowFixed(1_000))
                .forEach(guests -> send(admin, guests.toArray(String[]::new)));

        assertThat(send(admin, ERASE + ",if_one_person:true}").at("/0/reason").asText())
                .isEqualTo("several_people");
        String outdated = erasureAsShown("login:ada");
        send(admin, MERGE.replace("release", "unlink"));
        assertThat(send(admin, ERASE + "}").at("/0/reason").asText()).isEqualTo("several_people");
        assertThat(send(admin, outdated).at("/0/reason").asText()).isEqualTo("profile_changed");
        assertThat(get("").get("held").asInt()).isEqualTo(crowd);
        assertThat(send(admin, erasureAsShown("login:ada")).at("/0/removed").asInt())
                .isEqualTo(3);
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
