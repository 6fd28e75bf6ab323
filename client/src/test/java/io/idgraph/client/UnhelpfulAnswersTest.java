package io.idgraph.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.idgraph.client.FakeNode.Reply;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What the client learns from answers that do not give it what it asked for. */
class UnhelpfulAnswersTest {
    @AutoClose
    private final FakeNode node = new FakeNode();

    @AutoClose
    private final FakeNode cutOff = new FakeNode();

    @Test
    void aReadThatFindsNothingRaisesThePosition() {
        Tenant shop = node.client().build().tenant("shop");

        node.behaviour = call -> new Reply(410, "{\"error\":\"profile_ended\",\"as_of\":7}", "0", false);
        assertThatThrownBy(() -> shop.profile("p", true)).isInstanceOf(IdgraphException.class);
        assertThat(shop.position()).isEqualTo(7);

        node.behaviour = call -> new Reply(404, "{\"error\":\"unknown_identifier\",\"as_of\":9}", "0", false);
        assertThat(shop.subject("login:ada")).isEmpty();
        assertThat(shop.position()).isEqualTo(9);
    }

    @Test
    void anAnswerThatAProxyHasEndedEarlyIsAskedForAgain() {
        node.sendsChunks = true;
        node.behaviour = call -> Reply.ok(node.calls.size() == 1 ? "{'path':['a:1'" : "{'path':['a:1','b:2']}");

        assertThat(node.client().build().tenant("shop").explain("a:1", "b:2")).containsExactly("a:1", "b:2");
    }

    @Test
    void aGatewaysErrorInJsonLeavesTheOutcomeOpen() {
        node.behaviour = call -> node.calls.size() == 1
                ? Reply.error(504, "timeout")
                : new Reply(429, "{\"error\":\"over_quota\"}", "999", false);

        assertThatThrownBy(() -> node.client().build().tenant("shop").send(List.of(Event.link(1, "cookie:c"))))
                .isInstanceOfSatisfying(
                        IdgraphException.class, e -> assertThat(e.status()).isEqualTo(504));
    }

    @Test
    void aWriterLeavesANodeThatAnswersButCannotSave() {
        cutOff.behaviour = call -> Reply.ok("{'results':[{'status':'retry','reason':'unavailable'}],'retry':1}");
        // Each client begins with a random one of its URLs.
        while (cutOff.calls.isEmpty()) {
            IdgraphClient client = IdgraphClient.builder(List.of(node.url(), cutOff.url()), "key")
                    .routeToLeaders(false)
                    .retryFor(Duration.ofSeconds(20))
                    .build();

            assertThat(client.writer()
                            .add("shop", Event.link(3, "cookie:c"))
                            .join()
                            .position())
                    .isEqualTo(3);
        }
    }

    @ParameterizedTest
    @CsvSource({"1, 503", "2, 503", "0, 429"})
    void eventsFailAsRefusedOnlyIfNoAttemptMayHaveSavedThem(int attemptInDoubt, int status) {
        node.behaviour = call -> node.calls.size() == attemptInDoubt
                ? Reply.error(503, "unavailable")
                : new Reply(429, "{\"error\":\"overloaded\"}", node.calls.size() < 3 ? "0" : "100", false);
        Tenant shop = node.client().build().tenant("shop");

        assertThatThrownBy(() -> shop.send(List.of(Event.link(1, "cookie:c"))))
                .isInstanceOfSatisfying(
                        IdgraphException.class, e -> assertThat(e.status()).isEqualTo(status));
    }

    @Test
    void soDoThoseOfAWriter() {
        node.behaviour = call -> Reply.ok("{'results':[{'status':'retry','reason':'%s'}],'retry':1}"
                .formatted(node.calls.size() == 1 ? "unavailable" : "over_quota"));
        var result =
                node.client().retryFor(Duration.ofSeconds(5)).build().writer().add("shop", Event.link(1, "cookie:c"));

        assertThatThrownBy(result::join)
                .cause()
                .isInstanceOfSatisfying(
                        IdgraphException.class, e -> assertThat(e.status()).isNotEqualTo(429));
    }

    @ParameterizedTest
    @CsvSource({"1, 503", "0, 429"})
    void andThoseOfOneTenantsWriterOverItsQuota(int attemptInDoubt, int status) {
        node.behaviour = call ->
                node.calls.size() == attemptInDoubt ? Reply.error(503, "unavailable") : Reply.error(429, "over_quota");
        EventWriter writer = node.client()
                .retryFor(Duration.ofMillis(1_900))
                .build()
                .tenant("shop")
                .writer();
        var unused = writer.add(Event.link(1, "cookie:c"));

        assertThatThrownBy(writer::flush).isInstanceOfSatisfying(IdgraphException.class, e -> {
            assertThat(e.status()).isEqualTo(status);
            assertThat(e.lacksRoom()).isTrue();
        });
    }

