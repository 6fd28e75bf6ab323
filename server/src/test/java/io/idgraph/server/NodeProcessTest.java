package io.idgraph.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.idgraph.platform.system.ClusterCredentials;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One founder whose two peers never start. */
class NodeProcessTest {
    @TempDir
    Path directory;

    private List<InetSocketAddress> addresses;
    private ClusterCredentials credentials;

    @BeforeEach
    void prepare() throws IOException {
        addresses = TestCluster.freeAddresses(4);
        credentials = ClusterCredentials.create(directory);
    }

    @Test
    void isAliveButNotReadyWithoutItsCluster() throws IOException {
        try (NodeProcess node = NodeProcess.start(options().build())) {
            TestClient client = new TestClient(node.url(), null);
            client.get("/healthz").ok();
            TestClient.Reply readiness = client.get("/readyz");
            readiness.fails(503, "unavailable");
            assertThat(readiness.headers().firstValue("retry-after")).isPresent();
            client.get("/metrics").fails(401, "unauthorized");
        }
        try (NodeProcess node = NodeProcess.start(options().openMetrics(true).build())) {
            assertThat(new TestClient(node.url(), null).get("/metrics").body()).contains("idgraph_ready 0.0");
        }
    }

    @Test
    void hasServedCallsOfItsOwnBeforeItListensAndCountsNone() throws IOException {
        try (NodeProcess node = NodeProcess.start(options().openMetrics(true).build())) {
            assertThat(node.requestsEver()).isEqualTo(2);
            assertThat(new TestClient(node.url(), null).get("/metrics").body()).doesNotContain("/v1/");
        }
    }

    @Test
    void deletesWhatAKilledWarmUpLeftThoughItNeedsNoneNow() throws IOException {
        var deletions = new AtomicInteger();
        var warmUp = new WarmUp() {
            @Override
            public void deleteFiles() {
                deletions.incrementAndGet();
            }

            @Override
            public void run(BooleanSupplier isWanted) {}
        };

        try (var _ = NodeProcess.start(options().build(), warmUp)) {
            assertThat(deletions).hasValue(1);
        }
    }

    @Test
    void aFailedStartLetsGoOfTheDirectory() throws IOException {
        try (var _ = new ServerSocket(
                addresses.getLast().getPort(), 1, addresses.getLast().getAddress())) {
            assertThatIOException()
                    .isThrownBy(() -> NodeProcess.start(options().build()))
                    .withMessageContaining("cannot listen");
        }
        NodeProcess.start(options().build()).close();
    }

    @Test
    void wantsTlsBeyondLoopbackUnlessToldOtherwise() {
        NodeOptions.Builder everywhere =
                options().http(new InetSocketAddress(7400)).advertisedPeer("a.example:8400");
        assertThat(options().build().https()).isFalse();
        assertThat(everywhere.build().advertisedUrl()).isEqualTo("https://a.example:7400");
        assertThat(everywhere.plainHttp(true).build().https()).isFalse();
    }

    @Test
    void servesHttpsOnlyWithACertificate() throws Exception {
        NodeOptions plain = options()
                .advertisedUrl("https://localhost:" + addresses.getLast().getPort())
                .build();
        NodeOptions secure = new NodeOptions(
                plain.id(),
                plain.dataDirectory(),
                directory,
                plain.noteDirectory(),
                plain.http(),
                plain.peer(),
                plain.advertisedPeer(),
                plain.advertisedUrl(),
                plain.seeds(),
                "",
                plain.memoryBytes(),
                plain.loops(),
                true,
                false,
                plain.settings());
        assertThatIOException().isThrownBy(() -> NodeProcess.start(secure)).withMessageContaining("no certificate");
        credentials.issueCertificate(List.of("localhost"));

        try (NodeProcess node = NodeProcess.start(secure);
                HttpClient client =
                        HttpClient.newBuilder().sslContext(trustingTheCluster()).build()) {
            HttpRequest health =
                    HttpRequest.newBuilder(URI.create(node.url() + "/healthz")).build();
            assertThat(client.send(health, BodyHandlers.discarding()).statusCode())
                    .isEqualTo(200);
        }
    }

    @Test
    void namesWhatIsWrongWithItsOptions() {
        assertThatIllegalArgumentException()
                .isThrownBy(options().seeds(Map.of("a", "h:1"))::build)
                .withMessageContaining("three founders");
        assertThatIllegalArgumentException()
                .isThrownBy(options().seeds(Map.of("b", "h"))::build)
                .withMessageContaining("host:port");
        assertThatIllegalArgumentException()
                .isThrownBy(options().seeds(Map.of("b", "h:1")).peer(new InetSocketAddress(8400))::build)
                .withMessageContaining("advertised");
    }

    private NodeOptions.Builder options() {
        return NodeOptions.builder("a", directory.resolve("a"), directory)
                .peer(addresses.getFirst())
                .http(addresses.getLast())
                .seeds(Map.of("a", seed(0), "b", seed(1), "c", seed(2)));
    }

    private String seed(int index) {
        return "localhost:" + addresses.get(index).getPort();
    }

    private SSLContext trustingTheCluster() throws Exception {
        KeyStore trusted = KeyStore.getInstance(KeyStore.getDefaultType());
        trusted.load(null, null);
        try (InputStream in = Files.newInputStream(credentials.caCertificate())) {
            trusted.setCertificateEntry(
                    "ca", CertificateFactory.getInstance("X.509").generateCertificate(in));
        }
        TrustManagerFactory trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
        trust.init(trusted);
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(null, trust.getTrustManagers(), null);
        return context;
    }
}
