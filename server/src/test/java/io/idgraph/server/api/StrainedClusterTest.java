package io.idgraph.server.api;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.delayedExecutor;
import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.idgraph.control.api.KeyEntry;
import io.idgraph.control.api.KeyHash;
import io.idgraph.control.api.KeyScope;
import io.idgraph.control.api.StallReport;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.answer.ProfileAnswer;
import io.idgraph.graph.answer.Resolution;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.EventCursor;
import io.idgraph.graph.event.Origin;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.profile.ProfileView;
import io.idgraph.graph.result.Outcomes;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.ServiceException;
import io.idgraph.server.TestClient;
import io.idgraph.server.TestCluster;
import io.idgraph.server.http.RawClient;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Answers that a healthy cluster never gives, from a stand-in whose methods return what a test has set. */
@Tag("long")
class StrainedClusterTest {
    private static final String EVENTS = "/v1/tenants/t/events";
    private static final String BLOCK = "{op:'block', id:'b', identifiers:['device:k']}";

    @AutoClose
    private final StandInNode node = new StandInNode();

    private final Map<String, Object> returns = node.returns;
    private final TestClient client = node.client("key");

    StrainedClusterTest() throws IOException {}

    @ParameterizedTest
    @CsvSource({"OVERLOADED, 429, overloaded", "UNAVAILABLE, 503, unavailable", "HOME_MOVED, 503, unavailable"})
    void aFailedWriteSaysWhetherItMayHaveBeenSaved(Failure failure, int status, String code) {
        returns.put("write", ServiceException.failed(failure, "why"));
        TestClient.Reply reply = client.post(EVENTS, BLOCK);
        reply.fails(status, code);
        assertThat(reply.headers().firstValue("retry-after")).contains("1");
    }

    @ParameterizedTest
    @CsvSource({"OVERLOADED, overloaded", "UNAVAILABLE, unavailable", ", unavailable"})
    void aMixedCallSaysWhichEventsToSendAgainAndWhy(@Nullable Failure failure, String reason) {
        returns.put(
                "write", failure == null ? new CompletableFuture<Outcomes>() : ServiceException.failed(failure, "why"));

        JsonNode answer = client.post(
                        "/v1/events?timeout=1000",
                        "[{tenant:'t', ts:1, identifiers:['login:a']}, {tenant:'t', identifiers:['login:a']}]")
                .ok();

        assertThat(answer.findValuesAsText("status")).containsExactly("retry", "refused");
        assertThat(answer.findValuesAsText("reason")).containsExactly(reason, "missing_ts");
        assertThat(answer.get("retry").intValue()).isEqualTo(1);
    }

    @ParameterizedTest
    @CsvSource({"/v1/tenants/t/events", "/v1/events"})
    void aClockThatTheClusterHasNotConfirmedDatesNoEvent(String path) {
        node.health.isClockUnconfirmed = true;
        var writes = new AtomicInteger();
        List<Origin> origins = new CopyOnWriteArrayList<>();
        node.answer("write", arguments -> {
            for (EventCursor event = ((EventBatch) arguments[2]).cursor(); event.next(); ) {
                origins.add(event.origin());
            }
            writes.incrementAndGet();
            return ServiceException.failed(Failure.UNAVAILABLE, "why");
        });
        String unlink = "{tenant:'t', op:'unlink', id:'u', identifiers:['login:ada','device:k']%s}";
        String identify = "{tenant:'t', type:'identify', userId:'ada', anonymousId:'c0ffee42'%s}";

        client.post(path, unlink.formatted(""));
        client.post(path + "?format=segment", identify.formatted(""));
        for (long days : List.of(2L, 200L)) {
            Instant ahead = Instant.now().plus(days, ChronoUnit.DAYS);
            client.post(path, unlink.formatted(", ts:" + ahead.toEpochMilli())).fails(503, "unavailable");
            client.post(path + "?format=segment", identify.formatted(", timestamp:'" + ahead + "'"))
                    .fails(503, "unavailable");
        }
        // This node's clock and the sender's may be fast alike.
        client.post(path + "?format=segment", identify.formatted(", timestamp:'" + Instant.now() + "'"))
                .fails(503, "unavailable");
        client.post(
                        path,
                        unlink.replace("unlink", "release")
                                .formatted(", ts:" + Instant.now().toEpochMilli()))
                .fails(503, "unavailable");
        assertThat(writes).hasValue(0);
        client.post(path, unlink.formatted(", ts:" + Instant.now().toEpochMilli()));
        assertThat(writes).hasValue(1);
        assertThat(origins).extracting(Origin::receivedAt).containsExactly(Origin.UNDATED);
    }

