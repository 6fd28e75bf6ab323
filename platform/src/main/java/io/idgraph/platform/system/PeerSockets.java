package io.idgraph.platform.system;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Opens peer sockets: plain ones that stay on loopback if the node listens there, and otherwise mutual TLS. */
final class PeerSockets {
    private static final WriteBufferWaterMark WRITE_BUFFER = new WriteBufferWaterMark(512 << 10, 1 << 20);

    private final SystemLoop loop;
    private final int connectMillis;
    private final boolean usesTls;
    /** Read by the loop that accepts for all of a node's. */
    private volatile Tls tls;

    /** Both are null without TLS. */
    record Tls(@Nullable SslContext listener, @Nullable SslContext dialer) {}

    PeerSockets(SystemLoop loop, ClusterCredentials credentials, boolean tls, PeerTimeouts timeouts)
            throws IOException {
        this.loop = loop;
        this.connectMillis = timeouts.connectTicks() * timeouts.tickMillis();
        this.usesTls = tls;
        this.tls = tlsOf(credentials);
    }

    Tls tlsOf(ClusterCredentials credentials) throws IOException {
        return usesTls
                ? new Tls(credentials.peerListenerContext(), credentials.peerDialerContext())
                : new Tls(null, null);
    }

    void use(Tls next) {
        tls = next;
    }

    /** Prepares an accepted socket for this loop. */
    Consumer<Channel> accepting(Consumer<Channel> onChannel) {
        return channel -> onChannel.accept(prepare(channel, tls.listener()));
    }

    void listen(InetSocketAddress address, Consumer<Channel> onAccepted) throws IOException {
        ChannelFuture bound = new ServerBootstrap()
                .group(loop.eventLoop())
                .channel(Transport.BEST.serverChannel())
                .option(ChannelOption.SO_REUSEADDR, true)
                .childHandler(initializer(onAccepted))
                .bind(address)
                .awaitUninterruptibly();
        if (!bound.isSuccess()) {
            throw new IOException(
                    "cannot listen for peers on " + address.getHostString() + ":" + address.getPort() + ": "
                            + bound.cause().getMessage(),
                    bound.cause());
        }
    }

    /** A host name may take seconds to look up, so that is done off the loop. One of the callbacks follows, on it. */
    void dial(String node, String address, Consumer<Channel> onChannel, Consumer<String> onFailure) {
        Consumer<Channel> onOpened = channel -> {
            SharedPeerPort.askFor(node, channel);
            onChannel.accept(prepare(channel, tls.dialer()));
        };
        Thread.startVirtualThread(() -> {
            try {
                InetSocketAddress resolved = resolve(address);
                loop.execute(() -> connect(resolved, onOpened, onFailure));
            } catch (IOException | IllegalArgumentException failure) {
                loop.execute(() -> onFailure.accept(String.valueOf(failure.getMessage())));
            }
        });
    }

    private void connect(InetSocketAddress address, Consumer<Channel> onChannel, Consumer<String> onFailure) {
        ChannelFuture registered = new Bootstrap()
                .group(loop.eventLoop())
                .channel(Transport.BEST.clientChannel())
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, connectMillis)
                .handler(initializer(onChannel))
                .register();
        registered.addListener(done -> {
            if (done.isSuccess()) {
                registered.channel().connect(address).addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
            } else {
                onFailure.accept(String.valueOf(done.cause().getMessage()));
            }
        });
    }

    private InetSocketAddress resolve(String address) throws IOException {
        int colon = address.lastIndexOf(':');
        if (colon < 1) {
            throw new IOException(address + " is not host:port");
        }
        InetAddress host = InetAddress.getByName(address.substring(0, colon));
        if (!usesTls && !host.isLoopbackAddress()) {
            throw new IOException("a node that listens on loopback only talks to loopback, not to " + address);
        }
        return new InetSocketAddress(host, Integer.parseInt(address.substring(colon + 1)));
    }

    private static Channel prepare(Channel channel, @Nullable SslContext tls) {
        channel.config()
                .setWriteBufferWaterMark(WRITE_BUFFER)
                .setRecvByteBufAllocator(new AdaptiveRecvByteBufAllocator(16 << 10, 64 << 10, 256 << 10))
                .setOption(ChannelOption.TCP_NODELAY, true);
        if (tls != null) {
            channel.pipeline().addLast(tls.newHandler(channel.alloc()));
        }
        return channel;
    }

    private static ChannelInitializer<Channel> initializer(Consumer<Channel> onChannel) {
        return new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel channel) {
                onChannel.accept(channel);
            }
        };
    }
}
