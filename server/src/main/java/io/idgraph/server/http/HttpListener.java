package io.idgraph.server.http;

import io.idgraph.platform.system.SystemLoop;
import io.idgraph.platform.system.Transport;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/** Serves an {@link Application} over HTTP/1.1. */
public final class HttpListener implements AutoCloseable {
    private final HttpLimits limits;
    private final MemoryBudget budget;
    private final HttpThreads threads;
    private final Connections connections;
    private final List<Channel> listening = new CopyOnWriteArrayList<>();
    private @Nullable ChannelHandler serving;
    private volatile @Nullable SslContext tls;

    public HttpListener(SystemLoop loop, HttpLimits limits) {
        this.limits = limits;
        this.budget = new MemoryBudget(limits.inFlightBytes(), limits.requests());
        this.connections = new Connections(limits.connections());
        this.threads = new HttpThreads(loop, limits);
    }

    /** Starts listening, and returns the address with its real port. */
    public InetSocketAddress bind(InetSocketAddress address, @Nullable SslContext tls, Application application)
            throws IOException {
        serve(tls, application);
        return bind(address, List.of(this));
    }

    /** Must come before any connection. */
    public void serve(@Nullable SslContext tls, Application application) {
        useTls(tls);
        serving = new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel channel) {
                accept(channel, application);
            }
        };
    }

    /** For later connections. Any thread. */
    public void useTls(@Nullable SslContext context) {
        tls = context;
    }

    /** Listens on one address for all of these, which get its connections in turn. */
    public static InetSocketAddress bind(InetSocketAddress address, List<HttpListener> takers) throws IOException {
        HttpListener first = takers.getFirst();
        ChannelFuture bound = new ServerBootstrap()
                .group(first.threads.acceptor())
                .channel(Transport.BEST.serverChannel())
                .option(ChannelOption.SO_REUSEADDR, true)
                .handler(new ChannelInboundHandlerAdapter() {
                    private int turn;

                    @Override
                    public void channelRead(ChannelHandlerContext context, Object accepted) {
                        turn = (turn + 1) % takers.size();
                        takers.get(turn).take(context.channel(), (Channel) accepted);
                    }
                })
                // Netty requires one, though no connection gets past the handler above.
                .childHandler(new ChannelInboundHandlerAdapter())
                .bind(address)
                .awaitUninterruptibly();
        if (!bound.isSuccess()) {
            throw new IOException(
                    "cannot listen for HTTP on " + address.getHostString() + ":" + address.getPort() + ": "
                            + bound.cause().getMessage(),
                    bound.cause());
        }
        first.listening.add(bound.channel());
        return (InetSocketAddress) bound.channel().localAddress();
    }

    /** Refuses new connections, and closes each open one after its next answer, which says so. */
    public void stopAccepting() {
        listening.forEach(port -> port.close().awaitUninterruptibly());
        connections.stopKeepingAlive();
    }

    /** Probes do not count, here or below. */
    public int requestsInFlight() {
        return budget.leaseCount();
    }

    public long requestsEver() {
        return budget.leasesEver();
    }

    public int connectionCount() {
        return connections.count();
    }

    public long inFlightBytes() {
        return budget.usedBytes();
    }

    @Override
    public void close() {
        threads.close();
    }

    private void take(Channel port, Channel channel) {
        connections.accepted(port);
        channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
        channel.config().setOption(ChannelOption.SO_KEEPALIVE, true);
        // Between two bursts of one write, Netty would take a half-closed socket out of epoll for good.
        channel.config().setWriteSpinCount(Integer.MAX_VALUE);
        channel.pipeline().addLast(Objects.requireNonNull(serving));
        threads.group().register(channel);
    }

    private void accept(Channel channel, Application application) {
        SslContext context = tls;
        Connections.Seat seat = connections.seat(channel);
        if (context != null) {
            channel.pipeline().addLast(context.newHandler(channel.alloc()));
        }
        channel.pipeline().addLast(new HttpConnection(channel, application, threads, budget, seat, limits));
    }
}
