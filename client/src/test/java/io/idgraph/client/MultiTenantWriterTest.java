package io.idgraph.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.idgraph.client.FakeNode.Call;
import io.idgraph.client.FakeNode.Reply;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

@Timeout(60)
class MultiTenantWriterTest {
    @AutoClose
    private final FakeNode node = new FakeNode();

    private final Map<String, List<Long>> logs = new HashMap<>();

    @Test
    void eachTenantKeepsItsOrderThroughRetriesFailuresAndHalvedRequests() {
        Random random = new Random(1);
        node.behaviour = call -> {
            if (call.body().lines().count() > 3_000) {
                return Reply.error(413, "too_large");
            }
            return random.nextInt(10) == 0
                    ? Reply.error(503, "unavailable")
                    : save(call, tenant -> random.nextInt(2_000) == 0);
        };
        IdgraphClient client = node.client().build();
        List<CompletableFuture<Result>> results = new ArrayList<>();

        try (MultiTenantWriter writer = client.writer()) {
            for (int i = 0; i < 30_000; i++) {
                results.add(writer.add("t" + i % 30, Event.link(1 + i / 30, "cookie:c")));
            }
        }

        List<Long> inOrder = LongStream.rangeClosed(1, 1_000).boxed().toList();
        assertThat(logs).hasSize(30).allSatisfy((tenant, log) -> assertThat(log).isEqualTo(inOrder));
        for (int i = 0; i < results.size(); i++) {
            assertThat(results.get(i).join().position()).isEqualTo(1 + i / 30);
        }
        assertThat(client.tenant("t7").position()).isEqualTo(1_000);
    }

    @Test
    void eventsThatAreTooMuchTogetherGoAgainInSmallerRequests() {
        Random random = new Random(1);
        node.behaviour = call -> {
            boolean isTooMuch = call.body().contains("giant")
                    || call.body()
                                    .lines()
                                    .filter(line -> line.contains("heavy"))
                                    .count()
                            > 20;
            return save(call, tenant -> random.nextInt(500) == 0, tenant -> isTooMuch && tenant.equals("heavy"));
        };
        CompletableFuture<Result> giant;

        try (MultiTenantWriter writer = node.client().build().writer()) {
            for (int ts = 1; ts <= 500; ts++) {
                writer.add("heavy", Event.link(ts, "cookie:c"));
                writer.add("light", Event.link(ts, "cookie:c"));
            }
            giant = writer.add("heavy", Event.link(0, "cookie:giant"));
            writer.add("heavy", Event.link(501, "cookie:c"));
        }

        assertThat(giant.join().reason()).isEqualTo("request_too_large");
        assertThat(logs.get("heavy"))
                .isEqualTo(LongStream.rangeClosed(1, 501).boxed().toList());
        assertThat(logs.get("light"))
                .isEqualTo(LongStream.rangeClosed(1, 500).boxed().toList());
    }

    @Test
    void aTenantInTroubleHoldsUpNoOtherAndCatchesUp() {
        AtomicBoolean inTrouble = new AtomicBoolean(true);
        node.behaviour = call -> save(call, tenant -> tenant.equals("sick") && inTrouble.get());

        try (MultiTenantWriter writer = node.client().build().writer()) {
            CompletableFuture<Result> waiting = writer.add("sick", Event.link(1, "cookie:c"));
            for (int ts = 1; ts <= 5; ts++) {
                writer.add("sick", Event.link(1 + ts, "cookie:c"));
                assertThat(writer.add("well", Event.link(ts, "cookie:c")).join().isSaved())
                        .isTrue();
            }
            assertThat(waiting).isNotDone();
            inTrouble.set(false);
        }

        assertThat(logs.get("sick")).containsExactly(1L, 2L, 3L, 4L, 5L, 6L);
    }

    @Test
    void anUnavailableTenantSendsOneEventAtATime() {
        node.behaviour = call ->
                Reply.ok(save(call, tenant -> node.calls.size() <= 3).body().replace("overloaded", "unavailable"));
        MultiTenantWriter writer = node.client().build().writer();
        writer.add("sick", Event.link(1, "cookie:c"));
        writer.add("sick", Event.link(2, "cookie:c"));

        writer.close();

        assertThat(node.calls.subList(1, 4))
                .allMatch(call -> call.body().lines().count() == 1);
        assertThat(logs.get("sick")).containsExactly(1L, 2L);
    }

    @Test
    void anEventIsNotRefusedForWhatANodeDoesNotRead() {
        node.behaviour = call -> call.body().contains("\\q")
                ? Reply.error(400, "malformed")
                : Reply.ok("{'results':[{'status':'saved','position':1}]}");

        try (MultiTenantWriter writer = node.client().build().writer()) {
            for (String value : List.of("NaN", "-Infinity", "\"a\tb\"", "[".repeat(2_000) + "]".repeat(2_000))) {
                assertThat(writer.addJson("shop", ("{\"unread\":" + value + "}").getBytes(UTF_8))
                                .join())
                        .matches(Result::isSaved);
            }
            assertThat(writer.addJson("shop", "{\"id\":\"\\q\"}".getBytes(UTF_8))
                            .join())
                    .isEqualTo(EventJson.MALFORMED);
        }
    }

