package io.idgraph.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.idgraph.client.FakeNode.Call;
import io.idgraph.client.FakeNode.Reply;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

@Timeout(60)
class IdgraphClientTest {
    private static final String EVENTS = "/v1/tenants/shop/events";
    private static final List<Event> ONE_LINK = List.of(Event.link(7, "cookie:c"));

    @AutoClose
    private final FakeNode seed = new FakeNode();

    @AutoClose
    private final FakeNode leader = new FakeNode();

    @Test
    void goesStraightToTheLeaderAndBackToAnyNodeWhenItFails() {
        seed.behaviour = this::knowsTheLeader;
        IdgraphClient client = seed.client().routeToLeaders(true).build();
        client.routes();
        Tenant tenant = client.tenant("shop");

        tenant.send(ONE_LINK);
        assertThat(leader.targets()).containsExactly(EVENTS);
        assertThat(seed.targets()).doesNotContain(EVENTS);

        leader.close();
        assertThat(tenant.send(ONE_LINK).get(0).isSaved()).isTrue();
        assertThat(seed.targets()).endsWith(EVENTS);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 403, 404})
    void callsDoNotWaitForRoutesWhichAreAskedForOnce(int routesStatus) throws InterruptedException {
        CountDownLatch asked = new CountDownLatch(1);
        seed.behaviour = call -> {
            if (call.target().endsWith("/events")) {
                return Reply.applied(call);
            }
            asked.countDown();
            return routesStatus == 0 ? Reply.never() : Reply.error(routesStatus, "no");
        };
        IdgraphClient client = seed.client()
                .routeToLeaders(true)
                .timeout(Duration.ofMinutes(5))
                .build();

        client.tenant("shop").send(ONE_LINK);
        asked.await();
        client.tenant("other").send(ONE_LINK);

        assertThat(seed.targets()).containsExactlyInAnyOrder("/v1/routes", EVENTS, "/v1/tenants/other/events");
    }

    @Test
    void leavesALeaderThatIsSilent() {
        seed.behaviour = this::knowsTheLeader;
        leader.behaviour = call -> Reply.never();
        IdgraphClient client = seed.client()
                .routeToLeaders(true)
                .timeout(Duration.ofSeconds(1))
                .build();
        client.routes();
        Tenant tenant = client.tenant("shop");

        assertThat(tenant.send(ONE_LINK).get(0).position()).isEqualTo(7);
    }

    @Test
    @ExpectedToFail(value = "every 429 is put down to the tenant", withExceptions = AssertionError.class)
    void leavesANodeThatSaysItIsShortOfCpu() {
        String refusal = "{\"error\":\"overloaded\",\"message\":\"this node is short of CPU, so try another\"}";
        seed.behaviour = this::knowsTheLeader;
        leader.behaviour = call -> leader.calls.size() == 1 ? new Reply(429, refusal, "0", false) : Reply.applied(call);
        IdgraphClient client = seed.client()
                .routeToLeaders(true)
                .timeout(Duration.ofMinutes(5))
                .build();
        client.routes();

        client.tenant("shop").send(ONE_LINK);

        assertThat(leader.targets()).containsExactly(EVENTS);
    }

    @Test
    void waitsAsLongAsRetryAfterSays() {
        seed.behaviour = call -> seed.calls.size() == 1 ? new Reply(429, "{}", "1", false) : Reply.applied(call);
        Tenant tenant = seed.client().build().tenant("shop");
        long began = System.nanoTime();

        tenant.send(ONE_LINK);

        assertThat(Duration.ofNanos(System.nanoTime() - began)).isGreaterThanOrEqualTo(Duration.ofSeconds(1));
    }

    @Test
    void givesUpWithTheLastFailure() {
        seed.behaviour = call -> new Reply(503, "<html>proxy</html>", "0", false);
        Tenant tenant = seed.client().retryFor(Duration.ofSeconds(2)).build().tenant("shop");

        assertThatThrownBy(() -> tenant.send(ONE_LINK)).isInstanceOfSatisfying(IdgraphException.class, e -> {
            assertThat(e.status()).isEqualTo(503);
            assertThat(e.isTemporary()).isTrue();
        });
    }

    @Test
    void retryForAlsoEndsAnAttemptUnderWay() {
        seed.behaviour = call -> Reply.never();
        Tenant tenant = seed.client()
                .timeout(Duration.ofMinutes(5))
                .retryFor(Duration.ofMillis(200))
                .build()
                .tenant("shop");

        assertThatThrownBy(tenant::info)
                .isInstanceOfSatisfying(
                        IdgraphException.class, e -> assertThat(e.isTemporary()).isTrue());
    }

    @Test
    void aShortTimeoutLeavesFewRequestsBehindAndClosesNoConnection() {
        Tenant tenant = seed.client()
                .timeout(Duration.ofMillis(10))
                .retryFor(Duration.ZERO)
                .build()
                .tenant("shop");
        seed.behaviour = call -> Reply.never();

        for (int i = 0; i < 100; i++) {
            assertThatThrownBy(tenant::info).isInstanceOf(IdgraphException.class);
        }

        assertThat(seed.calls).hasSizeLessThan(10);
    }

    @Test
    void aStatusOfANewerClusterIsTolerated() {
        seed.behaviour = call -> Reply.ok("{'results':[{'status':'composted','position':4}]}");

        Result result = seed.client().build().tenant("shop").send(ONE_LINK).get(0);

        assertThat(result.status()).isEqualTo(Result.Status.UNKNOWN);
        assertThat(result.isSaved()).isTrue();
    }

    @Test
    void sessionReadsCarryTheHighestPositionWrittenOrRead() {
        Tenant tenant = seed.client().consistency(Consistency.SESSION).build().tenant("shop");
        tenant.send(ONE_LINK);
        seed.behaviour = call -> Reply.ok("{'as_of':9,'profile_id':'p','profiles':[null]}");

        assertThat(tenant.resolveAll(List.of("cookie:unknown"), false)).containsExactly(Optional.empty());
        tenant.profile("a/b c", false);

        assertThat(seed.calls.get(1).body()).contains("\"at_least\":7");
        assertThat(seed.targets()).endsWith("/v1/tenants/shop/profiles/a%2Fb%20c?members=false&at_least=9");
    }

    @Test
    void sessionReadsAreNoOlderThanAnyOtherAnswer() {
        Tenant tenant = seed.client().consistency(Consistency.SESSION).build().tenant("shop");

        seed.behaviour = call -> Reply.ok("{'as_of':3}\n");
        tenant.export().close();
        assertThat(tenant.position()).isEqualTo(3);

        seed.behaviour = call -> Reply.ok("{'changes':[{'position':4},{'position':5}]}");
        tenant.changes(3, Duration.ZERO);
        assertThat(tenant.position()).isEqualTo(5);

        seed.behaviour = call -> Reply.ok("{'position':6}");
        tenant.info();
        assertThat(tenant.position()).isEqualTo(6);

        seed.behaviour = Reply::applied;
        tenant.call(Request.of("POST", "events").withJson(ONE_LINK.get(0)));
        assertThat(tenant.position()).isEqualTo(7);
    }

    @Test
    void aChangeWithNoAnswerSaysWhenItWasSentAndIsNotRepeatedUntilItHasExpired() {
        seed.isAskedTheTime = true;
        seed.behaviour = call -> switch (seed.calls.size()) {
            case 1, 3 -> Reply.ok("{'now':" + seed.calls.size() + "}");
            case 2 -> new Reply(504, "<html>proxy</html>", "0", false);
            default -> Reply.ok("{}");
        };
        long began = System.nanoTime();

        seed.client().build().tenant("shop").put(Map.of());

        assertThat(Duration.ofNanos(System.nanoTime() - began)).isGreaterThan(RoutedCall.NODE_WAIT);
        assertThat(seed.targets())
                .containsExactly("/v1/key", "/v1/tenants/shop?sent_at=1", "/v1/key", "/v1/tenants/shop?sent_at=3");
    }

    @Test
    void soDoesADecision() {
        seed.isAskedTheTime = true;
        seed.behaviour = call -> call.target().equals("/v1/key") ? Reply.ok("{'now':5}") : Reply.applied(call);
        Tenant tenant = seed.client().timeout(Duration.ofMinutes(1)).build().tenant("shop");
        Event block = Event.block("b", "device:kiosk").at(1);

        tenant.send(List.of(block));
        tenant.call(Request.of("POST", "events").withJson(List.of(block)));
        tenant.send(Collections.nCopies(5_000, block));

        String expiring = EVENTS + "?sent_at=5";
        String onceItHasArrived = EVENTS + "?sent_at=9005";
        assertThat(seed.targets())
                .containsExactly("/v1/key", expiring, "/v1/key", expiring, "/v1/key", onceItHasArrived);
    }

    @Test
    void halfACharacterIsNotSentAsAQuestionMark() {
        assertThat(Request.get("a\ud83d").with("from", "\ude00 \ud83d\ude00?").target())
                .isEqualTo("/a%ED%A0%BD?from=%ED%B8%80%20%F0%9F%98%80%3F");
    }

    @ParameterizedTest
    @CsvSource({"0, 0", "500, 1", "1000, 1", "2500, 2"})
    void aWaitOfUnderASecondIsStillAWait(long millis, long seconds) {
        Request request = Request.get("changes").waiting(Duration.ofMillis(millis));

        assertThat(request.target()).isEqualTo("/changes?wait=" + seconds);
        assertThat(request.longPoll()).isEqualTo(Duration.ofSeconds(seconds));
    }

    @Test
    void aBodyThatCameTooSlowlyIsSentAgain() {
        seed.behaviour = call -> seed.calls.size() == 1 ? Reply.error(408, "timeout") : Reply.applied(call);

        assertThat(seed.client().build().tenant("shop").send(ONE_LINK)).allMatch(Result::isSaved);
    }

    @Test
    void bodiesThatCameTooSlowlyTakeTurns() {
        CountDownLatch together = new CountDownLatch(3);
        var uploading = new AtomicInteger();
        var most = new AtomicInteger();
        seed.behaviour = call -> {
            if (together.getCount() > 0) {
                together.countDown();
                together.await();
                return Reply.error(408, "timeout");
            }
            most.accumulateAndGet(uploading.incrementAndGet(), Math::max);
            Thread.sleep(100);
            uploading.decrementAndGet();
            return Reply.applied(call);
        };
        IdgraphClient client = seed.client().build();

        Stream.of("a", "b", "c")
                .map(name -> client.tenant(name).writer().add(ONE_LINK.get(0)))
                .toList()
                .forEach(CompletableFuture::join);

        assertThat(most).hasValue(1);
    }

    @Test
    void answersComeThoughTheCommonPoolIsFullOfCallers() {
        try (EventWriter writer =
                seed.client().retryFor(Duration.ZERO).build().tenant("shop").writer(EventFormat.NATIVE, 1)) {
            IntStream.range(0, 8 * Runtime.getRuntime().availableProcessors())
                    .parallel()
                    .forEach(i -> writer.add(ONE_LINK.get(0)));
        }

        assertThat(seed.calls).hasSize(8 * Runtime.getRuntime().availableProcessors());
    }

    @Test
    void anExportThatIsCutShortThrows() {
        seed.behaviour = call -> new Reply(200, "{\"as_of\":3}\n{\"profile_id\":\"p\"}\n", "0", true);
        Tenant tenant = seed.client().retryFor(Duration.ZERO).build().tenant("shop");

        assertThatThrownBy(() -> {
                    try (Export export = tenant.export()) {
                        export.forEach(profile -> {});
                    }
                })
                .isInstanceOf(IdgraphException.class);
    }

    @Test
    void anExportThatEndsInAnErrorThrowsItAndGivesOnlyProfiles() {
        seed.behaviour =
                call -> Reply.ok("{'as_of':3}\n{'profile_id':'p'}\n{'error':'gone','message':'start again'}\n");
        List<String> seen = new ArrayList<>();

        try (Export export = seed.client().build().tenant("shop").export()) {
            assertThatThrownBy(() -> export.forEach(profile -> seen.add(profile.profileId())))
                    .isInstanceOf(IdgraphException.class)
                    .hasMessage("start again");
        }
        assertThat(seen).containsExactly("p");
    }

    @Test
    void rejectsSettingsThatCannotWork() {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> IdgraphClient.builder(List.of(URI.create("localhost:7400")), "key"));
        assertThatIllegalArgumentException().isThrownBy(() -> IdgraphClient.builder(List.of(seed.url()), "a\nb"));
        assertThatIllegalArgumentException()
                .isThrownBy(() -> seed.client().build().tenant("../other"));
    }

    private Reply knowsTheLeader(Call call) {
        return call.target().equals("/v1/routes") ? Reply.routes(leader) : Reply.applied(call);
    }
}