    @Test
    void norMayACallerTakeItForTheClustersTime() {
        assertThat(client.get("/v1/key").ok().has("now_unconfirmed")).isFalse();
        node.health.isClockUnconfirmed = true;

        JsonNode told = client.get("/v1/key").ok();

        assertThat(told.has("now")).isTrue();
        assertThat(told.path("now_unconfirmed").asBoolean()).isTrue();
    }

    @Test
    void anOperatorNeedsNoClock() {
        node.health.isClockInDoubt = true;
        returns.put("decommission", CompletableFuture.completedFuture(null));

        assertThat(client.get("/v1/key").ok().has("now")).isFalse();
        client.post("/v1/nodes/n/decommission", "").ok();
        for (String method : List.of("acceptLoss", "vouch")) {
            returns.put(method, CompletableFuture.completedFuture(new StallReport(List.of(), List.of())));
        }
        returns.put("revokeKey", CompletableFuture.completedFuture(List.of()));
        returns.put("areKeysArchived", CompletableFuture.completedFuture(Optional.empty()));
        client.post("/v1/cluster/accept-loss", "{gone:[]}").ok();
        client.post("/v1/cluster/vouch", "{nodes:['n']}").ok();
        client.send("DELETE", "/v1/tenants/t/keys/k", "{}").ok();
        client.post("/v1/nodes/n/decommission?sent_at=1", "").fails(503, "unavailable");
    }

    @ParameterizedTest
    @CsvSource({"/v1/tenants/t/events", "/v1/events"})
    void norDoesAnErasureWhoseTimeHasPassed(String path) {
        node.health.isClockInDoubt = true;
        var writes = new AtomicInteger();
        node.answer("write", _ -> {
            writes.incrementAndGet();
            return ServiceException.failed(Failure.UNAVAILABLE, "why");
        });

        client.post(path, "{tenant:'t', ts:1, identifiers:['login:ada']}").fails(503, "unavailable");
        assertThat(writes).hasValue(0);
        client.post(path, "{tenant:'t', op:'erase', id:'e', ts:1, identifiers:['login:ada']}");
        assertThat(writes).hasValue(1);
    }

    @Test
    void norDoesTheRefusalOfAnSdksBody() {
        node.health.isClockInDoubt = true;
        node.knowKeysOfEachScope();

        assertThat(node.client("write")
                        .send("POST", "/v1/batch", BodyPublishers.ofString("no JSON"))
                        .status())
                .isEqualTo(400);
    }

    @Test
    @ExpectedToFail(value = "it asks the leader for the policy", withExceptions = AssertionError.class)
    void aPickWithAtLeastNeedsNoLeader() {
        returns.put("resolve", CompletableFuture.completedFuture(new Resolution(1, Collections.nCopies(2, null))));
        returns.put("describe", ServiceException.failed(Failure.UNAVAILABLE, "no leader"));

        client.post("/v1/tenants/t/resolve", "{at_least:1, identifiers:['card:7','kiosk:k'], pick:'strongest'}")
                .ok();
    }

