package io.idgraph.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** An HTTP server on loopback that answers as a test tells it to, and remembers what it was asked. */
final class FakeNode implements AutoCloseable {
    record Call(String target, String body) {}

    record Reply(int status, String body, String retryAfter, boolean cutShort) {
        static Reply ok(String body) {
            return new Reply(200, body.replace('\'', '"'), "0", false);
        }

        static Reply error(int status, String code) {
            return new Reply(status, "{\"error\":\"" + code + "\",\"message\":\"no\"}", "0", false);
        }

        static Reply never() throws InterruptedException {
            new CountDownLatch(1).await();
            throw new AssertionError();
        }

        /** The tenant {@code shop} has its replicas on these nodes. */
        static Reply routes(FakeNode... replicas) {
            return ok("{'endpoints':%s,'shards':[%s],'homes':{'shop':0}}"
                    .formatted(
                            Stream.of(replicas)
                                    .map(node -> "{'cell':0,'url':'" + node.url() + "'}")
                                    .toList(),
                            IntStream.range(0, replicas.length).boxed().toList()));
        }

        /** Gives each event its own {@code ts} as its position. */
        static Reply applied(Call call) {
            return ok(call.body()
                    .lines()
                    .map(event -> event.replaceAll(".*\"ts\": *(\\d+).*", "{'status':'applied','position':$1}"))
                    .collect(Collectors.joining(",", "{'results':[", "]}")));
        }
    }

    interface Behaviour {
        Reply answer(Call call) throws InterruptedException;
    }

    final List<Call> calls = new CopyOnWriteArrayList<>();
    volatile Behaviour behaviour = Reply::applied;

    /** Otherwise the node has no time, and those questions are not among its calls. */
    volatile boolean isAskedTheTime;

    volatile boolean sendsChunks;
    volatile int bytesPerSecond = Integer.MAX_VALUE;
    volatile int stallsAfterBytes = Integer.MAX_VALUE;

    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final HttpServer server;

    FakeNode() {
        try {
            server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        server.createContext("/", this::handle);
        server.setExecutor(threads);
        server.start();
    }

    URI url() {
        return URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    }

    IdgraphClient.Builder client() {
        return IdgraphClient.builder(List.of(url()), "key").routeToLeaders(false);
    }

    List<String> targets() {
        return calls.stream().map(Call::target).toList();
    }

    @Override
    public void close() {
        server.stop(0);
        threads.shutdownNow();
    }

    private void handle(HttpExchange exchange) throws IOException {
        try (exchange) {
            Call call = new Call(
                    exchange.getRequestURI().toString(),
                    new String(exchange.getRequestBody().readAllBytes(), UTF_8));
            Reply reply = Reply.ok("{}");
            if (isAskedTheTime || !call.target().equals(NodeTime.REQUEST.target())) {
                calls.add(call);
                reply = behaviour.answer(call);
            }
            byte[] body = reply.body().getBytes(UTF_8);
            exchange.getResponseHeaders().add("Retry-After", reply.retryAfter());
            exchange.getResponseHeaders().add("Content-Type", "application/json");
            exchange.sendResponseHeaders(reply.status(), sendsChunks ? 0 : body.length + (reply.cutShort() ? 1 : 0));
            write(body, exchange.getResponseBody());
        } catch (InterruptedException closing) {
            Thread.currentThread().interrupt();
        }
    }

    private void write(byte[] body, OutputStream out) throws IOException, InterruptedException {
        int end = Math.min(body.length, stallsAfterBytes);
        int piece = bytesPerSecond / 10;
        for (int at = 0; at < end; at += piece) {
            if (at > 0) {
                Thread.sleep(100);
            }
            out.write(body, at, Math.min(piece, end - at));
            out.flush();
        }
        if (end < body.length) {
            Reply.never();
        }
    }
}