    @Test
    void aTenantThatFailsForGoodTakesNoMoreUntilItIsResumed() {
        node.behaviour = call -> save(call, "sick"::equals);
        MultiTenantWriter writer = node.client().retryFor(Duration.ZERO).build().writer();
        CompletableFuture<Result> failed = writer.add("sick", Event.link(1, "cookie:c"));

        assertThatThrownBy(writer::flush)
                .isInstanceOfSatisfying(
                        IdgraphException.class, e -> assertThat(e.status()).isEqualTo(429));
        assertThat(failed).isCompletedExceptionally();
        assertThatThrownBy(() -> writer.add("sick", Event.link(2, "cookie:c"))).isInstanceOf(IdgraphException.class);
        assertThat(writer.add("well", Event.link(1, "cookie:c")).join().isSaved())
                .isTrue();

        node.behaviour = call -> save(call, tenant -> false);
        writer.resume("sick");
        writer.add("sick", Event.link(1, "cookie:c"));
        writer.close();
        assertThat(logs.get("sick")).containsExactly(1L);
    }

    @Test
    void theTenantGivenComesFirstInAnEvent() {
        node.behaviour = call -> Reply.ok("{'results':[{'status':'saved','position':1}]}");

        try (MultiTenantWriter writer = node.client().build().writer(EventFormat.SEGMENT, 1_000)) {
            writer.addJson("shop", " { }".getBytes(UTF_8)).join();
            writer.addJson("shop", "{\"tenant\":\"other\"}".getBytes(UTF_8)).join();
            assertThat(writer.addJson("a\"b", "{}".getBytes(UTF_8)).join().reason())
                    .isEqualTo("unknown_tenant");
        }

        assertThat(node.targets()).allMatch(target -> target.startsWith("/v1/events?format=segment"));
        assertThat(node.calls)
                .extracting(Call::body)
                .containsExactly("{\"tenant\":\"shop\"}\n", "{\"tenant\":\"shop\",\"tenant\":\"other\"}\n");
    }

    @Test
    @Tag("long")
    void overloadIsWaitedOutForLongerThanRetriesLastAndToldOf() {
        Deadline calm = Deadline.in(Duration.ofSeconds(8));
        node.behaviour = call -> calm.hasPassed() || node.calls.size() % 3 == 0
                ? save(call, tenant -> !calm.hasPassed())
                : Reply.error(429, "overloaded");
        var told = new AtomicBoolean();
        IdgraphClient client = node.client()
                .retryFor(Duration.ofSeconds(6))
                .onRetry(failure -> told.set(failure.code().equals("overloaded")))
                .build();

        try (MultiTenantWriter writer = client.writer()) {
            for (int i = 0; i < 300; i++) {
                writer.add("t" + i % 30, Event.link(1 + i / 30, "cookie:c"));
            }
        }

        List<Long> inOrder = LongStream.rangeClosed(1, 10).boxed().toList();
        assertThat(logs).hasSize(30).allSatisfy((tenant, log) -> assertThat(log).isEqualTo(inOrder));
        assertThat(told).isTrue();
    }

    @ParameterizedTest
    @ValueSource(strings = {"is out of memory or disk", "has no room for so many pairs"})
    void aFullTenantSpendsItsRetriesAndLearnsWhy(String cause) {
        var full = new Reply(429, "{\"error\":\"overloaded\",\"message\":\"a shard " + cause + "\"}", "70", false);
        node.behaviour = call -> isShared(call) ? save(call, tenant -> tenant.equals("full")) : full;
        MultiTenantWriter writer = node.client().build().writer();

        CompletableFuture<Result> refused = writer.add("full", Event.link(1, "cookie:c"));

        assertThat(writer.add("well", Event.link(1, "cookie:c")).join().isSaved())
                .isTrue();
        assertThatThrownBy(refused::get).hasMessageContaining(cause);
    }

    @Test
    @ExpectedToFail(value = "batches shrink only for quotas", withExceptions = CompletionException.class)
    void eventsThatFitOnlyFewAtATimeAreSentSo() {
        var tooMany = new Reply(
                429,
                "{\"error\":\"overloaded\",\"message\":\"no room for so many pairs; send fewer at a time\"}",
                "0",
                false);
        var allAdded = new CountDownLatch(1);
        node.behaviour = call -> {
            allAdded.await();
            return call.body().lines().count() > 1 ? tooMany : save(call, tenant -> false);
        };
        MultiTenantWriter writer =
                node.client().retryFor(Duration.ofSeconds(2)).build().writer();

        List<CompletableFuture<Result>> results = LongStream.rangeClosed(1, 4)
                .mapToObj(ts -> writer.add("tight", Event.link(ts, "cookie:c")))
                .toList();
        allAdded.countDown();

        assertThat(results.get(3).join().isSaved()).isTrue();
    }

