package io.idgraph.server.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.idgraph.platform.system.SystemLoop;
import io.idgraph.platform.system.Transport;
import io.idgraph.wire.ByteWriter;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Feeds a connection by hand, for orders of events that a client brings about only by chance. */
class HttpConnectionTest implements Application {
    private static final HttpLimits LIMITS = HttpLimits.forMemory(1L << 30);

    private final AtomicLong nanos = new AtomicLong();
    private final MemoryBudget budget = new MemoryBudget(LIMITS.inFlightBytes(), LIMITS.requests(), nanos::get);
    private boolean isKeyless;
    private Consumer<Request> onHead = _ -> {};

    @Test
    void aHangUpWhileChangingThreadsFreesTheUnreadBody() throws IOException {
        ByteBuf body = request().writeZero(10);
        try (var peer = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
                var loop = new SystemLoop();
                var threads = new HttpThreads(List.of(loop), LIMITS)) {
            Channel channel = connect(peer, threads);

            channel.eventLoop()
                    .submit(() -> {
                        channel.pipeline().fireChannelRead(request().writeZero(10));
                        channel.pipeline().fireChannelRead(body);
                        channel.close();
                    })
                    .syncUninterruptibly();
        }

        assertThat(body.refCnt()).isZero();
    }

    @Test
    void anUploadThatLosesItsRoomJustAsItEndsIsAnswered() throws IOException {
        isKeyless = true;
        try (var peer = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
                var loop = new SystemLoop();
                var threads = new HttpThreads(List.of(loop), LIMITS)) {
            Channel channel = connect(peer, threads);

            channel.eventLoop()
                    .submit(() -> {
                        channel.pipeline().fireChannelRead(request());
                        nanos.addAndGet(MemoryBudget.PAUSE_NANOS_MAX);
                        assertThatThrownBy(() -> budget.lease(KEYLESS, Rank.KEYLESS, LIMITS.inFlightBytes()))
                                .isInstanceOf(HttpError.class);
                        channel.pipeline().fireChannelRead(Unpooled.buffer().writeZero(10));
                    })
                    .syncUninterruptibly();

            try (Socket client = peer.accept()) {
                assertThat(client.getInputStream().readNBytes(12))
                        .asString(US_ASCII)
                        .isEqualTo("HTTP/1.1 200");
                assertThat(channel.isActive()).isTrue();
            }
        }
    }

    @Test
    void aHangUpIsSeenHoweverLongThePassThatReadItsRequestTakes() throws IOException {
        try (var peer = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
                var loop = new SystemLoop();
                var threads = new HttpThreads(List.of(loop), LIMITS)) {
            var isAsked = new CompletableFuture<CompletableFuture<Boolean>>();
            var passEnds = new CompletableFuture<Boolean>();
            onHead = request -> {
                isAsked.complete(request.endWithClient());
                passEnds.join();
            };
            connect(peer, threads);
            try (Socket client = peer.accept()) {
                client.getOutputStream()
                        .write(RawClient.head("/", "Content-Length: 10").getBytes(US_ASCII));
                CompletableFuture<Boolean> isAwaited = isAsked.join();
                client.shutdownOutput();
                passEnds.completeOnTimeout(true, 50, MILLISECONDS);
                assertThat(isAwaited.join()).isFalse();
            }
        }
    }

    @Override
    public CompletableFuture<Admission> admit(Request request) {
        onHead.accept(request);
        return completedFuture(new Admission(
                isKeyless ? KEYLESS : "",
                isKeyless ? Rank.KEYLESS : Rank.OPERATOR,
                isKeyless ? Work.OTHER : Work.LOOKUP,
                100,
                () -> completedFuture(Response.of("text/plain", new ByteWriter()))));
    }

    @Override
    public Response failure(Throwable thrown) {
        throw new AssertionError(thrown);
    }

    @Override
    public void answered(Request request, int status, long nanos) {}

    private Channel connect(ServerSocket peer, HttpThreads threads) {
        return new Bootstrap()
                .group(threads.group())
                .channel(Transport.BEST.clientChannel())
                .handler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        var connection = new HttpConnection(
                                channel,
                                HttpConnectionTest.this,
                                threads,
                                budget,
                                new Connections(1).seat(channel),
                                LIMITS);
                        channel.pipeline().addLast(connection);
                    }
                })
                .connect(peer.getLocalSocketAddress())
                .syncUninterruptibly()
                .channel();
    }

    private static ByteBuf request() {
        return Unpooled.buffer()
                .writeBytes(RawClient.head("/", "Content-Length: 10").getBytes(US_ASCII));
    }
}
