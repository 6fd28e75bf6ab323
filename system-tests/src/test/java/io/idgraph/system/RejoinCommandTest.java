package io.idgraph.system;

import static org.assertj.core.api.Assertions.assertThat;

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
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

@ExtendWith(SharedCluster.class)
class RejoinCommandTest {
    private static final List<String> ANN = List.of("login:ann");

    private final AtomicBoolean hasLostAnAnswer = new AtomicBoolean();

    @Test
    void rejoinsThoughTheAnswerToItsUnblockIsLost() throws IOException {
        withAnnBlocked("lost-answer");
        HttpServer relay = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        relay.createContext("/", this::passOn);
        relay.start();
        try {
            String url = "http://127.0.0.1:" + relay.getAddress().getPort();
            run("unblock -t lost-answer --rejoin --id ticket login:ann --key any --url " + url)
                    .succeeded();
        } finally {
            relay.stop(0);
        }

        assertThat(hasLostAnAnswer).isTrue();
        assertThat(sizeOfAnn("lost-answer")).isEqualTo(2);
        run("unblock -t lost-answer --rejoin --id ticket login:ann").succeeded();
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

    private static void withAnnBlocked(String name) {
        Tenant tenant = SharedCluster.newTenant(name, Map.of());
        tenant.send(List.of(
                new Event("link", null, 1L, List.of("login:ann", "cookie:c")), new Event("block", "b", 2L, ANN)));
    }

    private static int sizeOfAnn(String tenant) throws IOException {
        return run("resolve -t " + tenant + " login:ann").json().get("size").asInt();
    }

    private void passOn(HttpExchange exchange) throws IOException {
        try (exchange) {
            String method = exchange.getRequestMethod();
            byte[] body = exchange.getRequestBody().readAllBytes();
            byte[] answer = SharedCluster.client()
                    .call(new Request(method, exchange.getRequestURI().toString(), body, Duration.ZERO))
                    .toString()
                    .getBytes(StandardCharsets.UTF_8);
            if (method.equals("GET") || hasLostAnAnswer.getAndSet(true)) {
                exchange.sendResponseHeaders(200, answer.length);
                exchange.getResponseBody().write(answer);
            }
        }
    }

    private static Run run(String command) {
        return Run.onSharedCluster(command.split(" ", -1));
    }
}