    @Test
    void aWritersDoubtEndsWithItsEvents() {
        node.behaviour = call -> switch (node.calls.size()) {
            case 1 -> Reply.error(503, "unavailable");
            case 2 -> Reply.applied(call);
            default -> new Reply(408, "{\"error\":\"timeout\"}", "100", false);
        };
        MultiTenantWriter writer = node.client().build().writer();
        writer.add("shop", Event.link(1, "cookie:c")).join();

        assertThatThrownBy(writer.add("shop", Event.link(2, "cookie:c"))::join)
                .cause()
                .isInstanceOfSatisfying(
                        IdgraphException.class, e -> assertThat(e.status()).isEqualTo(408));
    }

    @Test
    void aFlushNamesATenantInDoubtBeforeOneThatWasRefused() {
        node.behaviour = call -> Reply.ok("{'results':[{'status':'retry','reason':'%s'}]}"
                .formatted(call.body().contains("full") ? "overloaded" : "unavailable"));
        MultiTenantWriter writer = node.client().retryFor(Duration.ZERO).build().writer();
        writer.add("full", Event.link(1, "cookie:c"))
                .handle((result, thrown) -> true)
                .join();
        var unused = writer.add("shop", Event.link(1, "cookie:c"));

        assertThatThrownBy(writer::flush)
                .isInstanceOfSatisfying(
                        IdgraphException.class, e -> assertThat(e.status()).isEqualTo(503));
    }

    @Test
    void aSendOfSeveralRequestsIsNotRefusedOnceOneIsSaved() {
        node.behaviour = call -> node.calls.size() == 1 ? Reply.applied(call) : Reply.error(429, "overloaded");
        Tenant shop = node.client().retryFor(Duration.ZERO).build().tenant("shop");

        assertThatThrownBy(() -> shop.send(Collections.nCopies(BatchSender.EVENTS_MAX + 1, Event.link(1, "cookie:c"))))
                .isInstanceOfSatisfying(
                        IdgraphException.class, e -> assertThat(e.status()).isEqualTo(503));
    }

    @Test
    @Tag("long")
    void norIsAQuotaThatMayHaveBeenSet() {
        // The first call reads the tenant's ID.
        node.behaviour = call -> switch (node.calls.size()) {
            case 1 -> Reply.ok("{}");
            case 2 -> Reply.error(503, "unavailable");
            default -> new Reply(429, "{\"error\":\"overloaded\"}", "100", false);
        };

        assertThatThrownBy(() -> node.client().build().tenant("shop").setQuota(new Quota(null, null, 1L)))
                .isInstanceOfSatisfying(
                        IdgraphException.class, e -> assertThat(e.status()).isEqualTo(503));
    }

    @Test
    void lookupsThatAreTooManyForTheQuotaAreSentApart() {
        node.behaviour = call -> {
            Thread.sleep(20); // So that lookups gather.
            int count = call.body().split("cookie:", -1).length - 1;
            String each = count > 25 ? "{'error':'over_quota','message':'26 lookups at once are too many'}" : "null";
            return Reply.ok("{'profiles':" + Collections.nCopies(count, each) + ",'as_of':{'shop':1}}");
        };
        Tenant shop = node.client().retryFor(Duration.ofSeconds(20)).build().tenant("shop");

        var lookups = IntStream.range(0, 200)
                .mapToObj(i -> shop.resolveAsync("cookie:" + i, LookupOptions.DEFAULT))
                .toList();

        assertThat(lookups).allSatisfy(lookup -> assertThat(lookup.join()).isEmpty());
    }

    @Test
    void theyHoldUpNoOtherTenantsLookups() throws InterruptedException {
        var isSentAgain = new CountDownLatch(2);
        Set<String> seen = ConcurrentHashMap.newKeySet();
        node.behaviour = call -> {
            List<String> cookies = Pattern.compile("cookie:\\d+")
                    .matcher(call.body())
                    .results()
                    .map(MatchResult::group)
                    .toList();
            if (cookies.isEmpty()) {
                return Reply.ok("{'profiles':[null],'as_of':{'well':1}}");
            } else if (seen.addAll(cookies)) {
                String refusal = "{'error':'over_quota','message':'26 lookups at once are too many'}";
                return Reply.ok("{'profiles':" + Collections.nCopies(cookies.size(), refusal) + ",'as_of':{}}");
            }
            isSentAgain.countDown();
            return Reply.never();
        };
        Duration never = Duration.ofMinutes(5);
        IdgraphClient client = node.client().hedgeAfter(never).build();
        IntStream.range(0, 200).forEach(i -> client.tenant("small").resolveAsync("cookie:" + i, LookupOptions.DEFAULT));
        isSentAgain.await();

        assertThat(client.tenant("well").resolve("login:ada", LookupOptions.DEFAULT))
                .isEmpty();
    }
}
