package io.idgraph.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

class FollowCommandTest {
    /** A purge can pass the cursor of the last change, though the follower has missed nothing. */
    @Test
    void itGoesOnFromTheCursorOfAnEmptyPage() throws IOException {
        List<String> queries = new CopyOnWriteArrayList<>();
        HttpServer node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        node.createContext("/v1/tenants/shop/changes", exchange -> {
            try (exchange) {
                queries.add(exchange.getRequestURI().getQuery());
                String page = "{\"cursor\":\"c%d\",\"changes\":[%s]}"
                        .formatted(queries.size(), queries.size() < 3 ? "" : "{}");
                exchange.sendResponseHeaders(200, page.length());
                exchange.getResponseBody().write(page.getBytes(StandardCharsets.UTF_8));
            }
        });
        node.start();
        try {
            String url = "http://127.0.0.1:" + node.getAddress().getPort();
            Run.of("changes", "--url", url, "--key", "key", "-t", "shop", "--follow", "--limit", "1")
                    .succeeded();
        } finally {
            node.stop(0);
        }

        assertThat(queries).map(query -> query.split("&", -1)[0]).containsExactly("after=0", "cursor=c1", "cursor=c2");
    }
}
