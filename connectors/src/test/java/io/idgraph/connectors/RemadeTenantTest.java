package io.idgraph.connectors;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.idgraph.client.IdgraphClient;
import io.idgraph.client.IdgraphException;
import io.idgraph.client.MultiTenantWriter;
import io.idgraph.client.Result;
import io.idgraph.connectors.kafka.Destination;
import io.idgraph.connectors.kafka.TenantSource;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The tenant {@code shop} is deleted and made again while its events wait for a retry. */
class RemadeTenantTest {
    private static final byte[] EVENT = "{\"ts\":1,\"identifiers\":[\"cookie:c\"]}".getBytes(UTF_8);

    private final HttpServer node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    private final MultiTenantWriter writer;
    private volatile boolean isRemade;

    RemadeTenantTest() throws IOException {
        node.createContext("/", this::answer);
        node.start();
        URI url = URI.create("http://127.0.0.1:" + node.getAddress().getPort());
        writer = IdgraphClient.builder(List.of(url), "key")
                .routeToLeaders(false)
                .build()
                .writer();
    }

    @AfterEach
    void stop() {
        node.stop(0);
    }

    @Test
    void theSourceRefusesThemAndGoesOn() {
        Destination destination = Destination.namedBy(TenantSource.parse("topic"), writer);
        var record = new ConsumerRecord<>("shop", 0, 0, new byte[0], EVENT);

        assertThat(destination.add("shop", record, EVENT).join())
                .extracting(Result::status, Result::reason)
                .containsExactly(Result.Status.REFUSED, "tenant_deleted");
        assertThat(destination.add("shop", record, EVENT).join().isSaved()).isTrue();
    }

    @Test
    void anyOtherUserOfTheWriterMustResumeTheTenant() {
        assertThatThrownBy(writer.addJson("shop", EVENT)::join).hasMessageContaining("deleted");

        assertThatThrownBy(() -> writer.addJson("shop", EVENT).join()).isInstanceOf(IdgraphException.class);
    }

    private void answer(HttpExchange exchange) throws IOException {
        if (exchange.getRequestMethod().equals("GET")) {
            reply(exchange, 200, "{'last_deletion':5}");
        } else if (!isRemade) {
            isRemade = true;
            reply(exchange, 200, "{'results':[{'status':'retry','reason':'unavailable'}]}");
        } else if (exchange.getRequestURI().toString().contains("last_deletion=5")) {
            reply(exchange, 410, "{'error':'tenant_deleted','message':'deleted','tenant':'shop','deletion':9}");
        } else {
            reply(exchange, 200, "{'results':[{'status':'applied','position':2}]}");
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
