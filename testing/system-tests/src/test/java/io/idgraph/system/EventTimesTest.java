package io.idgraph.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The times that the command line gives its events, against a stand-in for a node whose clock is not ours. */
class EventTimesTest {
    private static final byte[] ANSWER =
            "{\"now\":1700000000042,\"results\":[{\"status\":\"applied\"}]}".getBytes(UTF_8);

    private final HttpServer node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    private final List<String> bodies = new CopyOnWriteArrayList<>();

    EventTimesTest() throws IOException {
        node.createContext("/", call -> {
            try (call) {
                bodies.add(new String(call.getRequestBody().readAllBytes(), UTF_8));
                call.sendResponseHeaders(200, ANSWER.length);
                call.getResponseBody().write(ANSWER);
            }
        });
        node.start();
    }

    @AfterEach
    void stop() {
        node.stop(0);
    }

    @ParameterizedTest
    @ValueSource(strings = {"link", "unlink", "unblock"})
    void anEventWithoutATimeTakesTheClusters(String command) {
        run(command).succeeded();

        assertThat(bodies.getLast()).contains("\"ts\":1700000000042");
    }

    @ParameterizedTest
    @ValueSource(strings = {"20260131", "202601310930", "1769851800"})
    void aDateOrSecondsAreNotTakenForMilliseconds(String ts) {
        assertThat(run("unlink --ts " + ts).err()).contains("--ts takes");
        assertThat(bodies).isEmpty();
    }

    private Run run(String command) {
        String url = "http://localhost:" + node.getAddress().getPort();
        return Run.of((command + " -t shop login:a cookie:c --key k --url " + url).split(" "));
    }
}
