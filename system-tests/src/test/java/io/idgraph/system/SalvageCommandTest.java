package io.idgraph.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

/** The command, and so the Java client, against a node whose salvage takes two calls. */
class SalvageCommandTest {
    private final ObjectMapper json = new ObjectMapper();
    private final List<JsonNode> bodies = new CopyOnWriteArrayList<>();

    @Test
    void asksForASalvageUntilItIsDoneAndNeverWithADiscard() throws IOException {
        HttpServer node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        node.createContext("/", this::answer);
        node.start();
        try {
            String command = "tenant recover shop --salvage --key any --url http://127.0.0.1:"
                    + node.getAddress().getPort();

            assertThat(Run.of((command + " --discard").split(" ")).err()).contains("only one of");
            Run.of((command + " --limit email=2").split(" ")).succeeded();
        } finally {
            node.stop(0);
        }

        JsonNode expected = json.readTree("""
                {"discard": false, "salvage": true, "policy": {"limits": {"email": 2}}}""");
        assertThat(bodies).containsExactly(expected, expected);
    }

    private void answer(HttpExchange exchange) throws IOException {
        try (exchange) {
            if (exchange.getRequestURI().getPath().equals("/v1/tenants/shop/recover")) {
                bodies.add(json.readTree(exchange.getRequestBody()));
            }
            byte[] reply = ("{\"done\": " + (bodies.size() > 1) + "}").getBytes(UTF_8);
            exchange.sendResponseHeaders(200, reply.length);
            exchange.getResponseBody().write(reply);
        }
    }
}
