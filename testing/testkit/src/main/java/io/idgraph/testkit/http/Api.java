package io.idgraph.testkit.http;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** A cluster's HTTP API, over kept-alive connections. Safe for any thread. */
public final class Api implements AutoCloseable {
    /** A node answers within 8 seconds, so a longer silence means that it is gone. */
    public static final Duration ANSWER_TIME = Duration.ofSeconds(10);

    private static final Duration PATIENCE = Duration.ofSeconds(60);
    private static final Duration RETRY_PAUSE = Duration.ofMillis(100);

    private final CopyOnWriteArrayList<URI> nodes;
    private final String key;
    private final @Nullable Path authorities;
    private final SSLContext tls;
    private final Map<URI, Deque<Connection>> idle = new ConcurrentHashMap<>();

    /** {@code authorities} is a PEM file of the certificate authorities to trust for https. */
    public Api(List<URI> nodes, String key, @Nullable Path authorities) throws IOException {
        this.nodes = new CopyOnWriteArrayList<>(nodes);
        this.key = key;
        this.authorities = authorities;
        this.tls = TlsTrust.in(authorities);
    }

    public List<URI> nodes() {
        return List.copyOf(nodes);
    }

    /** The same cluster, for a sender that must not wait for answers. */
    public AsyncApi async(int connectionsPerNode) {
        return new AsyncApi(key, tls, connectionsPerNode);
    }

    public String key() {
        return key;
    }

    public @Nullable Path authorities() {
        return authorities;
    }

    /** A connection of the caller's own, with any key. */
    public Connection connect(URI node, String otherKey) throws IOException {
        return new Connection(node, otherKey, tls.getSocketFactory());
    }

    public void addNode(URI node) {
        nodes.addIfAbsent(node);
    }

    public void removeNode(URI node) {
        nodes.remove(node);
    }

    public URI anyNode() {
        List<URI> now = nodes();
        return now.get(ThreadLocalRandom.current().nextInt(now.size()));
    }

    /** Makes exactly one attempt. Silence or a broken connection gives a response that asks for a retry. */
    public Response send(URI node, Request request, Duration timeout) {
        Deque<Connection> pool = idle.computeIfAbsent(node, _ -> new ConcurrentLinkedDeque<>());
        Connection connection = pool.pollFirst();
        try {
            if (connection == null) {
                connection = new Connection(node, key, tls.getSocketFactory());
            }
            Response response = connection.exchange(request, (int) timeout.toMillis());
            if (connection.isReusable()) {
                pool.addFirst(connection);
            } else {
                connection.close();
            }
            return response;
        } catch (IOException e) {
            if (connection != null) {
                connection.close();
            }
            // The node's other connections have most likely broken too.
            closeAll(pool);
            return Response.none(node + " " + e);
        }
    }

    /** Tries one node after another until some node gives a final answer, for up to a minute. */
    public Response insist(Request request) throws IOException {
        return insist(request, PATIENCE);
    }

    public Response insist(Request request, Duration patience) throws IOException {
        long deadline = System.nanoTime() + patience.toNanos();
        while (true) {
            Response response = send(anyNode(), request, ANSWER_TIME);
            if (!response.asksForRetry()) {
                return response;
            }
            if (System.nanoTime() > deadline) {
                throw new IOException(request + " is still answered " + response);
            }
            LockSupport.parkNanos(RETRY_PAUSE.toNanos());
        }
    }

    /** Like {@link #insist}, but any answer other than 200 is a failure. */
    public Response require(Request request) throws IOException {
        Response response = insist(request);
        if (!response.isOk()) {
            throw new IOException(request + " was answered " + response);
        }
        return response;
    }

    @Override
    public void close() {
        idle.values().forEach(Api::closeAll);
    }

    private static void closeAll(Deque<Connection> pool) {
        for (Connection connection = pool.poll(); connection != null; connection = pool.poll()) {
            connection.close();
        }
    }
}
