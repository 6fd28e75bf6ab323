package io.idgraph.client;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.idgraph.client.FakeNode.Reply;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class EventWriterTest {
    @AutoClose
    private final FakeNode node = new FakeNode();

    private final Tenant tenant = node.client().build().tenant("shop");

    @Test
    void keepsOrderAndMatchesResultsWhileEveryOtherRequestFails() {
        List<String> saved = new CopyOnWriteArrayList<>();
        node.behaviour = call -> {
            if (node.calls.size() % 2 == 1) {
                return Reply.error(node.calls.size() % 4 == 1 ? 429 : 503, "busy");
            }
            saved.addAll(call.body().lines().toList());
            return Reply.applied(call);
        };
        List<Event> events = links(25_000);
        List<CompletableFuture<Result>> results = new ArrayList<>();

        try (EventWriter writer = tenant.writer()) {
            events.forEach(event -> results.add(writer.add(event)));
        }

        assertThat(saved)
                .isEqualTo(events.stream()
                        .map(event -> new String(Json.write(event), UTF_8))
                        .toList());
        assertThat(results.stream().map(result -> result.join().position()).toList())
                .isEqualTo(events.stream().map(Event::ts).toList());
        assertThat(node.calls).allMatch(call -> call.body().lines().count() <= 10_000);
        assertThat(tenant.position()).isEqualTo(25_000);
    }

    @Test
    void aBatchThatIsTooLargeForAQuotaIsSentInSmallerOnes() {
        List<String> saved = new CopyOnWriteArrayList<>();
        var allAdded = new CountDownLatch(1);
        node.behaviour = call -> {
            allAdded.await();
            if (call.body().lines().count() > 3) {
                return Reply.error(429, "over_quota");
            }
            saved.addAll(call.body().lines().toList());
            return Reply.applied(call);
        };

        try (EventWriter writer = tenant.writer()) {
            links(8).forEach(writer::add);
            allAdded.countDown();
        }

        assertThat(saved)
                .isEqualTo(links(8).stream()
                        .map(event -> new String(Json.write(event), UTF_8))
                        .toList());
    }

    @Test
    @Tag("long")
    void itWaitsOutOverloadAsToldWhileADirectCallKeepsItsDeadline() {
        Deadline calm = Deadline.in(Duration.ofSeconds(12));
        node.behaviour = call ->
                calm.hasPassed() ? Reply.applied(call) : new Reply(429, "{\"error\":\"overloaded\"}", "7", false);
        Tenant hurried = node.client().retryFor(Duration.ofSeconds(6)).build().tenant("shop");

        assertThatThrownBy(() -> hurried.send(links(1))).isInstanceOf(IdgraphException.class);
        try (EventWriter writer = hurried.writer()) {
            assertThat(writer.add(links(1).get(0)).join().isSaved()).isTrue();
        }

        assertThat(node.calls).hasSizeLessThanOrEqualTo(4);
    }

    @Test
    void aQuotaStillSpendsTheTimeForRetries() {
        node.behaviour = call -> Reply.error(429, "over_quota");
        EventWriter writer = node.client()
                .retryFor(Duration.ofSeconds(2))
                .build()
                .tenant("shop")
                .writer();

        assertThatThrownBy(writer.add(links(1).get(0))::join).hasCauseInstanceOf(IdgraphException.class);
    }

    @Test
    void blocksWhenTheBufferIsFull() throws InterruptedException {
        CountDownLatch answer = new CountDownLatch(1);
        node.behaviour = call -> {
            answer.await();
            return Reply.applied(call);
        };
        AtomicInteger added = new AtomicInteger();
        try (EventWriter writer = tenant.writer(EventFormat.NATIVE, 1_000)) {
            Thread producer = new Thread(() -> links(30).forEach(event -> {
                writer.add(event);
                added.incrementAndGet();
            }));
            producer.start();
            do {
                producer.join(20);
            } while (producer.isAlive() && producer.getState() != Thread.State.WAITING);

            assertThat(added.get()).isLessThan(10);
            answer.countDown();
            producer.join();
        }
        assertThat(tenant.position()).isEqualTo(30);
    }

    @Test
    void sendsNothingAfterAnEventThatFailed() {
        CountDownLatch reject = new CountDownLatch(1);
        node.behaviour = call -> {
            reject.await();
            return Reply.error(401, "bad_key");
        };
        EventWriter writer = tenant.writer();
        List<CompletableFuture<Result>> results =
                links(15_000).stream().map(writer::add).toList();
        reject.countDown();

        assertThatThrownBy(writer::close)
                .isInstanceOfSatisfying(
                        IdgraphException.class, e -> assertThat(e.code()).isEqualTo("bad_key"));
        assertThatThrownBy(() -> writer.add(Event.link(1, "cookie:c"))).isInstanceOf(IdgraphException.class);
        assertThat(results).allMatch(CompletableFuture::isCompletedExceptionally);
        assertThat(node.calls).hasSize(1);
    }

    @Test
    void anEventThatSinksItsRequestIsRefusedAlone() {
        node.behaviour =
                call -> call.body().contains("cookie:5\"") ? Reply.error(413, "too_large") : Reply.applied(call);

        List<Result> results = tenant.send(links(8));

        assertThat(results).extracting(Result::position).containsExactly(1L, 2L, 3L, 4L, 0L, 6L, 7L, 8L);
        assertThat(results.get(4).reason()).isEqualTo("too_large");
    }

    @Test
    void leavesItToTheNodeWhetherAFieldsBytesMatter() {
        for (String event :
                List.of("{\"name\": \"M\u00fcller\"}", "{\"tag \\ud83d\": 1}", "{\"path\": \"C:\\users\\u12\"}")) {
            assertThat(EventJson.isOneObject(event.getBytes(ISO_8859_1))).isTrue();
            assertThat(EventJson.isOneObject((event + "x").getBytes(ISO_8859_1)))
                    .isFalse();
        }
    }

    @Test
    void takesJsonOverSeveralLinesAndRefusesAnythingButOneObject() {
        try (EventWriter writer = tenant.writer()) {
            for (String bad : List.of("", "{", "[{}]", "{} {}", "{}x", "7", "\uFEFF{}")) {
                assertThat(writer.addJson(bad.getBytes(UTF_8)).join().reason()).isEqualTo("malformed_json");
            }
            assertThat(writer.addJson("{}".getBytes(UTF_16LE)).join().isSaved()).isFalse();
            assertThat(writer.addJson("{\r\n\"ts\": 9\n}".getBytes(UTF_8))
                            .join()
                            .position())
                    .isEqualTo(9);
        }
        assertThat(node.calls).hasSize(1);
    }

    private static List<Event> links(int count) {
        return LongStream.rangeClosed(1, count)
                .mapToObj(ts -> Event.link(ts, "cookie:" + ts))
                .toList();
    }
}
