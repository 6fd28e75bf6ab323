package io.idgraph.platform.system;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A node's {@link Trunk}s, and the threads that encrypt and write them. */
final class Trunks {
    private static final int THREADS = 2;

    private final PeerCredentials credentials;
    private final PeerTimeouts timeouts;
    private final List<PeerPort.Taker> loops = new CopyOnWriteArrayList<>();
    private final Map<String, Trunk> byAddress = new ConcurrentHashMap<>();
    private final List<Trunk> unused = new ArrayList<>();
    private @Nullable EventLoopGroup threads;
    private long dials;

    Trunks(PeerCredentials credentials, PeerTimeouts timeouts) {
        this.credentials = credentials;
        this.timeouts = timeouts;
    }

    /** The next loop is given its streams, on its own thread. */
    void add(PeerPort.Taker loop) {
        loops.add(loop);
    }

    int loopCount() {
        return loops.size();
    }

    /** They last as long as the first loop. */
    synchronized EventLoopGroup threads() {
        if (threads == null) {
            var started = new MultiThreadIoEventLoopGroup(
                    THREADS, new DefaultThreadFactory("trunk"), Transport.BEST.ioHandlers());
            loops.getFirst().thread().terminationFuture().addListener(_ -> started.shutdownGracefully(0, 5, SECONDS));
            threads = started;
        }
        return threads;
    }

    /** The trunk to that address, which may still be connecting. The consumer sets a new socket up. */
    synchronized Trunk to(String address, InetSocketAddress resolved, Consumer<Channel> prepare) throws IOException {
        byAddress.values().removeIf(trunk -> !trunk.takesNewStreams());
        Trunk known = byAddress.get(address);
        if (known != null) {
            return known;
        }
        ChannelFuture registered = new Bootstrap()
                .group(threads())
                .channel(Transport.BEST.clientChannel())
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, timeouts.connectTicks() * timeouts.tickMillis())
                .handler(new ChannelInboundHandlerAdapter())
                .register();
        if (registered.cause() != null) {
            throw new IOException(registered.cause().getMessage(), registered.cause());
        }
        Channel socket = registered.channel();
        var trunk = new Trunk(socket, true, loops, credentials, timeouts, byAddress::size);
        registered.addListener(_ -> {
            prepare.accept(socket);
            socket.pipeline().addLast(trunk);
            socket.connect(resolved)
                    .addListener(ChannelFutureListener.CLOSE_ON_FAILURE)
                    .addListener(_ -> trunk.start());
        });
        dials++;
        byAddress.put(address, trunk);
        return trunk;
    }

    /** On the socket's thread. Callers that open no stream cannot use up the descriptors. */
    synchronized void accept(Channel socket) {
        var trunk = new Trunk(socket, false, loops, credentials, timeouts, byAddress::size);
        socket.pipeline().addLast(trunk);
        trunk.start();
        unused.removeIf(other -> other.hasStreams() || !other.socket().isOpen());
        unused.add(trunk);
        if (unused.size() > Descriptors.FOR_HANDSHAKES) {
            unused.removeFirst().socket().close();
        }
    }

    /** Lets this node open streams in a caller's trunk. If both have dialed one, that of the lower ID is used. */
    synchronized void proved(Trunk trunk, String address, boolean hasLowerId) {
        Trunk known = byAddress.get(address);
        if (!trunk.wasDialedHere()
                && trunk.takesNewStreams()
                && (hasLowerId || known == null || !known.takesNewStreams())) {
            byAddress.put(address, trunk);
        }
    }

    synchronized long dials() {
        return dials;
    }
}
