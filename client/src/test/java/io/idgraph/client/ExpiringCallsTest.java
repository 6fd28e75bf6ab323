package io.idgraph.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.client.FakeNode.Reply;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** An operator's decision that the client has given up must not be saved after the next one. */
class ExpiringCallsTest {
    private static final String KEY = "/v1/key";
    private static final String EVENTS = "/v1/tenants/shop/events";
    private static final Event BLOCK = Event.block("b", "device:kiosk").at(1);
    private static final Event LINK = Event.link(1, "cookie:c");
    private static final Request ACROSS = Request.of("POST", "v1", "events").withJson(List.of(BLOCK));

    @AutoClose
    private final FakeNode node = new FakeNode();

    @AutoClose
    private final FakeNode withoutTime = new FakeNode();

    ExpiringCallsTest() {
        node.isAskedTheTime = true;
        withoutTime.isAskedTheTime = true;
        node.behaviour = call -> call.target().equals(KEY) ? Reply.ok("{'now':5}") : Reply.applied(call);
        withoutTime.behaviour = call -> call.target().equals(KEY) ? Reply.ok("{}") : Reply.applied(call);
    }

    @Test
    void everyWayOfSendingADecisionSaysWhenItWasSent() {
        IdgraphClient client = node.client().build();

        client.tenant("shop").writer().add(BLOCK).join();
        client.tenant("shop")
                .writer()
                .addJson("{\"ts\":1,\"op\":\"\\u0062lock\"}".getBytes(UTF_8))
                .join();
        client.writer().add("shop", BLOCK).join();
        client.call(ACROSS);
        client.call(ACROSS.with("sent_at", 4));

        assertThat(node.targets()).endsWith("/v1/events?sent_at=4");
        assertThat(node.targets())
                .filteredOn(target -> target.endsWith("sent_at=5"))
                .hasSize(4);
    }

    @Test
    void linksWaitForTheTimeIfItIsRefusedOnce() {
        FakeNode.Behaviour usual = node.behaviour;
        node.behaviour = call -> node.calls.size() == 1 ? Reply.error(429, "overloaded") : usual.answer(call);

        node.client().build().tenant("shop").send(List.of(LINK));

        assertThat(node.targets())
                .filteredOn(target -> !target.equals(KEY))
                .singleElement()
                .asString()
                .contains("sent_at=");
    }

    @Test
    void soDoLinks() {
        IdgraphClient client = node.client().build();
        long began = System.nanoTime();

        client.tenant("shop").send(List.of(LINK));
        client.tenant("shop").writer().add(LINK).join();
        client.writer().add("shop", LINK).join();

        Duration took = Duration.ofNanos(System.nanoTime() - began);
        assertThat(node.targets())
                .filteredOn(target -> !target.equals(KEY))
                .map(target -> Long.parseLong(target.replaceAll(".*sent_at=", "")))
                .hasSize(3)
                .allSatisfy(sentAt -> assertThat(sentAt).isBetween(5L, 5 + took.toMillis()));
        assertThat(node.targets().stream().filter(KEY::equals).count()).isBetween(1L, 1 + took.toSeconds() / 5);
    }

    @Test
    void butNotThroughAProxyThatTakesOnlyEvents() {
        node.behaviour = call -> call.target().equals(KEY) ? new Reply(403, "no", "0", false) : Reply.applied(call);

        node.client().build().tenant("shop").send(List.of(LINK));

        assertThat(node.targets()).containsExactly(KEY, EVENTS);
    }

    @Test
    void soDoesEveryOtherChangeButNoRead() {
        node.behaviour = call -> Reply.ok("{'now':5}");
        IdgraphClient client = node.client().build();

        client.call(Request.of("POST", "v1", "restores"));
        client.call(Request.of("DELETE", "v1", "backup"));
        client.call(Request.of("PUT", "v1", "tenants", "resolve", "quota"));
        client.call(Request.of("POST", "v1", "changes"));

        assertThat(node.targets())
                .filteredOn(target -> !target.equals(KEY))
                .containsExactly(
                        "/v1/restores?sent_at=5",
                        "/v1/backup?sent_at=5",
                        "/v1/tenants/resolve/quota?sent_at=5",
                        "/v1/changes");
    }

