package io.idgraph.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cli.local.LocalCluster;
import io.idgraph.client.IdgraphClient;
import io.idgraph.client.Tenant;
import java.io.IOException;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Calls that have lain in a paused node's socket must not undo later ones. */
@Tag("long")
class PausedNodeTest {
    private static final String SHOP = "/v1/tenants/shop";

    @Test
    void noneReachesTheSuccessorOfItsTenant(@TempDir Path dir) throws Exception {
        try (LocalCluster cluster = LocalCluster.onFreePorts(dir, 3)) {
            cluster.up(3);
            String key = cluster.adminKey();
            Tenant shop = IdgraphClient.builder(List.of(cluster.url(0)), key)
                    .routeToLeaders(false)
                    .build()
                    .tenant("shop");
            shop.put(Map.of());

            Tenant other = IdgraphClient.builder(List.of(cluster.url(2)), key)
                    .routeToLeaders(false)
                    .build()
                    .tenant("other");
            other.put(Map.of());
            List<Socket> calls;
            signal("STOP", cluster);
            try {
                calls = List.of(
                        send(cluster, "PUT " + SHOP, "{\"purge_after_hours\":5}"),
                        send(cluster, "PUT " + SHOP + "/quota", "{\"identifiers\":1}"),
                        send(cluster, "POST " + SHOP + "/events", "{\"ts\":1,\"identifiers\":[\"login:ada\"]}"),
                        // As the clients date a long body.
                        send(
                                cluster,
                                "POST /v1/tenants/other/events?sent_at=" + (System.currentTimeMillis() + 60_000),
                                "{\"ts\":2,\"identifiers\":[\"login:ada\"]}"),
                        send(cluster, "DELETE " + SHOP + "?confirm=shop", ""));
                Thread.sleep(Duration.ofSeconds(8));
                Run deletion = Run.of(
                        "tenant",
                        "delete",
                        "shop",
                        "--confirm",
                        "shop",
                        "--url",
                        cluster.url(0).toString(),
                        "--key",
                        key);
                assertThat(deletion.err()).contains("did not confirm");
                assertThat(deletion.exitCode()).isOne();
                shop.put(Map.of());
            } finally {
                signal("CONT", cluster);
            }

            for (Socket call : calls) {
                try (call) {
                    assertThat(new String(call.getInputStream().readNBytes(12), StandardCharsets.UTF_8))
                            .matches("HTTP/1.1 (503|429)");
                }
            }
            assertThat(shop.info().purgeAfterHours()).isEqualTo(168);
            assertThat(shop.resolve("login:ada")).isEmpty();
        }
    }

    private static Socket send(LocalCluster cluster, String line, String body) throws IOException {
        var socket = new Socket(cluster.url(2).getHost(), cluster.url(2).getPort());
        socket.setSoTimeout(30_000);
        String head = line + " HTTP/1.1\r\nAuthorization: Bearer " + cluster.adminKey() + "\r\nContent-Length: "
                + body.length();
        socket.getOutputStream().write((head + "\r\n\r\n" + body).getBytes(StandardCharsets.UTF_8));
        return socket;
    }

    private static void signal(String name, LocalCluster cluster) throws IOException, InterruptedException {
        long pid = cluster.process(2).orElseThrow().pid();
        assertThat(new ProcessBuilder("sh", "-c", "kill -" + name + " " + pid)
                        .start()
                        .waitFor())
                .isZero();
    }
}
