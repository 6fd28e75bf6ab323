package io.idgraph.platform.system;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.platform.Network.Lane;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Supplier;

/** A loop and a network on a loopback port, with what they have heard. */
final class TestNode implements AutoCloseable {
    final BlockingQueue<Throwable> failures = new LinkedBlockingQueue<>();
    final BlockingQueue<Received> inbox = new LinkedBlockingQueue<>();
    final BlockingQueue<String> unreachable = new LinkedBlockingQueue<>();
    final SystemLoop loop = new SystemLoop(failures::add);
    final TcpNetwork network;
    final String name;
    final int port;

    record Received(String from, Lane lane, byte[] message) {}

    TestNode(String name, int port, ClusterCredentials credentials, boolean tls, PeerTimeouts timeouts)
            throws IOException {
        this.name = name;
        this.port = port;
        InetSocketAddress listen = new InetSocketAddress(InetAddress.getLoopbackAddress(), port);
        network =
                TcpNetwork.start(loop, new Handshake.Identity(name, address(port)), listen, credentials, tls, timeouts);
        run(() -> {
            for (Lane lane : Lane.values()) {
                network.listen(lane, (from, message) -> inbox.add(new Received(from, lane, message)));
            }
            network.onUnreachable(unreachable::add);
        });
    }

    static int freePort() throws IOException {
        try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            return socket.getLocalPort();
        }
    }

    static <T> T next(BlockingQueue<T> queue) throws InterruptedException {
        T item = queue.poll(30, SECONDS);
        assertThat(item).as("something to arrive").isNotNull();
        return item;
    }

    void learn(String node, int nodePort) {
        run(() -> network.learn(node, address(nodePort)));
    }

    void send(String node, byte... message) {
        run(() -> network.send(node, Lane.CALLS, message));
    }

    void run(Runnable task) {
        CompletableFuture.runAsync(task, loop).join();
    }

    <T> T get(Supplier<T> task) {
        return CompletableFuture.supplyAsync(task, loop).join();
    }

    @Override
    public void close() {
        loop.close();
    }

    private static String address(int port) {
        return "localhost:" + port;
    }
}