    @Test
    void aNodeOfTheLastReleaseGetsItsRestoreUndated() {
        var refusal =
                new Reply(400, "{\"error\":\"malformed\",\"message\":\"unknown query parameter sent_at\"}", "0", false);
        node.behaviour = call -> call.target().contains("sent_at") ? refusal : Reply.ok("{'now':5}");

        node.client().build().call(Request.of("POST", "v1", "restores"));

        assertThat(node.targets()).containsExactly(KEY, "/v1/restores?sent_at=5", "/v1/restores");
    }

    @Test
    void aFailureIsReportedOnlyOnceItsAttemptsHaveExpired() {
        node.behaviour = call -> {
            if (call.target().equals(KEY)) {
                return Reply.ok("{'now':5}");
            }
            return call.target().startsWith("/v1/events")
                    ? Reply.ok("{'results':[{'status':'retry','reason':'unavailable'}],'retry':1}")
                    : Reply.error(503, "unavailable");
        };

        List<CompletableFuture<Duration>> waits = Stream.<Consumer<IdgraphClient>>of(
                        client -> client.tenant("shop").send(List.of(BLOCK)),
                        client -> client.tenant("shop").writer().add(BLOCK).join(),
                        client -> client.writer().add("shop", BLOCK).join(),
                        client -> client.call(ACROSS),
                        client -> client.call(Request.of("POST", "v1", "nodes", "n", "decommission")))
                .map(this::timeOfOneAttempt)
                .toList();

        assertThat(waits).allSatisfy(wait -> assertThat(wait.join()).isGreaterThan(RoutedCall.NODE_WAIT));
    }

    @Test
    void aNodeWithoutTheTimeIsPassedOver() {
        // Each client begins with a random one of its URLs.
        while (withoutTime.calls.size() < 20) {
            assertThat(clientOfBoth().time()).hasValue(5);
            clientOfBoth().tenant("shop").send(List.of(BLOCK));
        }

        assertThat(withoutTime.targets()).containsOnly(KEY);
        assertThat(node.targets()).containsOnly(KEY, EVENTS + "?sent_at=5");
    }

    @Test
    void anUnconfirmedTimeDatesCallsButNoEvent() {
        withoutTime.behaviour =
                call -> call.target().equals(KEY) ? Reply.ok("{'now':9,'now_unconfirmed':true}") : Reply.applied(call);
        IdgraphClient ofUnsure = withoutTime.client().build();

        assertThat(ofUnsure.time()).isEmpty();
        ofUnsure.tenant("shop").send(List.of(BLOCK));
        assertThat(withoutTime.targets()).endsWith(EVENTS + "?sent_at=9");
        for (int i = 0; i < 20; i++) {
            assertThat(clientOfBoth().time()).hasValue(5);
        }
    }

    @Test
    void anOperatorCanActWhileNoNodeHasIt() {
        node.behaviour = withoutTime.behaviour;

        assertThat(clientOfBoth().time()).isEmpty();
        assertThat(clientOfBoth().tenant("shop").call(Request.of("PUT").withJson(Map.of())))
                .isNotNull();
    }

    private IdgraphClient clientOfBoth() {
        return IdgraphClient.builder(List.of(node.url(), withoutTime.url()), "key")
                .routeToLeaders(false)
                .build();
    }

    private CompletableFuture<Duration> timeOfOneAttempt(Consumer<IdgraphClient> decide) {
        IdgraphClient client = node.client().retryFor(Duration.ZERO).build();
        long began = System.nanoTime();
        return CompletableFuture.runAsync(() -> decide.accept(client), task -> new Thread(task).start())
                .handle((done, failed) -> Duration.ofNanos(System.nanoTime() - began));
    }
}
