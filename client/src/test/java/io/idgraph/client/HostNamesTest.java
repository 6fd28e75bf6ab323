package io.idgraph.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.idgraph.client.FakeNode.Reply;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.net.UnknownHostException;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.time.Duration;
import java.util.List;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The tests resolve the names themselves, to addresses on loopback. */
@Timeout(60)
class HostNamesTest {
    private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();
    private static final char[] PASSWORD = "test".toCharArray();

    @AutoClose
    private final FakeNode node = new FakeNode();

    private final URI url = URI.create("http://graph.test:" + node.url().getPort());
    private final InetAddress other = InetAddress.getByName("127.0.0.2");

    HostNamesTest() throws UnknownHostException {
        node.behaviour = call -> Reply.ok("{}");
    }

    @Test
    void anAddressThatRefusesCostsNoAttempt() {
        assertThat(failureOf(url, null, name -> new InetAddress[] {other, LOOPBACK}))
                .isNull();
    }

    @Test
    void oneThatAcceptsAndKeepsSilentCostsOne() throws IOException {
        try (var paused = new ServerSocket(url.getPort(), 10, other)) {
            var http =
                    new Http("key", null, Duration.ZERO, name -> new InetAddress[] {paused.getInetAddress(), LOOPBACK});
            var policy = new RetryPolicy(Duration.ofSeconds(1), Duration.ofMinutes(5), failure -> {});

            new Caller(http, new Router(http, List.of(url), false), policy).call(Request.get("v1", "cluster"));
        }
    }

    @Test
    void aNameThatDoesNotResolveIsSaidToBeTheCause() {
        IdgraphException failure = failureOf(url, null, name -> {
            throw new UnknownHostException(name);
        });

        assertThat(failure).hasMessageContaining("does not resolve");
        assertThat(failure.leavesDoubt()).isFalse();
    }

    /** The certificate is for {@code shop_graph_1} and {@code graph.test}. */
    @ParameterizedTest
    @CsvSource({
        "graph.test,true",
        "graph.test.,true",
        "shop_graph_1,true",
        "Shop_Graph_1.,true",
        "shop_graph_2,false",
        "a_b.graph.test,false",
        "other.test,false",
        "127.0.0.1,false"
    })
    void everyNameOfTheCertificateWorksAndNoOther(String host, boolean works) throws Exception {
        IdgraphException failure = failureOverTls(host, tls());

        assertThat(failure == null ? "none" : failure.code()).isEqualTo(works ? "none" : Http.UNTRUSTED);
    }

    @Test
    void aNameWithAnUnderscoreStillNeedsATrustedAuthority() throws Exception {
        assertThat(failureOverTls("shop_graph_1", null).code()).isEqualTo(Http.UNTRUSTED);
    }

    private static @Nullable IdgraphException failureOverTls(String host, @Nullable SSLContext trust) throws Exception {
        HttpsServer server = HttpsServer.create(new InetSocketAddress(LOOPBACK, 0), 0);
        server.setHttpsConfigurator(new HttpsConfigurator(tls()));
        server.createContext("/", exchange -> {
            exchange.sendResponseHeaders(200, -1);
            exchange.close();
        });
        server.start();
        try {
            URI named = URI.create("https://" + host + ":" + server.getAddress().getPort());
            IdgraphClient.builder(List.of(named), "key");
            return failureOf(named, trust, name -> new InetAddress[] {LOOPBACK});
        } finally {
            server.stop(0);
        }
    }

    private static @Nullable IdgraphException failureOf(URI url, @Nullable SSLContext tls, Dialer.Resolver resolver) {
        return new Http("key", tls, Http.ANSWER_TIME, resolver)
                .start(url, Request.get("v1", "cluster"), Http.WHOLE)
                .join()
                .failure();
    }

    private static SSLContext tls() throws IOException, GeneralSecurityException {
        KeyStore store = KeyStore.getInstance("PKCS12");
        try (InputStream file = HostNamesTest.class.getResourceAsStream("names.p12")) {
            store.load(file, PASSWORD);
        }
        var keys = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
        keys.init(store, PASSWORD);
        var trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
        trust.init(store);
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(keys.getKeyManagers(), trust.getTrustManagers(), null);
        return context;
    }
}
