package io.idgraph.server.http;

import static io.idgraph.server.TestCluster.await;
import static io.idgraph.server.http.RawClient.head;
import static io.idgraph.server.http.RawClient.post;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.platform.system.ClusterCredentials;
import io.idgraph.platform.system.SystemLoop;
import io.idgraph.server.TestClient;
import io.idgraph.wire.ByteWriter;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import javax.net.SocketFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The listener's handling of connections, under an application whose paths each do one simple thing. */
class HttpListenerTest implements Application {
    private static final int BODY_BYTES_MAX = 1 << 20;
    private static final int LONG_PARTS = 400;
    private static final long LONG = 60_000;
    private static final HttpLimits PATIENT = new HttpLimits(5 * BODY_BYTES_MAX, 100, LONG, LONG, LONG, 1024);
    private static final HttpLimits IMPATIENT = new HttpLimits(5 * BODY_BYTES_MAX, 100, LONG, 200, 200, 100 << 20);

    private final SystemLoop loop = new SystemLoop();
    private final List<RawClient> clients = new ArrayList<>();
    private final CompletableFuture<Boolean> released = new CompletableFuture<>();
    private final AtomicInteger served = new AtomicInteger();
    private final AtomicInteger partsMade = new AtomicInteger();
    private final AtomicInteger streamsClosed = new AtomicInteger();
    private SocketFactory sockets = SocketFactory.getDefault();
    private volatile RequestBody lastBody;
    private SslContext tls;
    private HttpListener listener;
    private InetSocketAddress address;

    @AfterEach
    void leavesNoMemoryLeased() throws IOException {
        loop.execute(() -> released.complete(true));
        for (RawClient client : clients) {
            client.close();
        }
        await(() -> listener.inFlightBytes() == 0 && listener.connectionCount() == 0);
        listener.close();
        loop.close();
    }

    @Test
    void servesPipelinedRequestsOneAfterAnother() throws IOException {
        RawClient client = connect(PATIENT)
                .send(post("/wait", "a")
                        + post("/denied", "b")
                        + post("/echo", "c").repeat(500));
        await(() -> served.get() > 0);
        assertThat(connect(PATIENT).send(post("/echo", "other")).read().body()).isEqualTo("other");
        assertThat(served).hasValue(2);

        loop.execute(() -> released.complete(true));

        assertThat(client.read().body()).isEqualTo("a");
        assertThat(client.read().status()).isEqualTo(401);
        for (int i = 0; i < 500; i++) {
            assertThat(client.read().body()).isEqualTo("c");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"/echo", "http://node:7400/echo", "HTTPS://[::1]/echo?slow"})
    void takesAWholeUrlAsTheTargetAndDatesItsAnswer(String target) throws IOException {
        var answer = connect(PATIENT).send(post(target, "a")).read();

        assertThat(answer.body()).isEqualTo("a");
        assertThat(answer.head()).containsPattern("date: \\w{3}, \\d\\d \\w{3} \\d{4} [\\d:]{8} GMT");
    }

