package io.idgraph.server.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.idgraph.platform.ObjectStore;
import io.idgraph.platform.StoreException;
import io.idgraph.platform.system.SystemLoop;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.DisabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import software.amazon.awssdk.regions.providers.DefaultAwsRegionProviderChain;

/** Against a local server that imitates single traits of S3. */
class S3StoreTest {
    private static final long TIMEOUT_MILLIS = 4_000;

    private final SystemLoop loop = new SystemLoop();
    private final Properties before = (Properties) System.getProperties().clone();
    private HttpServer server;

    @TempDir
    private Path directory;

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
        System.setProperty("aws.disableEc2Metadata", "true");
        System.setProperty("aws.configFile", directory.resolve("config").toString());
        System.setProperty(
                "aws.sharedCredentialsFile", directory.resolve("credentials").toString());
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

    /** The SDK's own clients ask this chain. None is made here, since one without a region would call AWS itself. */
    @Test
    void theDefaultRegionIsThatOfCredentialsToo() throws IOException {
        store(Map.of()).create("quick", new byte[1], () -> {});

        assertThat(new DefaultAwsRegionProviderChain().getRegion().id())
                .isEqualTo(System.getenv().getOrDefault("AWS_REGION", "eu-north-1"));
    }

    @Test
    @DisabledIfEnvironmentVariable(named = "AWS_ACCESS_KEY_ID", matches = ".+")
    void aWebIdentityIsExchangedUnderTheBundleOfAuthorities() throws Exception {
        Path bundle = directory.resolve("bundle.pem");
        HttpsServer sts = privateServer(bundle);
        sts.createContext("/", exchange -> answer(exchange, 200, """
                <AssumeRoleWithWebIdentityResponse><AssumeRoleWithWebIdentityResult><Credentials>
                <AccessKeyId>lent</AccessKeyId><SecretAccessKey>secret</SecretAccessKey>
                <SessionToken>token</SessionToken><Expiration>2999-01-01T00:00:00Z</Expiration>
                </Credentials></AssumeRoleWithWebIdentityResult></AssumeRoleWithWebIdentityResponse>"""));
        System.clearProperty("aws.accessKeyId");
        System.setProperty("aws.region", "eu-north-1");
        System.setProperty(
                "aws.endpointUrlSts", "https://127.0.0.1:" + sts.getAddress().getPort());
        System.setProperty("aws.roleArn", "arn:aws:iam::123456789012:role/node");
        System.setProperty(
                "aws.webIdentityTokenFile",
                Files.writeString(directory.resolve("token"), "token").toString());
        var signature = new CompletableFuture<String>();
        serve(exchange -> {
            signature.complete(exchange.getRequestHeaders().getFirst("Authorization"));
            accept(exchange);
        });

        try {
            store(Map.of("AWS_CA_BUNDLE", bundle.toString())).create("object", new byte[1], () -> {});
        } finally {
            sts.stop(0);
        }

        assertThat(signature.join()).contains("Credential=lent/");
    }

    @Test
    void aLargeUploadThatIsRefusedUnreadIsToldWhy() throws IOException {
        assertThat(refusalOfLargeUpload("403 Forbidden", true))
                .hasMessage("S3 answered 403 QuotaExceeded")
                .returns(StoreException.Kind.FULL, failure -> ((StoreException) failure).kind());
    }

    @Test
    void itsStatusIsKeptIfTheServiceHangsUp() throws IOException {
        assertThat(refusalOfLargeUpload("507 Insufficient Storage", false).kind())
                .isEqualTo(StoreException.Kind.FULL);
    }

    @Test
    void aServiceWithoutMultipartUploadsStillTakesObjects() throws IOException {
        List<String> methods = new CopyOnWriteArrayList<>();
        serve(exchange -> {
            methods.add(exchange.getRequestMethod());
            if (exchange.getRequestMethod().equals("POST")) {
                answer(exchange, 501, "<Error><Code>NotImplemented</Code></Error>");
            } else {
                accept(exchange);
            }
        });
        S3Store store = store(Map.of());

        assertThat(store.publish(store.open("object/1"), new byte[1], () -> {})).isTrue();
        assertThat(store.publish(store.open("object/2"), new byte[1], () -> {})).isTrue();

        assertThat(methods).containsExactly("POST", "PUT", "PUT", "DELETE", "PUT", "PUT", "DELETE");
    }

