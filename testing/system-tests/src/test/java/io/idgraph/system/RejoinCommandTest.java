package io.idgraph.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.idgraph.cli.terminal.Exit;
import io.idgraph.client.Event;
import io.idgraph.client.Request;
import io.idgraph.client.Tenant;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

@ExtendWith(SharedCluster.class)
class RejoinCommandTest {
    private static final List<String> ANN = List.of("login:ann");

    // The command's writes, in the order in which it sends them.
    private static final int UNBLOCK = 1;
    private static final int RETRIES = 2;

    private final AtomicInteger writes = new AtomicInteger();

    @Test
    void rejoinsThoughTheAnswerToItsUnblockIsLost() throws IOException {
        withAnnBlocked("lost-answer");

        runLosingAnswer(UNBLOCK, "unblock -t lost-answer --rejoin --id ticket login:ann")
                .succeeded();

        assertThat(writes).hasValueGreaterThanOrEqualTo(UNBLOCK);
        assertThat(sizeOfAnn("lost-answer")).isEqualTo(2);
        run("unblock -t lost-answer --rejoin --id ticket login:ann").succeeded();
    }

    @Test
    void countsAPairAsRejoinedThoughTheAnswerToItsRetryIsLost() throws IOException {
        withAnnBlocked("lost-count").send(List.of(Event.link(3, "login:ann", "login:bob")));

        Run run = runLosingAnswer(RETRIES, "unblock -t lost-count --rejoin login:ann");

        assertThat(sizeOfAnn("lost-count")).isEqualTo(2);
        assertThat(run.json().get("rejoined").asInt()).as(run.out()).isOne();
        assertThat(run.json().get("not_rejoined").asInt()).as(run.out()).isOne();
    }

    @Test
    void failsIfAnEarlierRunHasLeftPairsWaiting() throws IOException {
        withAnnBlocked("cut-short");
        run("unblock -t cut-short --id ticket login:ann").succeeded();

        Run again = run("unblock -t cut-short --rejoin --id ticket login:ann");

        assertThat(again.exitCode()).isEqualTo(Exit.FAILED);
        assertThat(again.err()).contains("leave out --id");
        assertThat(sizeOfAnn("cut-short")).isOne();
    }

    @Test
    void leavesTheRejoinToAutomaticRepair() throws IOException {
        Tenant tenant = withAnnBlocked("automatic");
        tenant.put(Map.of("auto_repair", true));

        Run run = run("unblock -t automatic --rejoin login:ann").succeeded();

        assertThat(run.err()).contains("--rejoin is not needed");
        long position = run.json().get("position").asLong();
        tenant.call(Request.get("changes").with("after", position).waiting(Duration.ofSeconds(30)));
        JsonNode next = tenant.call(Request.get("log").with("after", position));
        assertThat(next.at("/events/0/id").asText()).startsWith("auto-retry-");
        assertThat(sizeOfAnn("automatic")).isEqualTo(2);
    }

    private static Tenant withAnnBlocked(String name) {
        Tenant tenant = SharedCluster.newTenant(name, Map.of("auto_repair", false));
        tenant.send(List.of(
                new Event("link", null, 1L, List.of("login:ann", "cookie:c")), new Event("block", "b", 2L, ANN)));
        return tenant;
    }

    private static int sizeOfAnn(String tenant) throws IOException {
        return run("resolve -t " + tenant + " login:ann").json().get("size").asInt();
    }

    private Run runLosingAnswer(int lostWrite, String command) throws IOException {
        HttpServer relay = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        relay.createContext("/", exchange -> passOn(exchange, lostWrite));
        relay.start();
        try {
            return run(command + " --key any --url http://127.0.0.1:"
                    + relay.getAddress().getPort());
        } finally {
            relay.stop(0);
        }
    }

    private void passOn(HttpExchange exchange, int lostWrite) throws IOException {
        try (exchange) {
            String method = exchange.getRequestMethod();
            byte[] body = exchange.getRequestBody().readAllBytes();
            byte[] answer = SharedCluster.client()
                    .call(new Request(method, exchange.getRequestURI().toString(), body, Duration.ZERO))
                    .toString()
                    .getBytes(StandardCharsets.UTF_8);
            if (method.equals("GET") || writes.incrementAndGet() != lostWrite) {
                exchange.sendResponseHeaders(200, answer.length);
                exchange.getResponseBody().write(answer);
            }
        }
    }

    private static Run run(String command) {
        return Run.onSharedCluster(command.split(" ", -1));
    }
}
