package io.idgraph.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** What {@code accept-loss} says once no shard is reopening any more, against a stand-in for a node. */
class AcceptLossWaitTest {
    private static final String REOPENING = "{\"id\":2,\"cause\":\"reopening\",\"reopening\":true,\"best\":\"d\"}";

    @Test
    void aReopeningThatWasGivenUpIsNoSuccess() throws IOException {
        Run run = acceptLoss(0, REOPENING);

        assertThat(run.exitCode()).isOne();
        assertThat(run.out()).doesNotContain("No tenant has gone back");
        assertThat(run.err()).contains("Run this again");
    }

    @Test
    void oneThatEndedInACensusIs() throws IOException {
        Run run = acceptLoss(1, REOPENING);

        assertThat(run.exitCode()).isZero();
        assertThat(run.out()).contains("No tenant has gone back");
    }

    @Test
    void noShardIsSaidToReopenWhileTheControlGroupIsLost() throws IOException {
        Run run = acceptLoss(0, "{\"id\":0,\"cause\":\"no_copy\",\"reopening\":false}," + REOPENING);

        assertThat(run.exitCode()).isOne();
        assertThat(run.out()).contains("Shard 2 waits").doesNotContain("reopens");
    }

    @Test
    void aShardThatStallsAgainGetsTheOrderAgain() throws IOException {
        assertThat(acceptLoss(1, REOPENING, REOPENING.replace("true", "false")).exitCode())
                .isZero();
    }

    @Test
    void butNotIfAnotherCopyIsThenTheBest() throws IOException {
        assertThat(acceptLoss(1, REOPENING, REOPENING.replace("true", "false").replace("\"d\"", "\"e\""))
                        .exitCode())
                .isOne();
    }

    private static Run acceptLoss(int newCensuses, String stalls) throws IOException {
        return acceptLoss(newCensuses, stalls, "");
    }

    /** @param relapse the stalls that the first order leaves */
    private static Run acceptLoss(int newCensuses, String stalls, String relapse) throws IOException {
        AtomicInteger orders = new AtomicInteger();
        AtomicInteger lastCensus = new AtomicInteger(3);
        HttpServer node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        node.createContext("/", call -> {
            try (call) {
                String path = call.getRequestURI().getPath();
                boolean isOrder = path.endsWith("accept-loss");
                String left = orders.addAndGet(isOrder ? 1 : 0) == 1 ? relapse : "";
                int census = lastCensus.addAndGet(isOrder && left.isEmpty() ? newCensuses : 0);
                byte[] answer = (path.endsWith("census")
                                ? "{\"open\":false,\"last_ended\":%d,\"keys_suspended\":false,\"tenants\":[]}"
                                        .formatted(census)
                                : "{\"stalls\":[%s],\"silent_nodes\":[]}".formatted(isOrder ? stalls : left))
                        .getBytes(UTF_8);
                call.sendResponseHeaders(200, answer.length);
                call.getResponseBody().write(answer);
            }
        });
        node.start();
        try {
            return Run.of(
                    "accept-loss",
                    "--yes",
                    "--key=k",
                    "--url=http://localhost:" + node.getAddress().getPort());
        } finally {
            node.stop(0);
        }
    }
}
