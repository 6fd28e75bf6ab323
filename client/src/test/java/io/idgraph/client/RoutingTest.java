package io.idgraph.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.idgraph.client.FakeNode.Call;
import io.idgraph.client.FakeNode.Reply;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which node a call goes to when others fail. */
@Timeout(60)
class RoutingTest {
    private static final List<Event> ONE_LINK = List.of(Event.link(7, "cookie:c"));

    @AutoClose
    private final FakeNode first = new FakeNode();

    @AutoClose
    private final FakeNode second = new FakeNode();

    @AutoClose
    private final FakeNode third = new FakeNode();

    @Test
    void aCallLeavesNodesThatAreCutOffThoughTheirRoutesNameThem() {
        first.behaviour = second.behaviour =
                call -> isForRoutes(call) ? Reply.routes(first, third) : new Reply(503, "{}", "1", false);
        third.behaviour = call -> isForRoutes(call) ? Reply.routes(third, first) : Reply.applied(call);
        IdgraphClient client = IdgraphClient.builder(List.of(first.url(), second.url()), "key")
                .retryFor(Duration.ofSeconds(20))
                .build();
        client.routes();

        client.tenant("shop").send(ONE_LINK);
        client.routes();

        assertThat(third.targets()).contains("/v1/tenants/shop/events", "/v1/routes");
    }

    @Test
    void eachGivenUrlHasItsTurn() {
        first.behaviour = second.behaviour = call -> new Reply(503, "{}", "1", false);

        for (int i = 0; i < 3; i++) {
            IdgraphClient.builder(
                            Stream.of(first, second, third).map(FakeNode::url).toList(), "key")
                    .routeToLeaders(false)
                    .build()
                    .tenant("shop")
                    .send(ONE_LINK);
        }

        assertThat(first.calls.size() + second.calls.size()).isLessThanOrEqualTo(6);
    }

    @Test
    void aWriterForManyTenantsSkipsANodeThatTheClusterCallsAway() {
        Reply routes = Reply.routes(first, second);
        first.behaviour = call ->
                isForRoutes(call) ? Reply.ok(routes.body().replaceFirst("\\{", "{'away':[1],")) : Reply.applied(call);
        IdgraphClient client = first.client().routeToLeaders(true).build();
        client.routes();

        try (MultiTenantWriter writer = client.writer()) {
            for (int i = 0; i < 4; i++) {
                writer.add("shop", ONE_LINK.get(0)).join();
            }
        }

        assertThat(second.calls).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"401, '{\"error\":\"unauthorized\"}'", "404, <html>"})
    void aStrangerAtAnOldRoutesAddressCostsOnlyAHop(int status, String body) {
        second.behaviour = call -> new Reply(status, body, "0", false);
        first.behaviour = call -> isForRoutes(call) ? Reply.routes(second) : Reply.applied(call);
        IdgraphClient client = first.client().routeToLeaders(true).build();
        client.routes();

        assertThat(client.tenant("shop").send(ONE_LINK).get(0).isSaved()).isTrue();
        assertThat(second.calls).hasSize(1);
    }

    @Test
    void aRouteWithoutAHostIsPassedOver() {
        first.behaviour = call -> isForRoutes(call)
                ? Reply.ok(Reply.routes(second).body().replace("127.0.0.1", ""))
                : Reply.applied(call);
        IdgraphClient client = first.client().routeToLeaders(true).build();
        client.routes();

        assertThat(client.tenant("shop").send(ONE_LINK).get(0).isSaved()).isTrue();
    }

    @Test
    void aLargeRequestThatTimedOutGetsTimeForASlowUplink() {
        first.behaviour = call -> {
            Thread.sleep(400);
            return Reply.applied(call);
        };
        Tenant tenant = first.client()
                .timeout(Duration.ofMillis(100))
                .retryFor(Duration.ofSeconds(30))
                .build()
                .tenant("shop");

        assertThat(tenant.send(List.of(Event.link(7, "cookie:" + "c".repeat(1 << 20)))))
                .allMatch(Result::isSaved);
    }

    @Test
    void aRevokedKeyIsFinalOnceAGivenUrlSaysSo() {
        second.behaviour = call -> Reply.error(401, "unauthorized");
        first.behaviour = call -> isForRoutes(call) ? Reply.routes(second) : Reply.error(401, "unauthorized");
        IdgraphClient client = first.client().routeToLeaders(true).build();
        client.routes();

        assertThatThrownBy(() -> client.tenant("shop").send(ONE_LINK))
                .isInstanceOfSatisfying(
                        IdgraphException.class, e -> assertThat(e.status()).isEqualTo(401));
    }

    @Test
    void soItIsOnceMostRoutedNodesSaySoWhileTheGivenUrlsAreDown() {
        second.behaviour = call -> Reply.error(401, "unauthorized");
        third.behaviour = second.behaviour;

        assertThat(failureOnceTheGivenUrlIsDown(first, second, third).status()).isEqualTo(401);
    }

    @Test
    void oneStrangerCannotSaySoWhileTheClusterIsDown() {
        second.behaviour = call -> Reply.error(401, "unauthorized");

        assertThat(failureOnceTheGivenUrlIsDown(first, second).isTemporary()).isTrue();
    }

    private IdgraphException failureOnceTheGivenUrlIsDown(FakeNode... routed) {
        first.behaviour = call -> Reply.routes(routed);
        IdgraphClient client = first.client()
                .routeToLeaders(true)
                .retryFor(Duration.ofSeconds(2))
                .build();
        client.routes();
        first.close();
        return catchThrowableOfType(
                IdgraphException.class, () -> client.tenant("shop").send(ONE_LINK));
    }

    @Test
    void requestsThatOneTenantLeftUnansweredDoNotCloseTheNodeToOthers() {
        first.behaviour = call -> call.target().contains("down") ? Reply.never() : Reply.applied(call);
        IdgraphClient client = first.client().retryFor(Duration.ZERO).build();
        LookupOptions hurried = LookupOptions.DEFAULT.withDeadline(Duration.ofMillis(20));
        for (int i = 0; i < 10; i++) {
            assertThatThrownBy(() -> client.tenant("down").resolveAll(List.of("cookie:c"), false, hurried))
                    .isInstanceOf(IdgraphException.class);
        }

        assertThat(client.tenant("well").send(ONE_LINK).get(0).isSaved()).isTrue();
    }

    @Test
    void aNodeIsToldToAnswerBeforeItsClientGivesUp() {
        first.behaviour = call -> Reply.ok("{'results':[{'status':'saved','position':1}],'profiles':[null]}");
        IdgraphClient client = first.client()
                .timeout(Duration.ofSeconds(6))
                .retryFor(Duration.ZERO)
                .build();

        client.writer().add("shop", ONE_LINK.get(0)).join();
        client.tenant("shop").resolveAll(List.of("cookie:c"), false);

        assertThat(first.targets())
                .hasSize(2)
                .allSatisfy(target -> assertThat(Integer.parseInt(target.replaceAll(".*timeout=", "")))
                        .isLessThan(5_000));
    }

    private static boolean isForRoutes(Call call) {
        return call.target().equals("/v1/routes");
    }
}
