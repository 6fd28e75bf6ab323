package io.idgraph.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.Test;

/** When {@code decommission} calls a node empty, against a stand-in for the nodes that it polls. */
class DecommissionWaitTest {
    private static final String VIEW = "{\"nodes\":[%s],\"shards\":[],\"problems\":[],\"control\":{\"leader\":%s}}";

    @Test
    void aNodeThatHasNotJoinedDoesNotEndTheWait() throws IOException {
        Queue<String> views = new ConcurrentLinkedQueue<>(List.of(
                VIEW.formatted("", "null"),
                VIEW.formatted("{\"id\":\"d\",\"state\":\"draining\"}", "\"a\""),
                VIEW.formatted("{\"id\":\"a\",\"state\":\"up\"}", "\"a\"")));
        HttpServer node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        node.createContext("/", call -> {
            try (call) {
                boolean isView = call.getRequestURI().getPath().equals("/v1/cluster");
                byte[] answer = (isView ? views.remove() : "{\"now\":1700000000000}").getBytes(UTF_8);
                call.sendResponseHeaders(200, answer.length);
                call.getResponseBody().write(answer);
            }
        });
        node.start();
        try {
            Run.of(
                            "decommission",
                            "d",
                            "--key=k",
                            "--url=http://localhost:" + node.getAddress().getPort())
                    .succeeded();
        } finally {
            node.stop(0);
        }

        assertThat(views).isEmpty();
    }
}
