package io.idgraph.server.api;

import static io.idgraph.server.TestClient.json;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.idgraph.server.TestClient;
import io.idgraph.server.TestCluster;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.time.Duration;
import java.util.Base64;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Requests as the SDKs shape them. */
@ExtendWith(TestCluster.Shared.class)
class SegmentCallsTest {
    private static final String EVENT = "{type:'track', userId:'a', anonymousId:'c', timestamp:'2026-01-01T00:00:00Z'}";

    private final TestCluster cluster;
    private final TestClient keyless;
    private final String tenant;
    private final String key;

    SegmentCallsTest(TestCluster cluster) {
        this.cluster = cluster;
        this.keyless = cluster.client(null);
        this.tenant = cluster.newTenant("{}");
        this.key = cluster.newKey(tenant, "write");
    }

    @ParameterizedTest
    @ValueSource(strings = {"/v1/batch", "/v1/b", "/v1/import/", "/v1/batch?timeout=10000"})
    void takesTheKeyFromTheEndOfTheBody(String path) {
        assertThat(keyless.post(path, "{batch:[" + EVENT + "], writeKey:'" + key + "'}")
                        .ok())
                .isEqualTo(json("{success:true, saved:1, held:0, refused:0}"));
        assertThat(sizeOfProfile()).isEqualTo(2);
    }

    /** Only a caller who has shown a key gets over 1 MiB of room, and that room is the tenant's own. */
    @ParameterizedTest
    @ValueSource(strings = {"batch", "b"})
    void aKeyInThePathCountsBeforeTheBodyComes(String path) {
        String large = "{batch:[" + EVENT + "], padding:'" + "x".repeat(2 << 20) + "', writeKey:'" + key + "'}";
        keyless.post("/v1/" + path, large).fails(413, "too_large");
        keyless.post("/v1/keyed/wrong/" + path, large).fails(401, "unauthorized");
        keyless.post("/v1/keyed/" + cluster.newKey(tenant, "read") + "/" + path, large)
                .fails(403, "forbidden");

        keyless.post("/v1/keyed/" + key + "/" + path, large).ok();

        assertThat(sizeOfProfile()).isEqualTo(2);
        assertThat(cluster.admin().get("/metrics").body())
                .contains("/v1/keyed/{key}/")
                .doesNotContain(key);
    }

    @Test
    void takesChunkedGzipWithBasicCredentialsWhateverItsContentType() throws IOException {
        byte[] body = TestClient.gzip(json("{batch:[" + EVENT + "]}").toString().getBytes(UTF_8));
        String basic = "Basic " + Base64.getEncoder().encodeToString((key + ":").getBytes(UTF_8));

        keyless.send(
                        "POST",
                        "/v1/batch",
                        BodyPublishers.ofInputStream(() -> new ByteArrayInputStream(body)),
                        "Authorization",
                        basic,
                        "Content-Encoding",
                        "gzip",
                        "Content-Type",
                        "application/x-www-form-urlencoded")
                .ok();

        assertThat(sizeOfProfile()).isEqualTo(2);
    }

    @Test
    void aSmallBodyCannotSwellByInheritingItsContext() {
        String padding = ",0".repeat(3_500);
        String batch =
                "{context:{device:{id:'d'}, externalIds:[0" + padding + "]}, batch:[{}%s], writeKey:'" + key + "'}";

        keyless.post("/v1/batch", batch.formatted(",{}".repeat(5_000))).fails(413, "too_large");
        keyless.post("/v1/batch", batch.formatted(",{}".repeat(500))).ok();
    }

    @Test
    void aSingleCallsTypeComesFromItsPath() {
        String event = "{userId:'a', traits:{email:'info@acme.com'}, writeKey:'" + key + "'}";
        keyless.post("/v1/group", event).ok();
        assertThat(sizeOfProfile()).isEqualTo(1);
        keyless.post("/v1/identify", event).ok();
        assertThat(sizeOfProfile()).isEqualTo(2);
    }

