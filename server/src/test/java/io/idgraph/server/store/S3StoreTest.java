package io.idgraph.server.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import io.idgraph.platform.ObjectStore;
import io.idgraph.platform.StoreException;
import io.idgraph.platform.system.SystemLoop;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Against a local server that imitates single traits of S3. */
class S3StoreTest {
    private static final long TIMEOUT_MILLIS = 4_000;

    private final SystemLoop loop = new SystemLoop();
    private final Properties before = (Properties) System.getProperties().clone();
    private HttpServer server;

    @BeforeEach
    void start() throws IOException {
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.setExecutor(Thread::startVirtualThread);
        server.createContext("/bucket/quick", S3StoreTest::accept);
        server.start();
        System.setProperty(
                "aws.endpointUrl", "http://127.0.0.1:" + server.getAddress().getPort());
        System.setProperty("aws.accessKeyId", "id");
        System.setProperty("aws.secretAccessKey", "secret");
    }

    @AfterEach
    void stop() {
        server.stop(0);
        loop.close();
        System.setProperties(before);
    }

    @Test
    void theDefaultRegionSigns() throws IOException {
        var signature = new CompletableFuture<String>();
        serve(exchange -> {
            signature.complete(exchange.getRequestHeaders().getFirst("Authorization"));
            accept(exchange);
        });

        store(Map.of()).create("object", new byte[1], () -> {});

        assertThat(signature.join()).contains("/" + System.getenv().getOrDefault("AWS_REGION", "eu-north-1") + "/s3/");
    }

    @Test
    void aBundleOfAuthoritiesThatCannotBeReadIsNamed() {
        assertThatThrownBy(() -> store(Map.of("AWS_CA_BUNDLE", "/no/such/file")).create("quick", new byte[1], () -> {}))
                .hasMessageContaining("AWS_CA_BUNDLE");
    }

    @Test
    void aColdObjectIsToldFromAnOutage() {
        serve(exchange -> {
            byte[] error = "<Error><Code>InvalidObjectState</Code></Error>".getBytes(StandardCharsets.UTF_8);
            exchange.sendResponseHeaders(403, error.length);
            exchange.getResponseBody().write(error);
            exchange.close();
        });

        assertThatThrownBy(() -> store(Map.of()).get("object", () -> {}))
                .isInstanceOfSatisfying(
                        StoreException.class,
                        failure -> assertThat(failure.kind()).isEqualTo(StoreException.Kind.COLD));
    }

    @Test
    @Tag("long")
    void anUploadThatGetsOnMayOutlastTheTimeout() throws IOException {
        serve(exchange -> {
            while (exchange.getRequestBody().readNBytes(1 << 20).length > 0) {
                LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(TIMEOUT_MILLIS / 30));
            }
            accept(exchange);
        });

        assertThat(create(threaded(), "object", new byte[60 << 20]).join()).isTrue();
    }

    @Test
    @Tag("long")
    void uploadsThatNobodyReadsGiveTheirThreadsBack() throws IOException {
        serve(_ -> {});
        ObjectStore store = threaded();
        byte[] large = new byte[20 << 20];

        IntStream.range(0, 16)
                .mapToObj(_ -> create(store, "object", large))
                .toList()
                .forEach(stalled -> assertThatThrownBy(stalled::join).hasMessageContaining("in time"));

        assertThat(create(store, "quick", new byte[1]).join()).isTrue();
    }

    private CompletableFuture<Boolean> create(ObjectStore store, String name, byte[] bytes) {
        return CompletableFuture.supplyAsync(() -> store.create(name, bytes), loop)
                .thenCompose(call -> call);
    }

    /** With its classes loaded, which may take longer than the timeout. */
    private ObjectStore threaded() throws IOException {
        S3Store store = store(Map.of());
        store.create("quick", new byte[1 << 20], () -> {});
        return new ThreadedStore(loop, store, TIMEOUT_MILLIS);
    }

    private static S3Store store(Map<String, String> variables) {
        Map<String, String> environment = new HashMap<>(variables);
        environment.put("AWS_DEFAULT_REGION", "eu-north-1");
        return new S3Store(new S3Clients(environment), "bucket", "");
    }

    private void serve(HttpHandler handler) {
        server.createContext("/bucket/object", handler);
    }

    private static void accept(HttpExchange exchange) throws IOException {
        exchange.getRequestBody().readAllBytes();
        exchange.sendResponseHeaders(200, -1);
        exchange.close();
    }
}