    @Test
    void aPlainUploadThatMayStillArriveStaysListedUntilItsRequestHasExpired() throws IOException {
        List<String> calls = new CopyOnWriteArrayList<>();
        serve(exchange -> {
            String call =
                    exchange.getRequestMethod() + " " + exchange.getRequestURI().getPath();
            boolean isLost = call.equals("PUT /bucket/object/1") && !calls.contains(call);
            calls.add(call);
            if (call.startsWith("POST") || isLost) {
                exchange.getRequestBody().readAllBytes();
                answer(exchange, isLost ? 504 : 501, "<Error><Code>Refused</Code></Error>");
            } else {
                accept(exchange);
            }
        });
        S3Store store = store(Map.of());
        ObjectStore.Draft draft = store.open("object/1");

        assertThat(store.publish(draft, new byte[1], () -> {})).isTrue();

        assertThatThrownBy(() -> store.abort(draft)).hasMessageContaining("no multipart uploads");
        assertThat(calls).noneMatch(call -> call.startsWith("DELETE"));
        store.abort(new ObjectStore.Draft("object/1", draft.id().replaceFirst("\\d+", "1")));
        assertThat(calls.getLast()).startsWith("DELETE /bucket/object/drafts/");
    }

    @Test
    void butOneThatWasNeverSentEndsAtOnce() {
        List<String> calls = serveUploads(Map.of("begin", 501));
        S3Store store = store(Map.of());

        assertThatThrownBy(() -> {
                    ObjectStore.Draft draft = store.open("object/1");
                    store.abort(draft);
                    store.publish(draft, new byte[1], () -> {});
                })
                .hasMessageContaining("was aborted");

        assertThat(calls).containsExactly("begin", "PUT", "DELETE");
    }

    @Test
    void aServiceThatCannotCompleteThemOnAConditionStillTakesObjects() throws IOException {
        List<String> calls = serveUploads(Map.of("complete", 501));
        S3Store store = store(Map.of());

        assertThatThrownBy(() -> store.publish(store.open("object/1"), new byte[1], () -> {}))
                .isInstanceOf(StoreException.class);
        calls.clear();

        assertThat(store.publish(store.open("object/2"), new byte[1], () -> {})).isTrue();
        assertThat(calls).containsExactly("PUT", "PUT", "DELETE");
    }

    @Test
    void aFullBucketIsLeftNoUploadThatAPrunerCannotFind() {
        List<String> calls = serveUploads(Map.of("PUT", 507));

        assertThatThrownBy(() -> store(Map.of()).open("object/1"))
                .isInstanceOfSatisfying(
                        StoreException.class,
                        failure -> assertThat(failure.kind()).isEqualTo(StoreException.Kind.FULL));

        assertThat(calls).containsSubsequence("begin", "abort");
    }

    /** A bucket that refuses deletes gets one for each object. */
    @Test
    @Tag("long")
    void aListingOfManyDraftsMayOutlastTheTimeout() throws IOException {
        String listing = IntStream.range(0, 30)
                .mapToObj("<Contents><Key>object/drafts/%d</Key></Contents>"::formatted)
                .collect(Collectors.joining("", "<ListBucketResult>", "</ListBucketResult>"));
        server.createContext("/bucket", exchange -> answer(exchange, 200, listing));
        serve(exchange -> {
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(TIMEOUT_MILLIS / 20));
            answer(exchange, 404, "<Error><Code>NoSuchKey</Code></Error>");
        });
        ObjectStore store = threaded();