    @Test
    void aRedeliveryDoesNotUndoARetraction() {
        String batch = "{batch:[" + EVENT + ", {userId:'a', anonymousId:'untimed'}], sentAt:'%s'}";
        cluster.client(key)
                .post("/v1/batch", batch.formatted("2026-01-01T00:00:01Z"))
                .ok();
        cluster.admin()
                .post(
                        tenant + "/events",
                        "{op:'unlink', id:'u', ts:0, identifiers:['login:a','cookie:c','cookie:untimed']}")
                .ok();

        cluster.client(key)
                .post("/v1/batch", batch.formatted("2026-01-02T00:00:00Z"))
                .ok();

        assertThat(sizeOfProfile()).isEqualTo(1);
    }

    @Test
    void whatTheSdkIsNotToldTheOperatorSeesThroughAnyNode() {
        String batch =
                "{batch:[{messageId:'m1'}, " + EVENT + ", {messageId:'m3', userId:'b', traits:{email:'none@none'}}]}";
        assertThat(cluster.client(key).post("/v1/batch", batch).ok())
                .isEqualTo(json("{success:true, saved:2, held:0, refused:1}"));

        for (TestClient node : cluster.adminOfEachNode()) {
            TestCluster.await(
                    () -> node.get(tenant + "/refusals").ok().get("refusals").size() == 2);
            JsonNode refusals = node.get(tenant + "/refusals").ok();
            assertThat(refusals.findValuesAsText("id")).containsExactlyInAnyOrder("m1", "m3");
            assertThat(refusals.findValuesAsText("reason")).containsExactlyInAnyOrder("no_identifiers", "placeholder");
            assertThat(refusals.findValuesAsText("identifier")).containsExactly("email:none@none");
        }
    }

    @Test
    void aKeyInTheBodyIsCheckedLikeAnyOther() {
        String batch = "{batch:[" + EVENT + "], writeKey:'%s'}";
        keyless.post("/v1/batch", batch.formatted("idg_" + "0".repeat(48))).fails(401, "unauthorized");
        keyless.post("/v1/batch", batch.formatted(cluster.newKey(tenant, "read")))
                .fails(403, "forbidden");
        keyless.post("/v1/batch", batch.formatted(cluster.admin().key())).fails(403, "forbidden");
        keyless.post("/v1/batch", "{pad:'" + "x".repeat(1 << 20) + "', writeKey:'" + key + "'}")
                .fails(413, "too_large");
    }

    @Test
    void theNativeCallGivesResultsForSegmentEvents() {
        JsonNode answer = cluster.admin()
                .post(tenant + "/events?format=segment", "[" + EVENT + ", {}]")
                .ok();
        assertThat(answer.findValuesAsText("status")).containsExactly("applied", "refused");
    }

    @Test
    void anInvitationDoesNotJoinTheFriendButAnIdentifyAddsAnEmail() {
        sendInOrder(
                "type:'identify', userId:'a', traits:{email:'host@example.com'}",
                "type:'identify', anonymousId:'g', traits:{email:'friend@example.org'}",
                "type:'track', userId:'a', properties:{email:'friend@example.org'}",
                "type:'identify', userId:'friend', anonymousId:'g', traits:{email:'friend@example.org'}");
        assertThat(sizeOfProfile()).isEqualTo(2);

        sendInOrder(
                "type:'identify', userId:'a', traits:{email:'x@example.com'}, context:{traits:{email:'y@example.com'}}");
        assertThat(sizeOfProfile()).isEqualTo(3);

        sendInOrder(
                "type:'identify', userId:'a', traits:{email:'New@example.com'}, context:{traits:{email:'new@example.com'}}");
        assertThat(sizeOfProfile()).isEqualTo(4);
    }

    @Test
    void aVendorsBrowserIdDoesNotJoinTwoEmails() {
        String browser = ", context:{externalIds:[{type:'ga_client_id', id:'17.42', collection:'users'}]}";
        sendInOrder(
                "type:'identify', userId:'a', traits:{email:'a@example.com'}" + browser,
                "type:'identify', traits:{email:'b@example.com'}" + browser);
        assertThat(sizeOfProfile()).isEqualTo(3);
    }

    private void sendInOrder(String... events) {
        for (String fields : events) {
            cluster.client(key)
                    .post("/v1/batch", "{batch:[{timestamp:'2026-01-01T00:00:00Z', " + fields + "}]}")
                    .ok();
        }
    }

