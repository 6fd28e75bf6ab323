package io.idgraph.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** A command's first attempt is told to wait, and the name meanwhile passes to another tenant. */
class RemadeNameCommandsTest {
    private volatile String tenantId = "first";
    private volatile boolean hasReachedSuccessor;
    private volatile boolean hasNumbers;

    static Stream<Arguments> commands() {
        return Stream.of(
                        "erase -t shop login:ada",
                        "block -t shop cookie:c1",
                        "keys create -t shop --scope admin",
                        "tenant quota shop --identifiers 1",
                        "tenant create shop --expire-after-days cookie=30")
                .flatMap(command -> Stream.of(Arguments.of(command, true), Arguments.of(command, false)));
    }

    @ParameterizedTest
    @MethodSource("commands")
    void itsRepeatSparesTheSuccessor(String command, boolean numbersDeletions) throws IOException {
        hasNumbers = numbersDeletions;
        HttpServer node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        node.createContext("/", this::answer);
        node.start();
        List<String> arguments = new ArrayList<>(List.of(command.split(" ")));
        arguments.addAll(List.of(
                "--key=key", "--url=http://127.0.0.1:" + node.getAddress().getPort()));
        try {
            assertThat(Run.of(arguments.toArray(String[]::new)).err()).contains("has been deleted");
            assertThat(hasReachedSuccessor).isFalse();
        } finally {
            node.stop(0);
        }
    }

    private void answer(HttpExchange exchange) throws IOException {
        if (exchange.getRequestMethod().equals("GET")) {
            String number = hasNumbers ? ",'last_deletion':" + (tenantId.equals("first") ? 5 : 9) : "";
            reply(exchange, 200, "{'now':1767225600000,'tenant_id':'" + tenantId + "'" + number + "}");
        } else if (tenantId.equals("first")) {
            tenantId = "second";
            reply(exchange, 429, "{'error':'overloaded','message':'wait'}");
        } else if (exchange.getRequestURI().toString().matches(".*(tenant_id=first|last_deletion=5).*")) {
            reply(exchange, 410, "{'error':'tenant_deleted','message':'it has been deleted'}");
        } else {
            hasReachedSuccessor = true;
            reply(exchange, 200, "{'results':[{'status':'applied'}]}");
        }
    }

    private static void reply(HttpExchange exchange, int status, String json) throws IOException {
        try (exchange) {
            byte[] body = json.replace('\'', '"').getBytes(UTF_8);
            exchange.sendResponseHeaders(status, body.length);
            exchange.getResponseBody().write(body);
        }
    }
}
