package io.idgraph.server.api;

import static io.idgraph.server.TestClient.json;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.idgraph.server.TestClient;
import io.idgraph.server.TestCluster;
import java.net.URLEncoder;
import java.net.http.HttpRequest.BodyPublishers;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What the calls on a tenant's graph answer, on a real cluster. */
@ExtendWith(TestCluster.Shared.class)
class GraphCallsTest {
    private final TestCluster cluster;
    private final TestClient admin;
    private final String tenant;

    GraphCallsTest(TestCluster cluster) {
        this.cluster = cluster;
        this.admin = cluster.admin();
        this.tenant = cluster.newTenant("{auto_repair:false, phone_region:'US'}");
    }

    @Test
    void aRequestIsTooLargeByWhatItsPairsCouldTake() {
        String events = IntStream.range(0, 940)
                .mapToObj(event -> IntStream.range(0, 16)
                        .mapToObj(i -> "'login:" + event + "!" + i + "~".repeat(500) + "'")
                        .collect(Collectors.joining(",", "{ts:1, identifiers:[", "]}")))
                .collect(Collectors.joining(",", "[", "]"));

        admin.post(tenant + "/events", events).fails(413, "too_large");
    }

    @Test
    void aCursorLeadsThroughEveryEntryAndAWrongOneIsGone() {
        send("{ts:1, identifiers:['cookie:a']}, {ts:1, identifiers:['cookie:b']}, {ts:1, identifiers:['cookie:a']}");
        String ofExport = TestClient.json(
                        admin.get(tenant + "/export").body().lines().findFirst().orElseThrow())
                .get("cursor")
                .asText();
        send("{ts:1, identifiers:['cookie:c']}, {ts:1, identifiers:['cookie:d']}");
        assertThat(get("/changes?cursor=" + ofExport).get("changes")).hasSize(2);

        for (String feed : List.of("changes", "log")) {
            String field = feed.equals("log") ? "events" : feed;
            String cursor = get("/" + feed + "?limit=1").get("cursor").asText();
            for (JsonNode entry :
                    get("/" + feed).get(field).valueStream().skip(1).toList()) {
                JsonNode page = get("/" + feed + "?limit=1&cursor=" + cursor);
                assertThat(page.get(field)).containsExactly(entry);
                cursor = page.get("cursor").asText();
                String wrong = cursor.substring(0, cursor.length() - 16) + "0123456789abcdef";
                admin.get(tenant + "/" + feed + "?cursor=" + wrong).fails(410, "gone");
            }
            assertThat(get("/" + feed + "?cursor=" + cursor).get("cursor").asText())
                    .isEqualTo(cursor);
        }
    }

    @Test
    void givesEachEventItsOwnResultInOrder() {
        JsonNode results = send("""
                {ts:1, identifiers:['login:a','device:k','cookie:c']},
                {identifiers:['login:a']},
                {ts:2, identifiers:['login:b','device:k','email:nobody']},
                {op:'unlink', id:'u', ts:3, identifiers:['login:a','cookie:c']},
                {op:'unlink', id:'u', ts:3, identifiers:['login:a','cookie:c']},
                {ts:1, identifiers:['login:a','cookie:c']}""");

        assertThat(results.findValues("position").stream().map(JsonNode::longValue))
                .hasSize(5)
                .isSorted()
                .doesNotHaveDuplicates();
        results.forEach(result -> ((ObjectNode) result).remove("position"));
        assertThat(results).isEqualTo(json("""
                [{status:'applied'},
                 {status:'refused', reason:'missing_ts', message:'a link needs a ts'},
                 {status:'held', held:[{pair:['login:b','device:k'], reason:'type_limit'}],
                  ignored:[{identifier:'email:nobody', reason:'invalid_email'}]},
                 {status:'applied', still_connected:true},
                 {status:'duplicate'},
                 {status:'stale'}]"""));
        assertThat(get("/held?identifier=login:b").get("held"))
                .isEqualTo(json("[{pair:['login:b','device:k'], reason:'type_limit'}]"));
        assertThat(get("/held").get("as_of")).isEqualTo(get("").get("position"));
        assertThat(get("/refusals").findValuesAsText("reason")).containsExactly("missing_ts");
    }

    @Test
    void everyNodeResolvesAnySpellingOfAnIdentifier() {
        String awkward = "login:a+b&c=d;e%f \"<\ud83d\ude00>\\";
        admin.post(
                        tenant + "/events",
                        "{ts:1, identifiers:['phone:+14155552671','" + awkward.replace("\\", "\\\\") + "']}")
                .ok();

        for (TestClient node : cluster.adminOfEachNode()) {
            for (String spelling : List.of(awkward, "Phone:(415) 555-2671")) {
                JsonNode profile = node.get(
                                tenant + "/resolve?members=true&identifier=" + URLEncoder.encode(spelling, UTF_8))
                        .ok();
                assertThat(profile.get("identifiers").valueStream().map(JsonNode::textValue))
                        .containsExactlyInAnyOrder(awkward, "phone:+14155552671");
            }
        }
    }

