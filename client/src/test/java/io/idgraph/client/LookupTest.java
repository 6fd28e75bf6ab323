package io.idgraph.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.idgraph.client.FakeNode.Call;
import io.idgraph.client.FakeNode.Reply;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class LookupTest {
    private static final Duration NEVER = Duration.ofMinutes(5);

    @AutoClose
    private final FakeNode first = new FakeNode();

    @AutoClose
    private final FakeNode second = new FakeNode();

    @Test
    void lookupsThatCoincideShareARequestButNeverOneThatHasLeft() {
        CountDownLatch answer = new CountDownLatch(1);
        first.behaviour = call -> {
            answer.await();
            return found(call, 5);
        };
        IdgraphClient client = first.client().hedgeAfter(NEVER).build();

        var answers = IntStream.range(0, 500)
                .mapToObj(i -> client.tenant("t" + i % 7).resolveAsync("cookie:" + i % 250, LookupOptions.DEFAULT))
                .toList();
        answer.countDown();

        for (int i = 0; i < 500; i++) {
            assertThat(answers.get(i).join().orElseThrow().profileId()).isEqualTo("t" + i % 7 + "/cookie:" + i % 250);
        }
        assertThat(first.calls).hasSizeLessThan(5);
        assertThat(first.calls.stream().mapToInt(call -> lookupsOf(call).size()).sum())
                .isEqualTo(500);
    }

    @Test
    void aSecondReplicaIsAskedWhenTheFirstIsLate() {
        Tenant shop = routedToASilentNode();

        assertThat(shop.resolve("cookie:a", LookupOptions.DEFAULT)).isPresent();
    }

    @Test
    void aLateNodeIsPassedOverEvenIfEveryCallerCancelled() throws InterruptedException {
        Tenant shop = routedToASilentNode();
        shop.resolveAsync("cookie:a", LookupOptions.DEFAULT).cancel(true);
        Thread.sleep(400);

        for (int i = 0; i < 20; i++) {
            assertThat(shop.resolve("cookie:b", LookupOptions.DEFAULT)).isPresent();
        }

        assertThat(first.calls).noneMatch(call -> call.body().contains("cookie:b"));
    }

    @Test
    void deadlinesThatPassOpenNoConnections() {
        first.behaviour = call -> Reply.never();
        Tenant shop = first.client().build().tenant("shop");
        LookupOptions hurried = LookupOptions.DEFAULT.withDeadline(Duration.ofMillis(2));

        for (int i = 0; i < 200; i++) {
            assertThatThrownBy(() -> shop.resolve("cookie:a", hurried))
                    .isInstanceOfSatisfying(
                            IdgraphException.class,
                            e -> assertThat(e.isTemporary()).isTrue());
        }

        assertThat(first.calls).hasSizeLessThan(5);
    }

    @Test
    void slowTenantsHoldAFixedNumberOfConnections() throws InterruptedException {
        var waiting = new Semaphore(0);
        first.behaviour = call -> {
            if (!call.target().contains("timeout")) {
                waiting.release();
                return Reply.never();
            }
            return Reply.ok(
                    "{'profiles':" + Collections.nCopies(lookupsOf(call).size(), "{'error':'unavailable'}") + "}");
        };
        IdgraphClient client = first.client().timeout(NEVER).build();

        IntStream.range(0, 200).forEach(i -> client.tenant("t" + i).resolveAsync("cookie:a", LookupOptions.DEFAULT));

        waiting.acquire(16);
        assertThat(waiting.tryAcquire(17, 1, TimeUnit.SECONDS)).isFalse();
    }

    @Test
    void aSlowTenantIsAskedAgainWithTimeToAnswer() {
        first.behaviour = call ->
                call.target().contains("timeout") ? Reply.ok("{'profiles':[{'error':'unavailable'}]}") : found(call, 5);

        assertThat(first.client()
                        .hedgeAfter(NEVER)
                        .retryFor(Duration.ZERO)
                        .build()
                        .tenant("shop")
                        .resolve("cookie:a", LookupOptions.DEFAULT))
                .isPresent();
    }

    @Test
    void lookupsThatWaitHoldUpNoOtherOfTheirTenant() throws InterruptedException {
        var waiting = new Semaphore(0);
        first.behaviour = call -> {
            if (!call.body().contains("cookie:stuck")) {
                return found(call, 5);
            }
            if (call.target().contains("timeout")) {
                return Reply.ok("{'profiles':[{'error':'unavailable'}]}");
            }
            waiting.release();
            return Reply.never();
        };
        Tenant shop = first.client().hedgeAfter(NEVER).timeout(NEVER).build().tenant("shop");
        LookupOptions any = LookupOptions.DEFAULT.withAtLeast(0);
        for (int request = 0; request < 2; request++) {
            shop.resolveAsync("cookie:stuck", any);
            waiting.acquire();
        }

        assertThat(shop.resolve("cookie:a", any)).isPresent();
    }

    @Test
    void aTenantThatWasLateOnceDoesNotWaitBehindOneThatIsUnavailable() throws InterruptedException {
        var waiting = new Semaphore(0);
        var wasLate = new AtomicBoolean();
        first.behaviour = call -> {
            boolean isDown = call.body().contains("down");
            if (isDown && !call.target().contains("timeout")) {
                waiting.release();
                return Reply.never();
            }
            return isDown || !wasLate.getAndSet(true)
                    ? Reply.ok("{'profiles':[{'error':'unavailable'}]}")
                    : found(call, 5);
        };
        IdgraphClient client =
                first.client().hedgeAfter(Duration.ofSeconds(5)).timeout(NEVER).build();
        for (int request = 0; request < 2; request++) {
            client.tenant("down").resolveAsync("cookie:a", LookupOptions.DEFAULT);
            waiting.acquire();
        }

        assertThat(client.tenant("well").resolve("cookie:a", LookupOptions.DEFAULT.withDeadline(Duration.ofSeconds(4))))
                .isPresent();
    }

    @Test
    void anAnswerOlderThanOneAlreadyGivenIsRepeated() {
        Tenant shop = first.client().hedgeAfter(NEVER).build().tenant("shop");
        first.behaviour = call -> found(call, first.calls.size() == 2 ? 8 : 9);

        shop.resolve("cookie:a", LookupOptions.DEFAULT);

        assertThat(shop.resolve("cookie:a", LookupOptions.DEFAULT).orElseThrow().asOf())
                .isEqualTo(9);
        assertThat(first.calls.get(2).body()).contains("\"at_least\":9");
    }

    @Test
    void aRepeatLeavesTheSlowLaneThatMadeItsAnswerOld() {
        // The lanes show in their timeouts, which are all alike from the nodes' limit of 7 seconds.
        Tenant shop = first.client().hedgeAfter(Duration.ofSeconds(6)).build().tenant("shop");
        first.behaviour = call -> switch (first.calls.size()) {
            case 2 -> Reply.ok("{'profiles':[{'error':'unavailable'}]}");
            case 3 -> found(call, 8);
            default -> found(call, 9);
        };

        shop.resolve("cookie:a", LookupOptions.DEFAULT);
        shop.resolve("cookie:a", LookupOptions.DEFAULT);

        assertThat(first.calls.get(3).target())
                .isEqualTo(first.calls.get(0).target())
                .isNotEqualTo(first.calls.get(2).target());
    }

    @Test
    void aLookupThatWasLateOnceDoesNotWaitForItsPatientRequest() {
        var isPatient = new AtomicBoolean();
        first.behaviour = call -> {
            if (call.target().contains("timeout=600")) {
                isPatient.set(true);
                return Reply.never();
            }
            return isPatient.get() ? found(call, 5) : Reply.ok("{'profiles':[{'error':'unavailable'}]}");
        };
        Tenant shop = first.client()
                .hedgeAfter(Duration.ofMillis(100))
                .timeout(NEVER)
                .build()
                .tenant("shop");

        assertThat(shop.resolve("cookie:a", LookupOptions.DEFAULT.withAtLeast(0)))
                .isPresent();
    }

    @Test
    void aReplicaThatGaveUpIsNotTheNextToBeAsked() {
        Tenant shop = routedToFirst(NEVER);
        first.behaviour = call -> Reply.ok("{'profiles':[{'error':'unavailable'}]}");

        assertThat(shop.resolve("cookie:a", LookupOptions.DEFAULT.withAtLeast(5)))
                .isPresent();

        assertThat(first.calls).hasSize(1);
    }

    @Test
    void aPositionThatTheTenantLacksIsDroppedUnlessTheCallNamedIt() {
        Tenant shop = first.client()
                .hedgeAfter(NEVER)
                .consistency(Consistency.SESSION)
                .build()
                .tenant("shop");
        first.behaviour = call ->
                call.body().contains("999") ? Reply.ok("{'profiles':[{'error':'position_ahead'}]}") : found(call, 5);

        shop.observe(999);
        assertThat(shop.resolve("cookie:a", LookupOptions.DEFAULT)).isPresent();
        assertThat(first.calls.get(1).body()).doesNotContain("at_least");
        assertThat(shop.position()).isEqualTo(5);

        assertThatThrownBy(() -> shop.resolve("cookie:a", LookupOptions.DEFAULT.withAtLeast(999)))
                .isInstanceOfSatisfying(
                        IdgraphException.class, e -> assertThat(e.status()).isEqualTo(409));
        assertThat(shop.position()).isEqualTo(5);
    }

    private Tenant routedToASilentNode() {
        first.behaviour = call -> Reply.never();
        return routedToFirst(Duration.ofMillis(300));
    }

    private Tenant routedToFirst(Duration hedgeAfter) {
        second.behaviour = call -> call.target().equals("/v1/routes") ? Reply.routes(first, second) : found(call, 5);
        IdgraphClient client = second.client()
                .routeToLeaders(true)
                .timeout(NEVER)
                .hedgeAfter(hedgeAfter)
                .build();
        client.routes();
        return client.tenant("shop");
    }

    /** Each profile's ID is its lookup. */
    private static Reply found(Call call, long asOf) {
        List<Map<String, String>> profiles = new ArrayList<>();
        Map<String, Long> positions = new HashMap<>();
        for (JsonNode lookup : lookupsOf(call)) {
            String tenant = lookup.get("tenant").asText();
            profiles.add(
                    Map.of("profile_id", tenant + "/" + lookup.get("identifier").asText()));
            positions.put(tenant, asOf);
        }
        return Reply.ok(new String(Json.write(Map.of("profiles", profiles, "as_of", positions)), UTF_8));
    }

    private static JsonNode lookupsOf(Call call) {
        return Json.read(call.body().getBytes(UTF_8), JsonNode.class).get("lookups");
    }
}
