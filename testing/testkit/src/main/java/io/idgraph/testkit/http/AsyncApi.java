package io.idgraph.testkit.http;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.ssl.SslHandler;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLParameters;
import org.jspecify.annotations.Nullable;

/**
 * A cluster's HTTP API on one event loop, so that a slow answer delays no other request. Each request has a connection
 * to itself and gets exactly one attempt. Call it, and be answered, on {@link #loop}.
 */
public final class AsyncApi implements AutoCloseable {
    private static final int ANSWER_BYTES_MAX = 64 << 20;
    private static final int EXPIRY_PERIOD_MILLIS = 100;

    private record Exchange(Request request, long deadlineNanos, Consumer<Response> answer) {
        boolean isOverdue() {
            return System.nanoTime() - deadlineNanos > 0;
        }
    }

    // Epoll's timers are exact to microseconds, and those of NIO only to a millisecond.
    private final MultiThreadIoEventLoopGroup group = new MultiThreadIoEventLoopGroup(
            1, Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
    private final EventLoop loop = group.next();
    private final Map<URI, Pool> pools = new HashMap<>();
    private final String authorization;
    private final SSLContext tls;
    private final int connectionsPerNode;

    AsyncApi(String key, SSLContext tls, int connectionsPerNode) {
        this.authorization = "Bearer " + key;
        this.tls = tls;
        this.connectionsPerNode = connectionsPerNode;
        var _ = loop.scheduleAtFixedRate(
                () -> List.copyOf(pools.values()).forEach(Pool::expire),
                EXPIRY_PERIOD_MILLIS,
                EXPIRY_PERIOD_MILLIS,
                TimeUnit.MILLISECONDS);
    }

    public EventLoop loop() {
        return loop;
    }

    /** Silence or a broken connection gives a response that asks for a retry. */
    public void send(URI node, Request request, Consumer<Response> answer) {
        send(node, request, Api.ANSWER_TIME, answer);
    }

    public void send(URI node, Request request, Duration patience, Consumer<Response> answer) {
        Pool pool = pools.computeIfAbsent(node, Pool::new);
        pool.waiting.add(new Exchange(request, System.nanoTime() + patience.toNanos(), answer));
        pool.dispatch();
    }

    @Override
    public void close() {
        group.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
    }

    private final class Pool {
        final URI node;
        final Deque<Exchange> waiting = new ArrayDeque<>();
        final Deque<Line> idle = new ArrayDeque<>();
        final Set<Line> open = new HashSet<>();

        Pool(URI node) {
            this.node = node;
        }

        void dispatch() {
            while (!waiting.isEmpty() && !idle.isEmpty()) {
                idle.pop().write(waiting.remove());
            }
            while (!waiting.isEmpty() && open.size() < connectionsPerNode) {
                new Line(this).connect(waiting.remove());
            }
        }

        void expire() {
            while (!waiting.isEmpty() && waiting.element().isOverdue()) {
                waiting.remove().answer().accept(Response.none("no free connection"));
            }
            for (Line line : List.copyOf(open)) {
                if (line.current != null && line.current.isOverdue()) {
                    line.fail("silence");
                }
            }
        }
    }

    /** One connection. */
    private final class Line extends SimpleChannelInboundHandler<FullHttpResponse> {
        private final Pool pool;
        private @Nullable Exchange current;

        @SuppressWarnings("NullAway.Init")
        private Channel channel;

        Line(Pool pool) {
            this.pool = pool;
        }

        void connect(Exchange first) {
            current = first;
            pool.open.add(this);
            ChannelFuture connected = new Bootstrap()
                    .group(loop)
                    .channel(Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class)
                    .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, Connection.CONNECT_MILLIS)
                    .handler(new ChannelInitializer<>() {
                        @Override
                        protected void initChannel(Channel opened) {
                            if (Connection.isSecure(pool.node)) {
                                opened.pipeline().addLast(new SslHandler(newEngine()));
                            }
                            opened.pipeline()
                                    .addLast(
                                            new HttpClientCodec(),
                                            new HttpObjectAggregator(ANSWER_BYTES_MAX),
                                            Line.this);
                        }
                    })
                    .connect(pool.node.getHost(), Connection.portOf(pool.node));
            channel = connected.channel();
            connected.addListener(done -> {
                if (done.isSuccess()) {
                    write(first);
                } else {
                    loop.execute(() -> fail(done.cause().toString()));
                }
            });
        }

        void write(Exchange exchange) {
            current = exchange;
            Request request = exchange.request();
            var message = new DefaultFullHttpRequest(
                    HttpVersion.HTTP_1_1,
                    HttpMethod.valueOf(request.method()),
                    request.target(),
                    Unpooled.wrappedBuffer(request.body()));
            message.headers()
                    .add(HttpHeaderNames.HOST, pool.node.getAuthority())
                    .add(HttpHeaderNames.AUTHORIZATION, authorization);
            if (request.body().length > 0) {
                HttpUtil.setContentLength(message, request.body().length);
            }
            var _ = channel.writeAndFlush(message, channel.voidPromise());
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, FullHttpResponse message) {
            Exchange answered = current;
            current = null;
            if (HttpUtil.isKeepAlive(message)) {
                pool.idle.push(this);
                pool.dispatch();
            } else {
                fail("closed");
            }
            if (answered != null) {
                answered.answer()
                        .accept(new Response(message.status().code(), ByteBufUtil.getBytes(message.content())));
            }
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            fail("the connection was closed");
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            fail(cause.toString());
        }

        void fail(String cause) {
            if (!pool.open.remove(this) || loop.isShuttingDown()) {
                return;
            }
            Exchange failed = current;
            current = null;
            pool.idle.remove(this);
            var _ = channel.close();
            if (failed != null) {
                failed.answer().accept(Response.none(cause));
            }
            pool.dispatch();
        }

        private SSLEngine newEngine() {
            SSLEngine engine = tls.createSSLEngine(pool.node.getHost(), Connection.portOf(pool.node));
            engine.setUseClientMode(true);
            SSLParameters parameters = engine.getSSLParameters();
            parameters.setEndpointIdentificationAlgorithm("HTTPS");
            engine.setSSLParameters(parameters);
            return engine;
        }
    }
}
