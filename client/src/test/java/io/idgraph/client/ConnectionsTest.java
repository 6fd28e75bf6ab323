package io.idgraph.client;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.client.FakeNode.Call;
import io.idgraph.client.FakeNode.Reply;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** One URL need not be one node, nor a pooled connection a live one. */
@Timeout(60)
class ConnectionsTest {
    private static final Duration NEVER = Duration.ofMinutes(5);
    private static final List<Event> ONE_LINK = List.of(Event.link(7, "cookie:c"));
    private static final Reply FOUND = Reply.ok("{'profiles':[{'profile_id':'p'}],'as_of':{'shop':1}}");

    @AutoClose
    private final FakeNode node = new FakeNode();

    @AutoClose
    private final Balancer balancer = new Balancer(node);

    @Test
    void aWriteSpendsNoAttemptOnForgottenConnections() throws InterruptedException {
        Tenant shop =
                balancer.client().timeout(NEVER).retryFor(Duration.ZERO).build().tenant("shop");
        fillPool(shop);
        balancer.forgetConnections();
        Thread.sleep(1_100);

        assertThat(shop.send(ONE_LINK)).allMatch(Result::isSaved);
    }

    @Test
    void norDoesALookup() {
        Tenant shop = balancer.client().timeout(NEVER).retryFor(NEVER).build().tenant("shop");
        fillPool(shop);
        node.behaviour = call -> FOUND;
        shop.resolve("cookie:c");
        balancer.forgetConnections();

        assertThat(shop.resolve("cookie:c")).isPresent();
    }

    @Test
    void norAnyCallOnOnesThatWereClosed() throws InterruptedException {
        Tenant shop = balancer.client().retryFor(Duration.ZERO).build().tenant("shop");
        fillPool(shop);
        balancer.closeConnections();
        Thread.sleep(150);
        assertThat(shop.send(ONE_LINK)).allMatch(Result::isSaved);

        balancer.closeConnections();
        node.behaviour = call -> Reply.ok("{'home':7}");
        assertThat(shop.call(Request.get()).path("home").asInt()).isEqualTo(7);
    }

    @Test
    void aCallLeavesANodeThatIsCutOffBehindTheBalancer() {
        try (FakeNode sound = new FakeNode()) {
            Tenant shop = balancer.client().retryFor(NEVER).build().tenant("shop");
            fillPool(shop);
            node.behaviour = call -> Reply.error(503, "unavailable");
            balancer.node = sound;

            assertThat(shop.send(ONE_LINK)).allMatch(Result::isSaved);
        }
    }

    @Test
    void callsInTurnShareAConnectionEvenIfTheyAreRefused() {
        node.behaviour = call -> node.calls.size() % 2 == 0 ? Reply.applied(call) : Reply.error(429, "overloaded");
        Tenant shop = balancer.client().build().tenant("shop");

        for (int i = 0; i < 10; i++) {
            shop.send(ONE_LINK);
        }

        assertThat(balancer.connections()).isEqualTo(1);
    }

    @Test
    void aRefusalIsReadThoughItCutsTheUploadShort() throws IOException {
        try (var server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            var answer = new Http("key", null, NEVER)
                    .start(
                            URI.create("http://127.0.0.1:" + server.getLocalPort()),
                            Request.of("POST", "v1", "events").withBody(new byte[32 << 20]),
                            Http.WHOLE);
            try (Socket proxy = server.accept()) {
                assertThat(proxy.getInputStream().read()).isEqualTo('P');
                proxy.getOutputStream().write("HTTP/1.1 413 No\r\nContent-Length: 0\r\n\r\n".getBytes(US_ASCII));
            }

            assertThat(answer.join().failure().status()).isEqualTo(413);
        }
    }

    @Test
    @Tag("long")
    void aLongPollThatAProxyCutsIsAskedAgainWithLessWaitAndSpendsNoRetries() {
        node.behaviour = call -> {
            if (waitOf(call) >= 6) {
                Thread.sleep(6_100);
                return new Reply(504, "<html>", "0", false);
            }
            return Reply.ok("{}");
        };
        IdgraphClient client = node.client().retryFor(Duration.ofSeconds(6)).build();

        client.changes(Map.of("shop", "0"), 10, Duration.ofSeconds(20));
        client.tenant("shop").changes(0, Duration.ofSeconds(25));

        assertThat(waitOf(node.calls.get(0))).isEqualTo(20);
        assertThat(node.calls)
                .filteredOn(call -> call.target().contains("shop"))
                .hasSize(1);
    }

    private static int waitOf(Call call) {
        return Integer.parseInt((call.target() + call.body()).replaceFirst(".*wait(=|\":)(\\d+).*", "$2"));
    }

    /** Leaves 16 idle connections. */
    private void fillPool(Tenant shop) {
        var together = new CountDownLatch(16);
        node.behaviour = call -> {
            together.countDown();
            together.await();
            return Reply.applied(call);
        };
        List<Thread> threads = Stream.generate(() -> new Thread(() -> shop.send(ONE_LINK)))
                .limit(16)
                .toList();
        threads.forEach(Thread::start);
        for (Thread thread : threads) {
            try {
                thread.join();
            } catch (InterruptedException e) {
                throw new AssertionError(e);
            }
        }
    }
}
