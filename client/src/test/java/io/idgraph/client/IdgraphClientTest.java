package io.idgraph.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.idgraph.client.FakeNode.Call;
import io.idgraph.client.FakeNode.Reply;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
    void waitsAsLongAsRetryAfterSays() {
        seed.behaviour = call -> seed.calls.size() == 1 ? new Reply(429, "{}", "1", false) : Reply.applied(call);
        Tenant tenant = seed.client().build().tenant("shop");
        long began = System.nanoTime();

        tenant.send(ONE_LINK);

        assertThat(Duration.ofNanos(System.nanoTime() - began)).isGreaterThanOrEqualTo(Duration.ofSeconds(1));
    }

    @Test
    void doesNotWaitOutOneNodesRetryAfterBeforeTryingAnother() {
        var calls = new AtomicInteger();
        seed.behaviour =
                call -> calls.getAndIncrement() == 0 ? new Reply(503, "{}", "3600", false) : Reply.applied(call);
        leader.behaviour = seed.behaviour;

        IdgraphClient.builder(List.of(seed.url(), leader.url()), "key")
                .routeToLeaders(false)
                .build()
                .tenant("shop")
                .send(ONE_LINK);

        assertThat(List.of(seed.calls.size(), leader.calls.size())).containsExactly(1, 1);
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
    void soAreItsKindsOfChangeAndItsFields() {
        seed.behaviour =
                call -> Reply.ok("{'changes':[{'position':4,'kind':'wilted','why':[1],'redirects':{'p':null}}]}");

        Change change =
                seed.client().build().tenant("shop").changes(0, Duration.ZERO).get(0);

        assertThat(change.kind()).isEqualTo("wilted");
        assertThat(change.redirects()).containsEntry("p", null);
    }

    @Test
    void anIdThatIsGoneRaisesThePosition() {
        seed.behaviour = call -> new Reply(410, "{\"error\":\"gone\",\"as_of\":12}", "0", false);
        Tenant tenant = seed.client().build().tenant("shop");

        assertThatThrownBy(() -> tenant.profile("p", false)).isInstanceOf(IdgraphException.class);

        assertThat(tenant.position()).isEqualTo(12);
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
