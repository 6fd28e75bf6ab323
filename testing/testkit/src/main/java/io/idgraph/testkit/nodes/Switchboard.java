package io.idgraph.testkit.nodes;

import io.idgraph.testkit.Workers;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;

/**
 * A TCP proxy in front of each node's peer port. A cut behaves as a real one does: nothing is refused
 * or reset, bytes simply stop, and on a connection that outlives the cut they arrive late. It can also
 * add a delay, since loopback hides whatever is bound by round trips.
 */
public final class Switchboard implements AutoCloseable {
    private static final Duration POLL_WHILE_CUT = Duration.ofMillis(10);
    private static final int BUFFER_BYTES = 64 * 1024;
    private static final int NARROW_BYTES = 1_500;

    private record Direction(int from, int to) {}

    private final Nodes nodes;
    private final Duration delay;
    private final Map<Integer, ServerSocket> listeners = new ConcurrentHashMap<>();
    private final Set<Direction> cuts = ConcurrentHashMap.newKeySet();
    private final Set<Direction> narrows = ConcurrentHashMap.newKeySet();

    public Switchboard(Nodes nodes, Duration roundTrip) {
        this.nodes = nodes;
        this.delay = roundTrip.dividedBy(2);
    }

    /** The address that a node must advertise to its peers. */
    public InetSocketAddress addressOf(int node) {
        ServerSocket listener = listeners.computeIfAbsent(node, this::listen);
        return new InetSocketAddress(listener.getInetAddress().getHostAddress(), listener.getLocalPort());
    }

    /** Stops what one node sends to another, but not the other way. */
    public void cut(int from, int to) {
        cuts.add(new Direction(from, to));
    }

    /** Stops each connection at the first bytes that need a large packet, as a wrong MTU does. The others go on. */
    public void narrow(int from, int to) {
        narrows.add(new Direction(from, to));
    }

    public void heal() {
        narrows.clear();
        cuts.clear();
    }

    @Override
    public void close() throws IOException {
        heal();
        for (ServerSocket listener : listeners.values()) {
            listener.close();
        }
    }

    private ServerSocket listen(int node) {
        try {
            var listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
            untilClosed(() -> {
                while (true) {
                    Socket caller = listener.accept();
                    untilClosed(() -> connect(caller, node));
                }
            });
            return listener;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void connect(Socket caller, int node) throws IOException {
        try (caller;
                var callee = new Socket()) {
            // A caller that cannot be told is turned away, or it would slip through every cut.
            OptionalInt from = SocketOwners.find(nodes, caller.getPort(), caller.getLocalPort());
            if (from.isEmpty()) {
                return;
            }
            callee.connect(nodes.peerAddress(node));
            untilClosed(() -> forward(callee, caller, new Direction(node, from.getAsInt())));
            forward(caller, callee, new Direction(from.getAsInt(), node));
        }
    }

    private void forward(Socket source, Socket target, Direction direction) throws IOException {
        try (target;
                OutputStream out =
                        delay.isZero() ? target.getOutputStream() : new DelayLine(target.getOutputStream(), delay)) {
            target.setTcpNoDelay(true);
            byte[] buffer = new byte[BUFFER_BYTES];
            while (true) {
                int length = source.getInputStream().read(buffer);
                while (cuts.contains(direction) || (length > NARROW_BYTES && narrows.contains(direction))) {
                    LockSupport.parkNanos(POLL_WHILE_CUT.toNanos());
                }
                if (length < 0) {
                    return;
                }
                out.write(buffer, 0, length);
            }
        }
    }

    private static void untilClosed(Workers.Task task) {
        // Never joined: a closed socket is how each of these ends, and is no failure.
        new Workers().start(task);
    }
}
