package io.idgraph.server.http;

import io.idgraph.platform.system.SystemLoop;
import io.idgraph.platform.system.Transport;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;

/** Serves an {@link Application} over HTTP/1.1. */
public final class HttpListener implements AutoCloseable {
    private final HttpLimits limits;
    private final MemoryBudget budget;
    private final HttpThreads threads;
    private final Connections connections;
    private @Nullable Channel listening;

    public HttpListener(SystemLoop loop, HttpLimits limits) {
        this.limits = limits;
        this.budget = new MemoryBudget(limits.inFlightBytes(), limits.requests(), System::nanoTime);
        this.connections = new Connections(limits.connections());
        this.threads = new HttpThreads(loop, limits);
    }

    /** Starts listening, and returns the address with its real port. */
    public InetSocketAddress bind(InetSocketAddress address, @Nullable SslContext tls, Application application)
            throws IOException {
        ChannelFuture bound = new ServerBootstrap()
                .group(threads.acceptor(), threads.group())
                .channel(Transport.BEST.serverChannel())
                .option(ChannelOption.SO_REUSEADDR, true)
                .childOption(ChannelOption.ALLOW_HALF_CLOSURE, true)
                .childOption(ChannelOption.SO_KEEPALIVE, true)
                // Between two bursts of one write, Netty would take a half-closed socket out of epoll for good.
                .childOption(ChannelOption.WRITE_SPIN_COUNT, Integer.MAX_VALUE)
                .handler(new ChannelInboundHandlerAdapter() {
                    @Override
                    public void channelRead(ChannelHandlerContext context, Object accepted) {
                        connections.accepted(context.channel());
                        context.fireChannelRead(accepted);
                    }
                })
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        accept(channel, tls, application);
                    }
                })
                .bind(address)
                .awaitUninterruptibly();
        if (!bound.isSuccess()) {
            throw new IOException(
                    "cannot listen for HTTP on " + address.getHostString() + ":" + address.getPort() + ": "
                            + bound.cause().getMessage(),
                    bound.cause());
        }
        listening = bound.channel();
        return (InetSocketAddress) bound.channel().localAddress();
    }

    /** Refuses new connections, and closes each open one after its next answer, which says so. */
    public void stopAccepting() {
        if (listening != null) {
            listening.close().awaitUninterruptibly();
        }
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

    private void accept(Channel channel, @Nullable SslContext tls, Application application) {
        Connections.Seat seat = connections.seat(channel);
        if (tls != null) {
            channel.pipeline().addLast(tls.newHandler(channel.alloc()));
        }
        channel.pipeline().addLast(new HttpConnection(channel, application, threads, budget, seat, limits));
    }
}