        assertThat(CompletableFuture.supplyAsync(() -> store.drafts("object/"), loop)
                        .thenCompose(call -> call)
                        .join())
                .isEmpty();
    }

    @Test
    void aBundleOfAuthoritiesThatCannotBeReadIsNamed() {
        assertThatThrownBy(() -> store(Map.of("AWS_CA_BUNDLE", "/no/such/file")).create("quick", new byte[1], () -> {}))
                .hasMessageContaining("AWS_CA_BUNDLE");
    }

    @Test
    void aColdObjectIsToldFromAnOutage() {
        serve(exchange -> answer(exchange, 403, "<Error><Code>InvalidObjectState</Code></Error>"));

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

    @Test
    @ExpectedToFail(value = "uploads have no checksum", withExceptions = AssertionError.class)
    void aBucketWithObjectLockGetsTheChecksumThatItDemands() throws IOException {
        var headers = new CompletableFuture<String>();
        serve(exchange -> {
            headers.complete(exchange.getRequestHeaders().keySet().toString());
            accept(exchange);
        });

        store(Map.of()).create("object", new byte[1], () -> {});

        assertThat(headers.join()).containsPattern("(?i)content-md5|checksum");
    }

    /** On a plain socket, since the JDK's server always answers {@code 100 Continue}. */
    private static StoreException refusalOfLargeUpload(String status, boolean drains) throws IOException {
        String error = "<Error><Code>QuotaExceeded</Code></Error>";
        String refusal = "HTTP/1.1 %s\r\nConnection: close\r\nContent-Length: %d\r\n\r\n%s"
                .formatted(status, error.length(), error);
        try (var listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
            Thread.startVirtualThread(() -> {
                while (!listener.isClosed()) {
                    try (Socket socket = listener.accept()) {
                        var in = new BufferedReader(
                                new InputStreamReader(socket.getInputStream(), StandardCharsets.ISO_8859_1));
                        in.lines().takeWhile(header -> !header.isEmpty()).forEach(_ -> {});
                        socket.getOutputStream().write(refusal.getBytes(StandardCharsets.UTF_8));
                        if (drains) {
                            in.transferTo(Writer.nullWriter());
                        }
                    } catch (IOException | UncheckedIOException _) {
                        // The client has hung up, or the test is over.
                    }
                }
            });
            System.setProperty("aws.endpointUrl", "http://127.0.0.1:" + listener.getLocalPort());
            return catchThrowableOfType(
                    StoreException.class, () -> store(Map.of()).create("object", new byte[20 << 20], () -> {}));
        }
    }

    /** Its certificate is signed by itself, and is written to the bundle. */
    private HttpsServer privateServer(Path bundle) throws Exception {
        Path file = directory.resolve("keys.p12");
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "keytool").toString(), "-keystore", file.toString()));
        command.addAll(List.of(
                "-genkeypair -keyalg EC -alias own -dname CN=own -ext san=ip:127.0.0.1 -storepass secret".split(" ")));
        assertThat(new ProcessBuilder(command).start().waitFor()).isZero();
        KeyStore keys = KeyStore.getInstance(file.toFile(), "secret".toCharArray());
        Files.write(bundle, keys.getCertificate("own").getEncoded());

        var managers = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
        managers.init(keys, "secret".toCharArray());
        SSLContext tls = SSLContext.getInstance("TLS");
        tls.init(managers.getKeyManagers(), null, null);
        HttpsServer made = HttpsServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        made.setHttpsConfigurator(new HttpsConfigurator(tls));
        made.start();
        return made;
    }

    private static void answer(HttpExchange exchange, int status, String body) throws IOException {
        byte[] bytes = body.getBytes(StandardCharsets.UTF_8);
        exchange.sendResponseHeaders(status, bytes.length);
        exchange.getResponseBody().write(bytes);
        exchange.close();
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

    /** Lists the calls, and refuses some. Those of a multipart upload go by their step, and the others by their method. */
    private List<String> serveUploads(Map<String, Integer> refusals) {
        Map<String, String> steps = Map.of("POST", "complete", "PUT", "part", "DELETE", "abort");
        List<String> calls = new CopyOnWriteArrayList<>();
        serve(exchange -> {
            exchange.getRequestBody().readAllBytes();
            String query = String.valueOf(exchange.getRequestURI().getQuery());
            String method = exchange.getRequestMethod();
            String call = query.contains("uploadId") ? steps.get(method) : method.replace("POST", "begin");
            calls.add(call);
            if (refusals.containsKey(call)) {
                answer(exchange, refusals.get(call), "<Error><Code>Refused</Code></Error>");
            } else if (method.equals("POST")) {
                answer(exchange, 200, "<Result><UploadId>1</UploadId></Result>");
            } else {
                accept(exchange);
            }
        });
        return calls;
    }

    private static void accept(HttpExchange exchange) throws IOException {
        exchange.getRequestBody().readAllBytes();
        exchange.sendResponseHeaders(200, -1);
        exchange.close();
    }
}