    @Test
    void servesOnlySmallQuickRequestsOnTheLoop() throws IOException {
        RawClient client = connect(PATIENT);
        assertThat(client.send(post("/thread", "")).read().body()).startsWith("http");
        for (String other : List.of(
                post("/thread?slow", ""),
                post("/thread", "x".repeat(300_000)),
                head("/thread", "Transfer-Encoding: chunked") + "0\r\n\r\n")) {
            assertThat(client.send(post("/thread", "small")).read().body()).startsWith("protocol");
            assertThat(client.send(other).read().body()).startsWith("http");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void losesNothingWhileConnectionsChangeThreadsOrHangUp(boolean secure, @TempDir Path directory) throws IOException {
        if (secure) {
            useTls(directory);
        }
        RawClient client = connect(PATIENT);
        for (int round = 0; round < 40; round++) {
            String body = round + "x".repeat(200 * round);
            String requests = (post("/echo", body) + post("/echo?slow", body)).repeat(10);
            client.send(requests);
            connect(PATIENT).send(requests).close();
            for (int i = 0; i < 20; i++) {
                assertThat(client.read().body()).isEqualTo(body);
            }
        }
    }

    @Test
    void refusesByTheHeadAloneAndCanCarryOn() throws IOException {
        RawClient client = connect(PATIENT);
        assertThat(client.send(head("/denied", "Content-Length: 3")).read().status())
                .isEqualTo(401);
        assertThat(client.send("abc" + head("/echo", "Content-Length: 2000000"))
                        .read()
                        .status())
                .isEqualTo(413);
        assertThat(client.send("x".repeat(2_000_000) + post("/echo", "ok"))
                        .read()
                        .body())
                .isEqualTo("ok");
    }

    @Test
    void aRefusedBodyThatKeepsUpItsRateIsReadToItsEnd() throws IOException {
        int parts = 100;
        RawClient client = connect(new HttpLimits(BODY_BYTES_MAX, 100, LONG, 1_500, LONG, 1))
                .send(head("/denied", "Content-Length: " + parts));
        for (int i = 0; i < parts; i++) {
            client.send("x");
            LockSupport.parkNanos(25_000_000);
        }

        assertThat(client.read().status()).isEqualTo(401);
        assertThat(client.send(post("/echo", "ok")).read().body()).isEqualTo("ok");
    }

    @Test
    void asksForABodyOnlyIfItWantsIt() throws IOException {
        RawClient client = connect(PATIENT);
        assertThat(client.send(head("/echo", "Content-Length: 2", "Expect: 100-continue"))
                        .read()
                        .status())
                .isEqualTo(100);
        assertThat(client.send("ok").read().body()).isEqualTo("ok");
        assertThat(client.send(head("/denied", "Content-Length: 2", "Expect: 100-continue"))
                        .read()
                        .head())
                .contains("401", "connection: close");
    }

    @Test
    void limitsChunkedAndGzippedBodiesByTheirRealSize() throws IOException {
        RawClient client = connect(PATIENT);
        String chunk = "10000\r\n" + "x".repeat(0x10000) + "\r\n";
        assertThat(client.send(head("/echo", "Transfer-Encoding: chunked") + chunk.repeat(17) + "0\r\n\r\n")
                        .read()
                        .status())
                .isEqualTo(413);
        assertThat(client.send(gzipped(BODY_BYTES_MAX, 0)).read().body()).hasSize(BODY_BYTES_MAX);
        assertThat(client.send(gzipped(BODY_BYTES_MAX + 1, 0)).read().status()).isEqualTo(413);
        assertThat(client.send(gzipped(100, 4)).read().status()).isEqualTo(400);
        assertThat(client.send(head("/echo", "Content-Encoding: br")).read().status())
                .isEqualTo(415);
    }

    @Test
    void readsEveryGzipMemberOrRefusesTheBody() throws IOException {
        RawClient client = connect(PATIENT);
        String member = new String(TestClient.gzip(new byte[10]), ISO_8859_1);
        String head = head("/echo", "Content-Encoding: gzip", "Content-Length: " + 2 * member.length());

        assertThat(client.send(head + member + member).read().body()).hasSize(20);
        assertThat(client.send(head + member + "x" + member.substring(1)).read().status())
                .isEqualTo(400);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void oneAccountCannotTakeAllTheMemoryEvenByHangingUp(boolean abruptly) throws IOException {
        String large = "x".repeat(BODY_BYTES_MAX);
        connect(PATIENT).send(post("/wait?account=greedy", large));
        RawClient gone = connect(PATIENT).send(post("/wait?account=greedy", large));
        await(() -> served.get() == 2);
        if (abruptly) {
            gone.reset();
            await(() -> listener.connectionCount() == 1);
        } else {
            // This looks like a half-close, so the connection stays until its answer is out.
            gone.close();
        }

        assertThat(connect(PATIENT)
                        .send(post("/echo?account=greedy", large))
                        .read()
                        .head())
                .contains("429", "retry-after: 1");
        assertThat(connect(PATIENT)
                        .send(post("/echo?account=quiet", large))
                        .read()
                        .status())
                .isEqualTo(200);
    }

    @Test
    void answersAClientThatHasClosedItsHalf() throws IOException {
        RawClient client = connect(PATIENT)
                .send(post("/wait", "a") + post("/echo", "b").repeat(200))
                .endOutput();
        await(() -> served.get() > 0);
        loop.execute(() -> released.complete(true));

        assertThat(client.read().body()).isEqualTo("a");
        for (int i = 0; i < 200; i++) {
            assertThat(client.read().body()).isEqualTo("b");
        }
        assertThat(client.readToEnd()).isEmpty();
        assertThat(connect(PATIENT)
                        .send(post("/huge", ""))
                        .endOutput()
                        .readToEnd()
                        .length())
                .isGreaterThan(32 << 20);
        assertThat(connect(PATIENT).send(post("/long", "")).endOutput().readToEnd())
                .endsWith("\r\n0\r\n\r\n");
        assertThat(connect(PATIENT)
                        .send(head("/echo", "Content-Length: 9") + "cut")
                        .endOutput()
                        .readToEnd())
                .isEmpty();
    }

    @Test
    void aFloodOfWaitingAndIdleConnectionsKeepsNobodyOut() throws IOException {
        RawClient quiet = connect(PATIENT);
        assertThat(quiet.send(post("/echo?account=quiet", "")).read().status()).isEqualTo(200);
        int share = PATIENT.requests() / 2;
        for (int i = 1; i <= 3 * PATIENT.connections(); i++) {
            RawClient greedy = connect(PATIENT).send(post("/wait?account=greedy", ""));
            if (i > share) {
                assertThat(greedy.read().status()).isEqualTo(429);
            } else {
                int sent = i;
                await(() -> served.get() > sent);
            }
            connect(PATIENT);
            assertThat(listener.connectionCount()).isLessThanOrEqualTo(PATIENT.connections() + Connections.OVERLAP);
        }

        assertThat(quiet.send(post("/echo?account=quiet", "")).read().status()).isEqualTo(200);
        assertThat(connect(PATIENT).send(post("/echo?account=new", "")).read().status())
                .isEqualTo(200);
        loop.execute(() -> released.complete(true));
        assertThat(clients.get(1).read().status()).isEqualTo(200);
    }

    @Test
    void probesGetInWhenAllMemoryIsTaken() throws IOException {
        connect(PATIENT).send(post("/huge?account=greedy", ""));
        await(() -> listener.inFlightBytes() > PATIENT.inFlightBytes());

        assertThat(connect(PATIENT)
                        .send(post("/echo?account=" + PROBES, ""))
                        .read()
                        .status())
                .isEqualTo(200);
    }

    @Test
    void aLongAnswerIsWrittenOnlyAsFastAsItIsRead() throws IOException {
        RawClient client = connect(PATIENT).send(head("/long", "Connection: close"));
        await(() -> partsMade.get() > 0);
        assertThat(connect(PATIENT).send(post("/echo", "other")).read().body()).isEqualTo("other");
        assertThat(partsMade.get()).isLessThan(LONG_PARTS);

        assertThat(client.readToEnd()).hasSizeGreaterThan(LONG_PARTS * 65_536).endsWith("\r\n0\r\n\r\n");
    }

    @Test
    void keepsToItsDescriptorsAndOutwaitsALoadBalancer() throws IOException {
        HttpLimits limits = HttpLimits.forNode(4L << 30, 512);
        assertThat(limits.connections() + Connections.OVERLAP).isEqualTo(512);
        assertThat(limits.idleMillis()).isGreaterThan(600_000);
        assertThat(connect(limits).send(post("/echo", "")).read().status()).isEqualTo(200);
    }

    @Test
    void answersWhatIsNotHttpAndHangsUp() throws IOException {
        assertThat(connect(PATIENT).send("nonsense\r\n\r\n").read().head()).contains("400", "connection: close");
        assertThat(connect(PATIENT)
                        .send(head("/" + "x".repeat(9000), "A: b"))
                        .read()
                        .status())
                .isEqualTo(414);
        assertThat(connect(PATIENT)
                        .send(head("/echo", "A: " + "b".repeat(17_000)))
                        .read()
                        .status())
                .isEqualTo(431);
        assertThat(connect(PATIENT)
                        .send(head("/echo", "Transfer-Encoding: chunked") + "zz\r\n")
                        .readToEnd())
                .contains("400");
        assertThat(served).hasValue(0);
    }

    @Test
    void dropsClientsThatStall() throws IOException {
        RawClient inHead = connect(IMPATIENT).send("POST /echo HTTP/1.1\r\nHo");
        RawClient inBody = connect(IMPATIENT).send(head("/echo", "Content-Length: 10") + "abc");
        assertThat(inHead.readToEnd()).isEmpty();
        assertThat(inBody.readToEnd()).startsWith("HTTP/1.1 408");
    }

    @Test
    void aLineBreakAfterABodyDoesNotStartTheNextHeadsClock() throws IOException {
        RawClient idle = connect(IMPATIENT).send(post("/echo", "a") + "\r\n");
        assertThat(idle.read().body()).isEqualTo("a");
        // This lets the time for a head pass by the listener's own clock.
        for (int stall = 0; stall < 3; stall++) {
            assertThat(connect(IMPATIENT).send("POST /e").readToEnd()).isEmpty();
        }

        assertThat(idle.send("GET /echo HTTP/1.1\r\n\r\n").read().status()).isEqualTo(200);
    }

    @Test
    void anUnreadAnswerDoesNotKeepItsRequestsBody() throws IOException {
        connect(PATIENT).send(post("/long", "x".repeat(100_000)));
        await(() -> partsMade.get() > 0);

        await(() -> lastBody.array().length == 0);
    }

    @Test
    void streamsNoFasterThanTheClientReads() throws IOException {
        connect(IMPATIENT).send(post("/stream?parts=100000", ""));
        await(() -> streamsClosed.get() == 1);
        assertThat(partsMade.get()).isLessThan(1000);
    }

    @Test
    void aFailedStreamNeverLooksComplete() throws IOException {
        String ending = "\r\n0\r\n\r\n";
        assertThat(connect(PATIENT)
                        .send(head("/stream?parts=2", "Connection: close"))
                        .readToEnd())
                .endsWith(ending);
        assertThat(connect(PATIENT).send(post("/stream?parts=2&fail", "")).readToEnd())
                .contains("{\"error\":\"unavailable\"")
                .doesNotContain(ending);
        assertThat(streamsClosed).hasValue(2);
    }

    @Test
    void keepsAnOldClientsConnectionOnlyIfAsked() throws IOException {
        RawClient client = connect(PATIENT);
        assertThat(client.send("GET /echo HTTP/1.0\r\nConnection: keep-alive\r\n\r\n")
                        .read()
                        .head())
                .contains("connection: keep-alive");
        assertThat(client.send("GET /echo HTTP/1.0\r\n\r\n").readToEnd()).contains("200", "connection: close");
    }

    @Override
    public CompletableFuture<Admission> admit(Request request) {
        // The trip to the loop stands for looking up a key, during which input piles up.
        return request.onLoop(() -> completedFuture(true)).thenApply(_ -> {
            if (request.path().equals("/denied")) {
                throw new HttpError(401, "unauthorized", "no key");
            }
            String account = Objects.requireNonNullElse(request.query().text("account"), "");
            return new Admission(
                    account,
                    Rank.OPERATOR,
                    request.query().raw().equals("slow") ? Work.OTHER : Work.LOOKUP,
                    BODY_BYTES_MAX,
                    () -> serve(request));
        });
    }

    @Override
    public Response failure(Throwable thrown) {
        return ((HttpError) (thrown instanceof CompletionException ? thrown.getCause() : thrown)).toResponse();
    }

    @Override
    public void answered(Request request, int status, long nanos) {}

    private CompletableFuture<Response> serve(Request request) {
        lastBody = request.body();
        served.incrementAndGet();
        Response echo = Response.of(
                "text/plain",
                new ByteWriter().raw(request.body().array(), 0, request.body().length()));
        return switch (request.path()) {
            case "/thread" ->
                CompletableFuture.completedFuture(Response.of(
                        "text/plain",
                        new ByteWriter().raw(Thread.currentThread().getName().getBytes(ISO_8859_1))));
            case "/wait" -> request.onLoop(() -> released).thenApply(_ -> echo);
            case "/stream" -> completedFuture(echo.followedBy(new Parts(request)));
            case "/huge" -> completedFuture(Response.of("text/plain", new ByteWriter().raw(new byte[32 << 20])));
            case "/long" ->
                completedFuture(Response.written("text/plain", 0, sink -> {
                    for (int i = 0; i < LONG_PARTS; i++) {
                        sink.write(new byte[65_536]);
                        partsMade.incrementAndGet();
                    }
                }));
            default -> completedFuture(echo);
        };
    }

    private final class Parts implements BodyStream {
        private final Request request;
        private int left;

        Parts(Request request) {
            this.request = request;
            this.left = Integer.parseInt(request.query().text("parts"));
        }

        @Override
        public CompletableFuture<Optional<ByteWriter>> next() {
            if (left == 0 && request.query().raw().endsWith("fail")) {
                throw HttpError.unavailable("a node is gone");
            }
            partsMade.incrementAndGet();
            Optional<ByteWriter> part =
                    left-- == 0 ? Optional.empty() : Optional.of(new ByteWriter().raw(new byte[65_536]));
            return request.onLoop(() -> completedFuture(part));
        }

        @Override
        public long heldBytes() {
            return 0;
        }

        @Override
        public void close() {
            streamsClosed.incrementAndGet();
        }
    }

    private void useTls(Path directory) throws IOException {
        ClusterCredentials credentials = ClusterCredentials.create(directory);
        credentials.issueCertificate(List.of("127.0.0.1"));
        tls = credentials.files().tls().httpsContext();
        SslContext trusting = SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(credentials.caCertificate().toFile())
                .build();
        sockets = ((JdkSslContext) trusting).context().getSocketFactory();
    }

    private RawClient connect(HttpLimits limits) throws IOException {
        if (listener == null) {
            listener = new HttpListener(List.of(loop), limits);
            address = listener.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), () -> tls, this);
        }
        clients.add(new RawClient(sockets.createSocket(), address));
        return clients.getLast();
    }

    private static String gzipped(int zeros, int bytesCutOff) throws IOException {
        byte[] packed = TestClient.gzip(new byte[zeros]);
        int length = packed.length - bytesCutOff;
        return head("/echo", "Content-Encoding: gzip", "Content-Length: " + length)
                + new String(packed, 0, length, ISO_8859_1);
    }
}
