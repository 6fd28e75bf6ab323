package io.idgraph.testkit.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;

class AsyncApiTest {
    @Test
    void aStalledNodeGetsNoMoreConnectionsAndItsLateAnswerGoesToNobody() throws IOException {
        var stall = new CompletableFuture<Void>();
        Set<InetSocketAddress> connections = ConcurrentHashMap.newKeySet();
        HttpServer node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 100);
        node.createContext("/", exchange -> {
            connections.add(exchange.getRemoteAddress());
            if (!exchange.getRequestURI().getPath().equals("/first")) {
                stall.join();
            }
            exchange.sendResponseHeaders(Response.OK, 0);
            try (var out = exchange.getResponseBody()) {
                out.write(exchange.getRequestURI().getPath().getBytes(UTF_8));
            }
        });
        node.start();
        URI url = URI.create("http://127.0.0.1:" + node.getAddress().getPort());

        try (var api = new Api(List.of(url), "key", null);
                AsyncApi async = api.async(1)) {
            assertThat(ask(async, url, "/first", Api.ANSWER_TIME)).hasToString("200 /first");
            for (int i = 0; i < 3; i++) {
                assertThat(ask(async, url, "/stalled", Duration.ofMillis(1)).isMissing())
                        .isTrue();
            }
            stall.complete(null);

            assertThat(ask(async, url, "/last", Api.ANSWER_TIME)).hasToString("200 /last");
            assertThat(connections).hasSize(1);
        } finally {
            stall.complete(null);
            node.stop(0);
        }
    }

    private static Response ask(AsyncApi api, URI node, String target, Duration patience) {
        var answer = new CompletableFuture<Response>();
        api.loop().execute(() -> api.send(node, Request.get(target), patience, answer::complete));
        return answer.join();
    }
}
