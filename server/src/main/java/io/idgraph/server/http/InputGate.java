package io.idgraph.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.ChannelInputShutdownReadComplete;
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
    private final Runnable onEnd;
    private final Queue<ByteBuf> waiting = new ArrayDeque<>(2);
    private @Nullable ChannelHandlerContext context;
    private boolean feeding;
    private boolean inputEnded;

    /** {@code onEnd} runs, perhaps often, once the decoder has had all that the client will send. */
    InputGate(LongSupplier bytesWanted, Runnable onEnd) {
        this.onEnd = onEnd;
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

    /** A client may close its half and still await answers, so the decoder must not hear of it before the bytes. */
    @Override
    public void userEventTriggered(ChannelHandlerContext eventContext, Object event) {
        if (event instanceof ChannelInputShutdownEvent) {
            context = eventContext;
            inputEnded = true;
            feed();
        } else if (!(event instanceof ChannelInputShutdownReadComplete)) {
            eventContext.fireUserEventTriggered(event);
        }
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
        if (inputEnded && waiting.isEmpty()) {
            onEnd.run();
        }
        context.channel().config().setAutoRead(bytesWanted.getAsLong() > 0);
    }

    private ByteBuf take(long bytesMax) {
        ByteBuf first = waiting.element();
        return first.readableBytes() <= bytesMax ? waiting.remove() : first.readRetainedSlice((int) bytesMax);
    }
}
