package io.idgraph.platform.system;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.platform.LoopIds;
import io.idgraph.platform.Network.Lane;
import io.idgraph.platform.PeerScreen;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/** A loop and a network on a loopback port, with what they have heard. */
final class TestNode implements AutoCloseable {
    final BlockingQueue<Throwable> failures = new LinkedBlockingQueue<>();
    final BlockingQueue<Received> inbox = new LinkedBlockingQueue<>();
    final BlockingQueue<String> unreachable = new LinkedBlockingQueue<>();
    final CompletableFuture<Void> turnedAway = new CompletableFuture<>();
    final SystemLoop loop = new SystemLoop(failures::add);
    final TcpNetwork network;
    final String name;
    final int port;

    /** The name of a node that every other's screen objects to. */
    static final String UNWANTED = "unwanted";

    volatile boolean objects = true;
    volatile boolean isSealed;

    record Received(String from, Lane lane, byte[] message) {}

    TestNode(String name, int port, ClusterCredentials credentials, boolean tls, PeerTimeouts timeouts)
            throws IOException {
        this.name = name;
        this.port = port;
        InetSocketAddress listen = new InetSocketAddress(InetAddress.getLoopbackAddress(), port);
        network = TcpNetwork.start(loop, name, listen, address(port), credentials.files(), tls, timeouts);
        listen();
    }

    /** A further loop of that node. */
    TestNode(TestNode first, int index) {
        name = LoopIds.of(first.name, index);
        port = first.port;
        network = first.network.startSibling(loop, index);
        listen();
    }

    private void listen() {
        run(() -> {
            for (Lane lane : Lane.values()) {
                network.listen(lane, (from, message) -> inbox.add(new Received(from, lane, message)));
            }
            network.onTurnedAway(() -> turnedAway.complete(null));
            network.onUnreachable(unreachable::add);
            network.consult(new PeerScreen() {
                @Override
                public byte[] describeSelf() {
                    return new ByteWriter().string(name).toBytes();
                }

                @Override
                public Objection objectionTo(String peer, ByteReader description, boolean wasDialed) {
                    return description.string().equals(UNWANTED) && objects
                            ? new Objection("stranger", "is unwanted")
                            : null;
                }

                @Override
                public boolean passes(Lane lane) {
                    return lane == Lane.RESTORE || !isSealed;
                }
            });
        });
    }

    /** Never the same twice, so that no node answers at the address of a stopped one. */
    static int freePort() throws IOException {
        return FreePorts.claim();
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

    /** Holds the loop until the result is released. */
    Semaphore freeze() {
        Semaphore frozen = new Semaphore(0);
        Semaphore thaw = new Semaphore(0);
        loop.execute(() -> {
            frozen.release();
            thaw.acquireUninterruptibly();
        });
        frozen.acquireUninterruptibly();
        return thaw;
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