    @Test
    void resolvesManyAtOnePrefixWithNullForTheRest() {
        long position = send("{ts:1, identifiers:['login:a','cookie:c']}")
                .at("/0/position")
                .longValue();

        JsonNode answer = admin.post(
                        tenant + "/resolve",
                        "{at_least:" + position + ", identifiers:['junk','login:a','login:z','login:null','cookie:c']}")
                .ok();

        JsonNode profile = get("/resolve?identifier=login:a");
        assertThat(profile.has("identifiers")).isFalse();
        assertThat(answer)
                .isEqualTo(json("{as_of:%d, profiles:[null,%s,null,null,%2$s]}".formatted(position, profile)));
    }

    @Test
    void anOldIdRedirectsWithoutA3xx() {
        send("{ts:1, identifiers:['cookie:c']}, {ts:2, identifiers:['login:a']}");
        String old = get("/resolve?identifier=cookie:c").get("profile_id").textValue();
        send("{ts:3, identifiers:['login:a','cookie:c']}");

        JsonNode profile = get("/profiles/" + old);

        assertThat(profile.get("redirected_from").textValue()).isEqualTo(old);
        assertThat(profile.get("profile_id"))
                .isEqualTo(get("/resolve?identifier=login:a").get("profile_id"));
    }

    @Test
    void whatIsUnknownSaysAsOfWhen() {
        JsonNode position = send("{ts:1, identifiers:['login:a']}").at("/0/position");
        for (String path :
                List.of("/resolve?identifier=login:z", "/resolve?identifier=login:null", "/links?identifier=login:z")) {
            assertThat(admin.get(tenant + path).fails(404, "unknown_identifier").get("as_of"))
                    .isEqualTo(position);
        }
        assertThat(admin.get(tenant + "/profiles/nope")
                        .fails(404, "unknown_profile")
                        .get("as_of"))
                .isEqualTo(position);
        admin.get("/v1/tenants/never-made/resolve?identifier=login:a").fails(404, "unknown_tenant");
    }

    @Test
    void explainsWithTimesAndListsBlocksAndHotspots() {
        send(
                "{ts:7, identifiers:['login:a','device:k']}, {ts:8, identifiers:['device:k','cookie:c']}, {op:'block', id:'b', identifiers:['cookie:hub']}");
        send(IntStream.range(0, 200)
                .mapToObj(i -> "{ts:9, identifiers:['login:big','cookie:n" + i + "']}")
                .collect(joining(",")));

        JsonNode explained = get("/explain?from=login:a&to=cookie:c");
        JsonNode links = json("[{pair:['login:a','device:k'], ts:7}, {pair:['device:k','cookie:c'], ts:8}]");
        assertThat(explained.get("path")).isEqualTo(json("['login:a','device:k','cookie:c']"));
        assertThat(explained.get("links")).isEqualTo(links);
        assertThat(get("/links?identifier=login:a").get("links")).isEqualTo(links);
        assertThat(get("/explain?from=login:a&to=login:big").get("path").isNull())
                .isTrue();
        assertThat(get("/explain?from=login:nobody&to=login:a").get("path").isNull())
                .isTrue();
        assertThat(get("/blocked"))
                .isEqualTo(json("{as_of:" + get("").get("position") + ", blocked:['cookie:hub'], cursor:null}"));
        assertThat(get("/hotspots").at("/largest_profiles/0/size").intValue()).isEqualTo(201);
    }

    @Test
    void statsCountTypesAsSpelledAndSizesByPowersOfTwo() {
        send("{ts:1, identifiers:['login:a','cookie:c','email:a@b.io']}, {ts:2, identifiers:['login:b','cookie:c']},"
                + "{ts:3, identifiers:['email_sha256:" + "0123456789abcdef".repeat(4) + "','crm:7']}");

        assertThat(get("/stats"))
                .isEqualTo(json("{as_of:" + get("").get("position")
                        + ", identifiers_by_type:{cookie:1, crm:1, email:1, email_sha256:1, login:2},"
                        + " profiles_by_size:{'1':1, '2':2}, held_by_reason:{type_limit:1}}"));
    }

    @Test
    void theLogHoldsPoliciesAndNormalisedEvents() {
        send("{id:'e', ts:'1970-01-01T00:00:01Z', identifiers:['cookie:c','EMAIL:A@b.c']}");

        JsonNode log = get("/log").get("events");

        assertThat(log.findValuesAsText("op")).containsExactly("policy", "link");
        assertThat(log.at("/0/phone_region").textValue()).isEqualTo("US");
        assertThat(log.get(1))
                .isEqualTo(json(
                        "{position:%s, op:'link', id:'e', ts:1000, identifiers:%2$s, linked:[%2$s], held:[], key_id:'admin', received_at:%3$d}"
                                .formatted(
                                        get("").get("position"),
                                        "['email:a@b.c','cookie:c']",
                                        log.at("/1/received_at").longValue())));
        assertThat(get("/log?after=" + log.at("/1/position")).get("events")).isEmpty();
    }