    @Test
    void aTenantThatIsHandedBackGoesOnItsOwnPathUntilItHasCaughtUp() {
        var allAdded = new CountDownLatch(1);
        node.behaviour = call -> {
            allAdded.await();
            return save(call, tenant -> tenant.equals("hot") && isShared(call));
        };

        try (MultiTenantWriter writer = node.client().build().writer()) {
            for (int ts = 1; ts <= 25_000; ts++) {
                writer.add("hot", Event.link(ts, "cookie:c"));
            }
            writer.add("well", Event.link(1, "cookie:c"));
            allAdded.countDown();
            writer.flush();
            assertThat(node.calls)
                    .filteredOn(call -> isShared(call) && call.body().contains("hot"))
                    .hasSize(1);
            assertThat(node.calls)
                    .filteredOn(call -> call.body().contains("well"))
                    .allMatch(call -> isShared(call));

            node.behaviour = call -> save(call, tenant -> false);
            writer.add("hot", Event.link(25_001, "cookie:c")).join();
            assertThat(node.calls).last().matches(call -> isShared(call));
        }

        assertThat(logs.get("hot"))
                .isEqualTo(LongStream.rangeClosed(1, 25_001).boxed().toList());
    }

    @Test
    void aClusterThatIsSlowForAllIsGivenTimeToAnswer() {
        node.behaviour = call -> {
            Thread.sleep(600);
            return save(call, tenant -> false);
        };

        try (MultiTenantWriter writer =
                node.client().timeout(Duration.ofMinutes(1)).build().writer()) {
            writer.add("shop", Event.link(1, "cookie:c")).join();
            writer.add("shop", Event.link(2, "cookie:c")).join();
        }

        assertThat(node.targets()).containsExactly("/v1/events?timeout=1000", "/v1/events");
    }

    @Test
    void oneThatIsGoneByThenGetsAResultForEachEvent() {
        node.behaviour = call -> node.calls.size() == 1
                ? save(call, tenant -> true)
                : isShared(call)
                        ? Reply.ok("{'results':[{'status':'refused','reason':'unknown_tenant'}]}")
                        : Reply.error(404, "unknown_tenant");

        try (MultiTenantWriter writer = node.client().build().writer()) {
            assertThat(writer.add("hot", Event.link(1, "cookie:c")).join().reason())
                    .isEqualTo("unknown_tenant");
        }
    }

    @Test
    void aTenantThatWaitsLeavesRoomInTheBuffer() throws InterruptedException {
        var isFull = new AtomicBoolean(true);
        node.behaviour = call -> save(call, tenant -> tenant.equals("full") && isFull.get());

        try (MultiTenantWriter writer = node.client().build().writer(EventFormat.NATIVE, 10_000)) {
            Thread producer = new Thread(() ->
                    LongStream.rangeClosed(1, 200).forEach(ts -> writer.add("full", Event.link(ts, "cookie:c"))));
            producer.start();
            while (producer.getState() != Thread.State.WAITING) {
                producer.join(20);
            }

            assertThat(writer.add("well", Event.link(1, "cookie:" + "c".repeat(500)))
                            .join()
                            .isSaved())
                    .isTrue();
            isFull.set(false);
            producer.join();
        }
    }

    private static boolean isShared(Call call) {
        return call.target().startsWith("/v1/events");
    }

    private Reply save(Call call, Predicate<String> stumbles) {
        return save(call, stumbles, tenant -> false);
    }

    /** Saves each tenant's events up to the first for which it stumbles. */
    private synchronized Reply save(Call call, Predicate<String> stumbles, Predicate<String> hasTooMuch) {
        Set<String> stopped = new HashSet<>();
        List<String> results = new ArrayList<>();
        for (String line : call.body().lines().toList()) {
            JsonNode event = Json.read(line.getBytes(UTF_8), JsonNode.class);
            String tenant = event.get("tenant").asText();
            if (hasTooMuch.test(tenant)) {
                results.add("{'status':'refused','reason':'request_too_large'}");
            } else if (stopped.contains(tenant) || stumbles.test(tenant)) {
                stopped.add(tenant);
                results.add("{'status':'retry','reason':'overloaded'}");
            } else {
                List<Long> log = logs.computeIfAbsent(tenant, unused -> new ArrayList<>());
                log.add(event.get("ts").asLong());
                results.add("{'status':'applied','position':" + log.size() + "}");
            }
        }
        return Reply.ok("{'results':" + results + "}");
    }
}
