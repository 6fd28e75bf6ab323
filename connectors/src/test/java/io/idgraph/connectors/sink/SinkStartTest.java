package io.idgraph.connectors.sink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import io.idgraph.client.IdgraphClient;
import io.idgraph.client.IdgraphException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.kafka.common.KafkaException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The sink is given no broker, so it fails as soon as it turns to Kafka. */
@Timeout(60)
class SinkStartTest {
    private final HttpServer node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    private final KafkaSink sink;
    private volatile int status = 503;
    private Consumer<String> onTrouble = _ -> {};

    SinkStartTest() throws IOException {
        node.createContext("/", exchange -> {
            String body = status == 200 ? "{\"tenants\":[]}" : "{\"error\":\"unavailable\",\"message\":\"no\"}";
            exchange.sendResponseHeaders(status, body.length());
            exchange.getResponseBody().write(body.getBytes(StandardCharsets.UTF_8));
            exchange.close();
        });
        node.start();
        IdgraphClient client = IdgraphClient.builder(
                        List.of(URI.create(
                                "http://127.0.0.1:" + node.getAddress().getPort())),
                        "key")
                .routeToLeaders(false)
                .retryFor(Duration.ZERO)
                .build();
        sink = new KafkaSink(new SinkSettings("changes", null, Map.of()), client, trouble -> onTrouble.accept(trouble));
    }

    @AfterEach
    void stop() {
        node.stop(0);
    }

    @Test
    void itWaitsOutAnOutage() {
        onTrouble = _ -> status = 200;

        assertThatThrownBy(() -> sink.run(_ -> {})).isInstanceOf(KafkaException.class);
        assertThat(status).isEqualTo(200);
    }

    @Test
    void itCanBeStoppedMeanwhileAndHasDisplacedNobody() {
        onTrouble = _ -> sink.stop();

        assertThatCode(() -> sink.run(_ -> {})).doesNotThrowAnyException();
    }

    @Test
    void aWrongKeyEndsItBeforeItDisplacesAnother() {
        status = 401;

        assertThatThrownBy(() -> sink.run(_ -> {})).isInstanceOf(IdgraphException.class);
    }
}