    @Test
    void changesCarryOnFromAnExport() {
        send(IntStream.range(0, 10_000)
                .mapToObj(i -> "{ts:1, identifiers:['login:u" + i + "']}")
                .collect(joining(",")));
        List<JsonNode> lines = admin.get(tenant + "/export")
                .body()
                .lines()
                .map(TestClient::json)
                .toList();
        assertThat(lines.stream().skip(1).map(line -> line.at("/identifiers/0").textValue()))
                .hasSize(10_000)
                .doesNotHaveDuplicates();

        String later = "/changes?after=" + lines.getFirst().get("as_of");
        assertThat(get(later).get("changes")).isEmpty();
        var waiting = CompletableFuture.supplyAsync(() -> get(later + "&wait=30"), Thread::startVirtualThread);
        JsonNode position = send("{ts:2, identifiers:['login:u1','cookie:c']}").at("/0/position");

        JsonNode id = get("/resolve?identifier=login:u1").get("profile_id");
        assertThat(waiting.join().get("changes"))
                .isEqualTo(json("[{position:%s, kind:'grown', from:[%s], to:[%2$s], moved:{'cookie:c':%2$s}}]"
                        .formatted(position, id)));
    }

    @Test
    void aPutChangesOnlyWhatItNames() {
        JsonNode changed = admin.send("PUT", tenant, "{limits:{email:null, crm:2}, max_profile_size:50}")
                .ok();
        assertThat(changed.get("limits")).isEqualTo(json("{crm:2, login:1, phone:5}"));
        assertThat(changed.get("auto_repair").booleanValue()).isFalse();
        assertThat(changed).isEqualTo(get(""));

        send("{ts:1, identifiers:['login:a']}");
        admin.send("PUT", tenant, "{phone_region:'GB'}").fails(409, "conflict");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            PUT  | ''                                | {"max_profile_size":0}       | max_profile_size
            PUT  | ''                                | {"max_profile_sise":5}       | max_profile_sise
            PUT  | ''                                | {"limits":{"email":"5"}}     | limits.email
            PUT  | ''                                | {"partitions":1.5}           | partitions
            PUT  | ''                                | {"auto_repair":              | line 1
            POST | /keys                             | {"scope":"root"}             | scope
            POST | /events                           | [{"ts":1}                    | byte 10
            POST | /events?format=csv                | []                           | format
            POST | /resolve                          | {"identifiers":[1]}          | identifiers
            POST | /resolve                          | [[[[[[[[[[[[[[[[[[[[[[[[[[[[ | object
            POST | /keys                             | [[[[[[[[[[[[[[[[[[[[[[[[[[[[ | nested
            POST | /resolve                          | {"members":1}                | members
            POST | /resolve                          | {"at_least":1.5}             | at_least
            POST | /resolve                          | {"at_lest":1}                | at_lest
            POST | /resolve                          | {"identifiers":[]} x         | malformed
            GET  | /resolve                          | ''                           | identifier
            GET  | /resolve?identifier=x:%ff         | ''                           | Unicode
            GET  | /resolve?identifier=x:a&members=y | ''                           | members
            GET  | /log?after=-1                     | ''                           | after
            GET  | /changes?limit=0                  | ''                           | limit
            GET  | /changes?cursor=7                 | ''                           | cursor
            GET  | /log?cursor=c1-0123456789abcdef   | ''                           | cursor
            GET  | /held?cursor=nonsense             | ''                           | cursor
            """)
    void aBadRequestIsToldWhatIsWrong(String method, String path, String body, String named) {
        JsonNode error =
                admin.send(method, tenant + path, BodyPublishers.ofString(body)).fails(400, "malformed");
        assertThat(error.get("message").textValue()).contains(named);
    }

    @Test
    void savesNothingOfARequestPastItsLimits() {
        admin.post(tenant + "/events", "[" + "{ts:1, identifiers:['x:a']},".repeat(10_000) + "{}]")
                .fails(413, "too_large");
        admin.post(tenant + "/events", "{ts:1, identifiers:['x:a'], pad:'" + "x".repeat(8 << 20) + "'}")
                .fails(413, "too_large");
        admin.post(tenant + "/resolve", "{identifiers:[" + "'x:a',".repeat(1000) + "'x:a']}")
                .fails(413, "too_large");
        assertThat(get("").get("identifiers").intValue()).isZero();
    }

    private JsonNode send(String events) {
        return admin.post(tenant + "/events", "[" + events + "]").ok().get("results");
    }

    private JsonNode get(String path) {
        return admin.get(tenant + path).ok();
    }
}