    @Test
    void countsHeldLinks() {
        String batch = "{batch:[" + EVENT + ", " + EVENT.replace("'a'", "'b'") + "]}";
        assertThat(cluster.client(key).post("/v1/batch", batch).ok())
                .isEqualTo(json("{success:true, saved:1, held:1, refused:0}"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"", ", timestamp: 1785000000"})
    void anEventThatCanNeverOutrankAnUnlinkIsStaleAndSaysWhy(String time) {
        String event = "{messageId:'m', userId:'a', anonymousId:'c'" + time + "}";
        assertThat(cluster.client(key)
                        .post("/v1/identify", event)
                        .ok()
                        .get("saved")
                        .intValue())
                .isOne();
        cluster.admin()
                .post(tenant + "/events", "{op:'unlink', id:'u', identifiers:['login:a','cookie:c']}")
                .ok();

        assertThat(cluster.client(key).post("/v1/identify", event).ok())
                .isEqualTo(json("{success:true, saved:1, held:0, refused:0}"));
        awaitRefusals("stale_without_ts");
        JsonNode results = cluster.admin()
                .post(tenant + "/events?format=segment", "[" + event + ", {userId:'b'}]")
                .ok();
        assertThat(results.findValuesAsText("status")).containsExactly("stale", "applied");
        assertThat(results.at("/results/0/reason").asText()).isEqualTo("stale_without_ts");
        assertThat(results.at("/results/0/position").isNumber()).isTrue();
        assertThat(sizeOfProfile()).isOne();
    }

    @Test
    void aRequestThatIsRefusedWholeIsListed() {
        byte[] broken = ("{\"batch\":[{\"userId\":}],\"writeKey\":\"" + key + "\"}").getBytes(UTF_8);
        keyless.send("POST", "/v1/batch", BodyPublishers.ofByteArray(broken)).fails(400, "malformed");
        cluster.client(key)
                .send("POST", "/v1/batch", BodyPublishers.ofString("{}"), "Content-Encoding", "gzip")
                .fails(400, "malformed");
        cluster.client(key)
                .post("/v1/batch", "{batch:[{}" + ",{}".repeat(10_000) + "]}")
                .fails(413, "too_large");

        awaitRefusals("malformed_request", "malformed_request", "request_too_large");
    }

    @Test
    void anErrorHasTheFieldsThatThePythonSdksRead() {
        JsonNode error =
                keyless.post("/v1/batch", "{batch:[], writeKey:'wrong'}").json();
        assertThat(error.path("code").asText()).isEqualTo("unauthorized");
        assertThat(error.path("message").asText()).isNotEmpty();
    }

    @Test
    void aRetractedPairIsListedEvenIfAnotherIsHeld() {
        cluster.admin().post(tenant + "/events", """
                        [{ts:1, identifiers:['login:b','cookie:c']},
                         {op:'unlink', id:'u', identifiers:['login:a','email:a@example.com']}]""").ok();

        assertThat(cluster.client(key)
                        .post("/v1/identify", "{userId:'a', anonymousId:'c', traits:{email:'a@example.com'}}")
                        .ok())
                .isEqualTo(json("{success:true, saved:0, held:1, refused:0}"));
        awaitRefusals("stale_without_ts");
    }

    @Test
    void noRedeliveryFromAFastClockUndoesAnUnlink() {
        long now = System.currentTimeMillis();
        long deviceTime = now + Duration.ofHours(1).toMillis();
        cluster.admin()
                .post(tenant + "/events", "{op:'unlink', id:'u', identifiers:['login:a','cookie:c']}")
                .ok();

        for (int hoursAgo : new int[] {24, 22, 0}) {
            String event = "{userId:'a', anonymousId:'c', originalTimestamp:%d, sentAt:%1$d, receivedAt:%d}"
                    .formatted(deviceTime, now - Duration.ofHours(hoursAgo).toMillis());
            JsonNode answer = cluster.admin()
                    .post(tenant + "/events?format=segment", event)
                    .ok();
            assertThat(answer.findValuesAsText("status")).containsExactly("stale");
        }
    }

    @Test
    void anUnsureLinkThatIsCopiedFromALogStaysUnsure() {
        JsonNode answer = cluster.admin().post(tenant + "/events", """
                        [{op:'unlink', id:'u', ts:1, identifiers:['login:a','cookie:c']},
                         {ts:2, unsure:true, identifiers:['login:a','cookie:c']},
                         {ts:3, identifiers:['login:a','cookie:c']}]""").ok();

        assertThat(answer.findValuesAsText("status")).containsExactly("applied", "stale", "applied");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "batch:[{properties:{phone:'ask at the desk'}}]",
                "batch:[{properties:{phone:{home:1}}}]",
                "batch:[{type:'track', groupId:'g', traits:{email:'sales'}}]",
                "batch:[{}], context:{externalIds:[{type:'crm', id:true}]}"
            })
    void whatIsNotReadMakesNoErrorOfAnEventThatNamesNobody(String fields) {
        assertThat(cluster.client(key).post("/v1/batch", "{" + fields + "}").ok())
                .isEqualTo(json("{success:true, saved:0, held:0, refused:1}"));
        awaitRefusals("no_identifiers", "not_read");
    }

