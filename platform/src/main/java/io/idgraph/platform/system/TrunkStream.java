package io.idgraph.platform.system;

import io.netty.buffer.ByteBuf;
import io.netty.channel.AbstractChannel;
import io.netty.channel.Channel;
import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelMetadata;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.ChannelPromise;
import io.netty.channel.DefaultChannelConfig;
import io.netty.channel.EventLoop;
import java.net.SocketAddress;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A connection between two loops that runs inside a {@link Trunk}. It belongs to its loop's thread, like a socket. It sends
 * only as far ahead as the other loop has read, so a loop that stands still holds up no other.
 */
final class TrunkStream extends AbstractChannel {
    private static final int WINDOW_BYTES = 1 << 20;
    private static final ChannelMetadata METADATA = new ChannelMetadata(false);

    private final Trunk trunk;
    private final int number;
    private final EventLoop loop;
    private final ChannelConfig config = new DefaultChannelConfig(this);
    private final AtomicInteger uncreditedBytes = new AtomicInteger();
    private volatile boolean isOpen = true;
    private long credit = WINDOW_BYTES;
    private int readBytes;

    TrunkStream(Trunk trunk, int number, EventLoop loop) {
        super(null);
        this.trunk = trunk;
        this.number = number;
        this.loop = loop;
    }

    Trunk trunk() {
        return trunk;
    }

    /** The consumer gets it on the loop, before any byte. */
    void start(Consumer<Channel> take) {
        pipeline().addLast(new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel channel) {
                take.accept(channel);
            }
        });
        loop.register(this);
    }

    /** From the trunk's thread, like the next two. Takes over the buffer. */
    void arrived(ByteBuf bytes) {
        boolean isInWindow = uncreditedBytes.addAndGet(bytes.readableBytes()) <= WINDOW_BYTES;
        if (!isInWindow || !onLoop(() -> passOn(bytes))) {
            bytes.release();
            ended(null);
        }
    }

    void credited(int bytes) {
        onLoop(() -> {
            credit += bytes;
            flush();
        });
    }

    void ended(@Nullable Throwable cause) {
        onLoop(() -> {
            if (cause != null && isOpen) {
                pipeline().fireExceptionCaught(cause);
            }
            close();
        });
    }

    @Override
    protected void doWrite(ChannelOutboundBuffer waiting) {
        while (waiting.current() instanceof ByteBuf bytes && (credit > 0 || !bytes.isReadable())) {
            int length = (int) Math.min(credit, Math.min(bytes.readableBytes(), Trunk.PIECE_BYTES_MAX));
            if (length > 0) {
                credit -= length;
                trunk.sendBytes(number, bytes.readRetainedSlice(length));
            } else {
                waiting.remove();
            }
        }
    }

    @Override
    protected void doClose() {
        if (isOpen) {
            isOpen = false;
            trunk.endStream(number);
        }
    }

    @Override
    public boolean isOpen() {
        return isOpen;
    }

    @Override
    public boolean isActive() {
        return isOpen;
    }

    @Override
    public ChannelConfig config() {
        return config;
    }

    @Override
    public ChannelMetadata metadata() {
        return METADATA;
    }

    @Override
    protected boolean isCompatible(EventLoop other) {
        return loop.equals(other);
    }

    @Override
    protected SocketAddress localAddress0() {
        return trunk.socket().localAddress();
    }

    @Override
    protected SocketAddress remoteAddress0() {
        return trunk.socket().remoteAddress();
    }

    @Override
    protected void doBeginRead() {}

    @Override
    protected void doDisconnect() {
        doClose();
    }

    @Override
    protected void doBind(SocketAddress address) {
        throw new UnsupportedOperationException();
    }

    @Override
    protected AbstractUnsafe newUnsafe() {
        return new AbstractUnsafe() {
            @Override
            public void connect(SocketAddress remote, SocketAddress local, ChannelPromise promise) {
                promise.setFailure(new UnsupportedOperationException());
            }
        };
    }

    private void passOn(ByteBuf bytes) {
        if (!isOpen) {
            bytes.release();
            return;
        }
        readBytes += bytes.readableBytes();
        pipeline().fireChannelRead(bytes);
        if (readBytes >= WINDOW_BYTES / 4) {
            uncreditedBytes.addAndGet(-readBytes);
            trunk.sendCredit(number, readBytes);
            readBytes = 0;
        }
    }

    /** False if the loop has been closed. */
    private boolean onLoop(Runnable task) {
        try {
            loop.execute(task);
            return true;
        } catch (RejectedExecutionException closed) {
            return false;
        }
    }
}