    @Test
    void aLookupThatIsLateEndsWithItsTimeout() {
        returns.put("resolve", new CompletableFuture<Resolution>());
        returns.put("read", new CompletableFuture<ProfileAnswer>());

        client.get("/v1/tenants/t/resolve?identifier=login:a&timeout=20").fails(503, "unavailable");
        client.get("/v1/tenants/t/profiles/p?timeout=20").fails(503, "unavailable");
        JsonNode answer = client.post("/v1/resolve?timeout=20", "{lookups: [{tenant:'t', identifier:'login:a'}]}")
                .ok();
        assertThat(answer.at("/profiles/0/error").asText()).isEqualTo("unavailable");
        assertThat(answer.get("as_of")).isEmpty();
    }

    @Test
    void behindAFullWindowBodiesAreNotParsedButCuresGetThrough() throws InterruptedException {
        var stuck = new CompletableFuture<Outcomes>();
        var writesBegun = new Semaphore(0);
        node.answer("write", _ -> {
            writesBegun.release();
            return stuck;
        });
        String nearlyLargest = "{ts:1, identifiers:['device:k'], unknown:'" + "x".repeat(6 << 20) + "'}";
        List<Thread> senders = new ArrayList<>();
        for (int i = 0; i < 3; i++) {
            senders.add(Thread.ofVirtual().start(() -> client.post(EVENTS, nearlyLargest)));
            writesBegun.acquire();
        }
        returns.put("write", ServiceException.failed(Failure.UNAVAILABLE, "reached the cluster"));

        for (int repeats : new int[] {1, 10_000}) {
            client.send("POST", EVENTS, BodyPublishers.ofString("not JSON ".repeat(repeats)))
                    .fails(429, "overloaded");
        }
        assertThat(client.post(EVENTS, Collections.nCopies(500, BLOCK).toString())
                        .body())
                .contains("reached the cluster");
        String opLast = "{identifiers:['device:k'], note:'" + "x".repeat(2_000) + "', id:'b', op:'block'}";
        assertThat(client.post(EVENTS, opLast).body()).contains("reached the cluster");

        stuck.completeExceptionally(new ServiceException(Failure.UNAVAILABLE, "over"));
        for (Thread sender : senders) {
            sender.join();
        }
        client.send("POST", EVENTS, BodyPublishers.ofString("not JSON")).fails(400, "malformed");
    }

    @Test
    void historyThatIsNoLongerKeptIsGone() {
        returns.put("log", ServiceException.failed(Failure.GONE, "too old"));
        client.get("/v1/tenants/t/log").fails(410, "gone");
    }

    @Test
    void aCallIsAnsweredHoweverLongItsStepsTake() {
        returns.put("tenant", new CompletableFuture<TenantEntry>());
        client.get("/v1/tenants/t/changes").fails(503, "unavailable");
    }

    @Test
    void aCallsOwnTimeoutEndsTheWaitForItsKey() {
        returns.put("key", new CompletableFuture<KeyEntry>());
        node.client("idg_" + "0".repeat(48))
                .get("/v1/tenants/t/resolve?identifier=a:b&timeout=50")
                .fails(503, "unavailable");
    }

    @Test
    void findingTheKeyCountsTowardsTheTimeLimit() {
        String key = "idg_" + "0".repeat(48);
        var entry = new KeyEntry(KeyHash.of(key), "t", KeyScope.ADMIN, 0, "");
        returns.put("key", CompletableFuture.supplyAsync(() -> entry, delayedExecutor(4, SECONDS, node.loop)));
        var refused = new CompletableFuture<Outcomes>();
        delayedExecutor(10, SECONDS, node.loop)
                .execute(() -> refused.completeExceptionally(new ServiceException(Failure.OVERLOADED, "too late")));
        returns.put("write", refused);
        node.client(key).post(EVENTS, BLOCK).fails(503, "unavailable");
    }

