package io.idgraph.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.node.NodeSettings;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class StoppingTest {
    private TestCluster cluster;
    private TestClient leaving;
    private String tenant;

    @BeforeEach
    void start() throws IOException {
        cluster = new TestCluster(Files.createTempDirectory("idgraph-stopping"), NodeSettings.defaults());
        leaving = cluster.admin();
        tenant = cluster.newTenant("{}");
    }

    @AfterEach
    void close() throws IOException {
        cluster.close();
    }

    @Test
    void aStoppingNodeAnswersItsLongPollsAndFinishesARequestUnderWay() throws Exception {
        String idle = cluster.newTenant("{}");
        var poll = CompletableFuture.supplyAsync(
                () -> leaving.get(idle + "/changes?after=1&wait=30"), Thread::startVirtualThread);
        try (Socket slow = new Socket(
                InetAddress.getLoopbackAddress(), URI.create(leaving.url()).getPort())) {
            String body = "[{\"ts\":1,\"identifiers\":[\"login:slow\",\"cookie:slow\"]}]";
            slow.getOutputStream()
                    .write(("POST " + tenant + "/events HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer " + leaving.key()
                                    + "\r\nExpect: 100-continue\r\nContent-Length: " + body.length() + "\r\n\r\n")
                            .getBytes(UTF_8));
            assertThat(slow.getInputStream().read()).isEqualTo('H');
            TestCluster.await(() -> cluster.node(0).requestsInFlight() == 2);

            Thread stop = Thread.ofPlatform().start(() -> cluster.node(0).stop(Duration.ZERO));

            assertThat(poll.get(20, TimeUnit.SECONDS).ok().get("changes")).isEmpty();
            slow.getOutputStream().write(body.getBytes(UTF_8));
            assertThat(new String(slow.getInputStream().readAllBytes(), UTF_8)).contains("200 OK", "connection: close");
            stop.join();
        }
        cluster.adminOfEachNode()
                .get(1)
                .get(tenant + "/resolve?identifier=cookie:slow")
                .ok();
    }

    @Test
    void aNodeWhosePeersAreGoneIsNotReadyAndRefusesAtOnce() {
        cluster.node(1).close();
        cluster.node(2).close();

        TestCluster.await(() -> leaving.get("/readyz").body().contains("lost touch"));

        assertThat(leaving.get(tenant).fails(503, "unavailable").toString()).contains("lost touch");
        leaving.get("/healthz").ok();
        TestCluster.await(() -> leaving.get("/metrics").body().contains("idgraph_problems{kind=\"cut_off\"} 1"));
    }
}
