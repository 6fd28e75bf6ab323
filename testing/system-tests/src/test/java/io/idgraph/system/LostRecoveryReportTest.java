package io.idgraph.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** {@code tenant recover} is told that there is nothing to recover, by a stand-in for a node. */
class LostRecoveryReportTest {
    @ParameterizedTest
    @CsvSource({"shop, 0, report was lost", "other, 1, nothing to recover"})
    void thatIsASuccessOnlyIfTheTenantWasSetAsideAtItsStart(String setAside, int exitCode, String remark)
            throws IOException {
        HttpServer node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        node.createContext("/", call -> {
            try (call) {
                boolean isOrder = call.getRequestURI().getPath().endsWith("recover");
                byte[] answer = (isOrder
                                ? "{\"error\":\"conflict\",\"message\":\"there is nothing to recover\"}"
                                : "{\"problems\":[{\"message\":\"tenant %s is set aside\"}]}".formatted(setAside))
                        .getBytes(UTF_8);
                call.sendResponseHeaders(isOrder ? 409 : 200, answer.length);
                call.getResponseBody().write(answer);
            }
        });
        node.start();
        try {
            Run run = Run.of(
                    "tenant",
                    "recover",
                    "shop",
                    "--key=k",
                    "--url=http://localhost:" + node.getAddress().getPort());

            assertThat(run.err()).contains(remark);
            assertThat(run.exitCode()).isEqualTo(exitCode);
        } finally {
            node.stop(0);
        }
    }
}