    @Test
    void noEventIsRefusedByAGuessAtItsTenantsPolicy() {
        returns.remove("fixedSpelling");
        returns.put("spelling", ServiceException.failed(Failure.UNAVAILABLE, "no leader"));
        String hash = "b5fc85e55755f9e0d030a10ab4429b6b2944855f9a0d60077fe832becbc41d72";

        JsonNode answer = client.post(
                        "/v1/events",
                        "[{tenant:'t', op:'unlink', id:'u', identifiers:['email:ada@example.com', 'email_sha256:" + hash
                                + "']}, {tenant:'t', op:'unlink', id:'v', identifiers:['login:a']}]")
                .ok();

        assertThat(answer.findValuesAsText("status")).containsExactly("retry", "refused");
    }

    @Test
    void norByAnUnconfirmedClockThoughAnInvalidOneStillIs() {
        node.health.isClockUnconfirmed = true;
        returns.remove("fixedSpelling");
        returns.put("spelling", ServiceException.failed(Failure.UNAVAILABLE, "no leader"));
        String link = "{tenant:'t', ts:%d, identifiers:[%s]}";
        long ahead = Instant.now().plus(2, ChronoUnit.DAYS).toEpochMilli();
        String events = String.join(
                ",", link.formatted(1, "'login:a'"), link.formatted(1, ""), link.formatted(ahead, "'login:a'"));

        JsonNode answer = client.post("/v1/events", "[" + events + "]").ok();

        assertThat(answer.findValuesAsText("reason")).containsExactly("unavailable", "no_identifiers", "unavailable");
        assertThat(answer.get("retry").intValue()).isEqualTo(2);
    }

    @Test
    void aLegalBatchThatGrowsWhenParsedGetsPastAnIdleNode() {
        returns.put("write", ServiceException.failed(Failure.UNAVAILABLE, "reached the cluster"));
        String invalid = IntStream.range(0, 8)
                .mapToObj(i -> ",'email:" + i + "x".repeat(70) + "'")
                .collect(joining());
        String event = "{ts:1767225600, identifiers:['login:a'" + invalid + "]}";

        client.post(EVENTS, Collections.nCopies(10_000, event).toString()).fails(503, "unavailable");
    }

    @Test
    void anExportThatFailsWithinAProfileEndsWithALineOfItsOwn() throws IOException {
        var pages = new ArrayDeque<CompletableFuture<List<ProfileView>>>();
        pages.add(completedFuture(List.of(new ProfileView("p", 1, 2, List.of(Identifier.of("login:a"))))));
        pages.add(ServiceException.failed(Failure.UNAVAILABLE, "the source has gone"));
        returns.put("export", completedFuture(StandInNode.exportOf(pages::remove)));

        try (RawClient reader = node.connect()
                .send("GET /v1/tenants/t/export?end=true HTTP/1.0\r\nAuthorization: Bearer key\r\n\r\n")) {
            assertThat(reader.readToEnd().lines()).last().asString().startsWith("{\"error\":\"unavailable\"");
        }
    }

    @Test
    void aNodeWhoseLoopStandsStillIsNotReadyAndKeepsToItsTimeLimits() throws IOException {
        String lookup = StandInNode.request("GET", "/v1/tenants/t/resolve?identifier=login:a&timeout=50", "key", "");
        returns.put("resolve", new CompletableFuture<Resolution>());
        var thawed = new CompletableFuture<Void>();
        try (RawClient connection = node.connect()) {
            assertThat(connection.send(lookup).read().status()).isEqualTo(503);
            node.loop.execute(thawed::join);

            TestCluster.await(() -> client.get("/readyz").status() == 503);
            assertThat(connection.send(lookup).read().status()).isEqualTo(503);
        } finally {
            thawed.complete(null);
        }
        TestCluster.await(() -> client.get("/readyz").status() == 200);
    }

    @Test
    void aRecoveringNodeIsReadyForClientsButNotForARollout() {
        assertThat(client.get("/readyz?caught_up=true").status()).isEqualTo(200);

        node.health.isRecovering = true;

        assertThat(client.get("/readyz").status()).isEqualTo(200);
        assertThat(client.get("/readyz?caught_up=true").status()).isEqualTo(503);
    }
}
