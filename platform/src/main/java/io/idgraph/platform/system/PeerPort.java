package io.idgraph.platform.system;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * The one address at which all of a node's loops are reached. A caller that wants any but the first names it in one
 * leading byte, whose top bit is clear in the first byte both of TLS and of a frame. It runs on the first loop.
 */
final class PeerPort {
    /** In place of a loop's index. */
    static final int TRUNK = 0x7F;

    private static final int NAMES_LOOP = 0x80;

    private final List<Taker> loops = new CopyOnWriteArrayList<>();
    private final Supplier<Taker> forTrunk;
    private final long silenceMillis;
    private final SequencedSet<Channel> silent = new LinkedHashSet<>();

    /** Takes a connection over, on its own thread. */
    record Taker(EventLoop thread, Consumer<Channel> take) {}

    PeerPort(PeerTimeouts timeouts, Supplier<Taker> forTrunk) {
        this.forTrunk = forTrunk;
        silenceMillis = (long) timeouts.handshakeTicks() * timeouts.tickMillis();
    }

    /** For the caller's end, before any other handler is added. */
    static void askFor(int index, Channel channel) {
        if (index > 0) {
            channel.pipeline().addLast(new ChannelInboundHandlerAdapter() {
                @Override
                public void channelActive(ChannelHandlerContext context) {
                    context.writeAndFlush(Unpooled.buffer(1).writeByte(NAMES_LOOP | index));
                    context.fireChannelActive();
                }
            });
        }
    }

    /** The next loop is given its connections, on its own thread. */
    void add(EventLoop thread, Consumer<Channel> take) {
        loops.add(new Taker(thread, take));
    }

    void listen(InetSocketAddress address) throws IOException {
        ChannelFuture bound = new ServerBootstrap()
                .group(loops.getFirst().thread())
                .channel(Transport.BEST.serverChannel())
                .option(ChannelOption.SO_REUSEADDR, true)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        accept(channel);
                    }
                })
                .bind(address)
                .awaitUninterruptibly();
        if (!bound.isSuccess()) {
            throw new IOException(
                    "cannot listen for peers on " + address.getHostString() + ":" + address.getPort() + ": "
                            + bound.cause().getMessage(),
                    bound.cause());
        }
    }

    private void accept(Channel channel) {
        Future<?> timeout = channel.eventLoop().schedule(() -> channel.close(), silenceMillis, MILLISECONDS);
        silent.add(channel);
        if (silent.size() > Descriptors.FOR_HANDSHAKES) {
            silent.removeFirst().close();
        }
        channel.pipeline().addLast(new Chooser(timeout));
    }

    private final class Chooser extends ByteToMessageDecoder {
        private final Future<?> timeout;
        private boolean isWaiting = true;

        Chooser(Future<?> timeout) {
            this.timeout = timeout;
        }

        @Override
        protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
            Channel channel = context.channel();
            if (stopWaiting(channel)) {
                int index = (in.getByte(in.readerIndex()) & NAMES_LOOP) == 0 ? 0 : in.readUnsignedByte() - NAMES_LOOP;
                if (index < loops.size()) {
                    handOver(channel, loops.get(index));
                } else if (index == TRUNK) {
                    handOver(channel, forTrunk.get());
                } else {
                    channel.close();
                }
            }
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) throws Exception {
            stopWaiting(context.channel());
            super.channelInactive(context);
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            context.close();
        }

        private boolean stopWaiting(Channel channel) {
            if (!isWaiting) {
                return false;
            }
            isWaiting = false;
            timeout.cancel(false);
            return silent.remove(channel);
        }

        /** Removing this decoder passes on the bytes that it has gathered. */
        private void handOver(Channel channel, Taker loop) {
            channel.deregister()
                    .addListener(_ -> loop.thread().register(channel).addListener(_ -> {
                        if (channel.isActive()) {
                            loop.take().accept(channel);
                            channel.pipeline().fireChannelActive().remove(this);
                        }
                    }));
        }
    }
}