    @Test
    void externalIdsThatAreNotReadCostNoEvent() {
        String orders = IntStream.range(0, 17)
                .mapToObj(order -> "{collection:'orders', type:'order', id:'o" + order + "'}")
                .collect(Collectors.joining(","));

        cluster.client(key)
                .post("/v1/track", "{userId:'ann', anonymousId:'a1', context:{externalIds:[" + orders + "]}}")
                .ok();
    }

    @Test
    void anSdkHearsOfABatchThatErrorsHaveCostEveryEvent() {
        JsonNode error = cluster.client(key)
                .post("/v1/batch", "{batch:[{userId:'null'}, {userId:'a', tenant:'other'}]}")
                .fails(400, "malformed");

        assertThat(error.get("message").asText()).contains("other_tenant");
        assertThat(error.get("refused").intValue()).isEqualTo(2);
        awaitRefusals("no_identifiers", "placeholder", "other_tenant");
        cluster.client(key).post("/v1/batch", "{batch:[{userId:'null'}]}").ok();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 29})
    void anEventFromAClockThatIsDaysFastUndoesNoUnlinkWhenItComesAgainAndDelaysNoRelease(int days) {
        long now = System.currentTimeMillis();
        String event = "{userId:'a', anonymousId:'c', originalTimestamp:%d, sentAt:%1$d, receivedAt:%d}";
        long deviceTime = now + Duration.ofHours(1).toMillis();
        String path = tenant + "/events?format=segment";
        sendInOrder("userId:'a', anonymousId:'c'");
        cluster.admin()
                .post(
                        path,
                        event.formatted(deviceTime, now - Duration.ofDays(days).toMillis()));
        cluster.admin().post(tenant + "/events", "{op:'unlink', id:'u', identifiers:['login:a','cookie:c']}");

        cluster.admin().post(path, event.formatted(deviceTime, now));

        assertThat(sizeOfProfile()).as("size after the redelivery").isOne();
        cluster.admin().post(tenant + "/events", "{op:'release', id:'r', identifiers:['login:a','cookie:c']}");
        assertThat(sizeOfProfile()).as("size after a release").isEqualTo(2);
    }

    @Test
    void aRetryMayCarryTheMarkThatSuchAClockLeft() {
        long mark = System.currentTimeMillis() + Duration.ofDays(3).toMillis();
        String path = tenant + "/events";
        cluster.admin().post(path + "?format=segment", "{userId:'a', anonymousId:'c', timestamp:%d}".formatted(mark));
        cluster.admin().post(path, "{op:'block', id:'b', identifiers:['login:a']}");
        cluster.admin().post(path, "{op:'unblock', id:'b', identifiers:['login:a']}");

        cluster.admin().post(path, "{op:'retry', id:'r', ts:%d, identifiers:['login:a','cookie:c']}".formatted(mark));

        assertThat(sizeOfProfile()).isEqualTo(2);
    }

    @Test
    void anSdksEventFromAClockThatIsDaysFastIsSaved() {
        long deviceTime = System.currentTimeMillis() + Duration.ofDays(3).toMillis();

        cluster.client(key)
                .post("/v1/batch", "{batch:[{userId:'a', anonymousId:'c', timestamp:%d}]}".formatted(deviceTime))
                .ok();

        assertThat(sizeOfProfile()).isEqualTo(2);
    }

    @Test
    void anEventFromAClockThatIsOverAMonthFastUndoesNoUnlinkWhenItComesThatMuchLater() {
        long now = System.currentTimeMillis();
        String event = "{userId:'a', anonymousId:'c', originalTimestamp:%d, sentAt:%1$d, receivedAt:%d}";
        long deviceTime = now + Duration.ofHours(1).toMillis();
        String path = tenant + "/events?format=segment";
        cluster.admin()
                .post(
                        path,
                        event.formatted(deviceTime, now - Duration.ofDays(31).toMillis()));
        cluster.admin().post(tenant + "/events", "{op:'unlink', id:'u', identifiers:['login:a','cookie:c']}");

        cluster.admin().post(path, event.formatted(deviceTime, now));

        assertThat(sizeOfProfile()).as("size after the redelivery").isOne();
    }

    @Test
    void theLogShowsSuchATimeAndACopyOfTheLogKnowsItToo() {
        long deviceTime = System.currentTimeMillis() + Duration.ofDays(4000).toMillis();
        cluster.client(key)
                .post("/v1/batch", "{batch:[{userId:'a', anonymousId:'c', timestamp:%d}]}".formatted(deviceTime))
                .ok();
        JsonNode log = cluster.admin().get(tenant + "/log").ok();
        assertThat(log.findValue("ignored_ts").longValue()).isEqualTo(deviceTime);

        JsonNode answer = cluster.admin().post(tenant + "/events", """
                        [{ts:0, ignored_ts:2, identifiers:['login:b','cookie:d']},
                         {op:'unlink', id:'u', ts:1, identifiers:['login:b','cookie:d']},
                         {ts:2, identifiers:['login:b','cookie:d']},
                         {ts:3, identifiers:['login:b','cookie:d']}]""").ok();

        assertThat(answer.findValuesAsText("status")).containsExactly("applied", "applied", "stale", "applied");
    }

    @Test
    void anSdkHearsOfABatchThatAnErrorHasCostOneEvent() {
        String batch = "{batch:[{userId:'b', tenant:'other'}, " + EVENT + "]}";

        JsonNode error = cluster.client(key).post("/v1/batch", batch).fails(400, "partly_refused");

        assertThat(error.get("message").asText()).contains("other_tenant");
        assertThat(error.get("saved").intValue()).isOne();
        assertThat(sizeOfProfile()).isEqualTo(2);
        awaitRefusals("other_tenant");
    }

    @ParameterizedTest
    @ValueSource(strings = {"{batch:[{%s}], sentAt:%d}", "{batch:[{%s, sentAt:%d}]}"})
    void aLateRetryWhoseTimeOfSendingShowsAFastClockDoesNotUndoAnUnlink(String batch) {
        long deviceTime = System.currentTimeMillis() + Duration.ofHours(1).toMillis();
        String event = "userId:'a', anonymousId:'c', timestamp:" + deviceTime;
        cluster.admin()
                .post(tenant + "/events", "{op:'unlink', id:'u', identifiers:['login:a','cookie:c']}")
                .ok();

        cluster.client(key)
                .post(
                        "/v1/batch",
                        batch.formatted(event, deviceTime + Duration.ofHours(24).toMillis()))
                .ok();

        assertThat(sizeOfProfile()).isOne();
    }

    private void awaitRefusals(String... reasons) {
        TestCluster.await(() ->
                cluster.admin().get(tenant + "/refusals").ok().get("refusals").size() == reasons.length);
        assertThat(cluster.admin().get(tenant + "/refusals").ok().findValuesAsText("reason"))
                .containsExactlyInAnyOrder(reasons);
    }

    private int sizeOfProfile() {
        return cluster.admin()
                .get(tenant + "/resolve?identifier=login:a")
                .ok()
                .get("size")
                .intValue();
    }
}
