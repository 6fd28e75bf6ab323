package io.idgraph.client;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.apache.hc.core5.io.Closer;

/** A TCP load balancer on loopback, which can forget its connections without a word. */
final class Balancer implements AutoCloseable {
    /** Where new connections lead. */
    volatile FakeNode node;

    private final List<Socket> accepted = new CopyOnWriteArrayList<>();
    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final ServerSocket listener;
    private volatile int forgotten;

    Balancer(FakeNode node) {
        this.node = node;
        try {
            listener = new ServerSocket(0, 100, InetAddress.getLoopbackAddress());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        threads.submit(this::accept);
    }

    IdgraphClient.Builder client() {
        return IdgraphClient.builder(List.of(URI.create("http://127.0.0.1:" + listener.getLocalPort())), "key")
                .routeToLeaders(false);
    }

    int connections() {
        return accepted.size();
    }

    void forgetConnections() {
        forgotten = accepted.size();
    }

    void closeConnections() {
        accepted.forEach(Closer::closeQuietly);
    }

    @Override
    public void close() throws IOException {
        listener.close();
        closeConnections();
        threads.shutdownNow();
    }

    private Void accept() throws IOException {
        while (true) {
            Socket near = listener.accept();
            Socket far = new Socket(InetAddress.getLoopbackAddress(), node.url().getPort());
            int number = accepted.size();
            accepted.add(near);
            threads.submit(() -> pass(near, far, number));
            threads.submit(() -> pass(far, near, number));
        }
    }

    private Void pass(Socket from, Socket to, int number) throws IOException {
        try (to) {
            byte[] bytes = new byte[8192];
            for (int count; (count = from.getInputStream().read(bytes)) >= 0; ) {
                if (number >= forgotten) {
                    to.getOutputStream().write(bytes, 0, count);
                }
            }
        }
        return null;
    }
}
