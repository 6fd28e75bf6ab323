package io.idgraph.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Gives the HTTP decoder only as many bytes as its connection has use for, and stops reading while any wait. Left alone
 * the decoder would decode all of a read at once, and hang up if that makes over 128 unanswered requests.
 */
final class InputGate extends ChannelInboundHandlerAdapter {
    /** Too few for that many requests. */
    static final int STEP_BYTES = 2048;

    private final LongSupplier bytesWanted;
    private final Queue<ByteBuf> waiting = new ArrayDeque<>(2);
    private @Nullable ChannelHandlerContext context;
    private boolean feeding;

    InputGate(LongSupplier bytesWanted) {
        this.bytesWanted = bytesWanted;
    }

    @Override
    public void channelRead(ChannelHandlerContext readContext, Object bytes) {
        context = readContext;
        waiting.add((ByteBuf) bytes);
        feed();
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext unused) {
        waiting.forEach(ByteBuf::release);
        waiting.clear();
    }

    /** Call it whenever more bytes may be wanted. */
    void feed() {
        if (feeding || context == null) {
            return;
        }
        feeding = true;
        while (!waiting.isEmpty() && bytesWanted.getAsLong() > 0) {
            context.fireChannelRead(take(bytesWanted.getAsLong()));
        }
        feeding = false;
        context.channel().config().setAutoRead(bytesWanted.getAsLong() > 0);
    }

    private ByteBuf take(long bytesMax) {
        ByteBuf first = waiting.element();
        return first.readableBytes() <= bytesMax ? waiting.remove() : first.readRetainedSlice((int) bytesMax);
    }
}
