package io.idgraph.platform.system;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.idgraph.platform.LoopIds;
import io.idgraph.wire.MalformedException;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One socket that carries the connections between many loops of two nodes, so that their messages share packets. Each
 * {@link TrunkStream} makes its own handshake, so a trunk vouches for nobody.
 *
 * <p>A frame is a kind, a stream's number and a value. The value is a loop's index, a credit, or the length of what follows.
 */
final class Trunk extends ByteToMessageDecoder {
    static final int PIECE_BYTES_MAX = 64 << 10;

    private static final int HEADER_BYTES = 9;
    private static final int STREAMS_MAX = 2 * LoopIds.LOOPS_MAX * LoopIds.LOOPS_MAX;
    private static final int OPEN = 1;
    private static final int BYTES = 2;
    private static final int CREDIT = 3;
    private static final int END = 4;

    /** The sender's credentials have changed, so both ends must move their streams to a new trunk. */
    private static final int RETIRE = 5;

    private final Channel socket;
    private final boolean wasDialedHere;
    private final List<PeerPort.Taker> takers;
    private final PeerCredentials credentials;
    private final PeerTimeouts timeouts;
    private final long patienceNanos;
    private final Map<Integer, TrunkStream> streams = new ConcurrentHashMap<>();
    private final Queue<Piece> outgoing = new ConcurrentLinkedQueue<>();
    private final IntSupplier trunksOfNode;
    private final TrunkPace pace = new TrunkPace(System.nanoTime());
    private final AtomicInteger lastNumber = new AtomicInteger();

    /** True at first, so that nothing is written before the socket has connected. */
    private final AtomicBoolean isWriteDue = new AtomicBoolean(true);

    private volatile boolean hasEnded;
    private volatile boolean isRetired;
    private volatile long heardAt = System.nanoTime();
    private @Nullable Throwable failure;

    private record Piece(
            int kind, int stream, int value, @Nullable ByteBuf bytes) {}

    /** @param takers the loops that the other end may open streams to */
    Trunk(
            Channel socket,
            boolean wasDialedHere,
            List<PeerPort.Taker> takers,
            PeerCredentials credentials,
            PeerTimeouts timeouts,
            IntSupplier trunksOfNode) {
        this.trunksOfNode = trunksOfNode;
        this.socket = socket;
        this.wasDialedHere = wasDialedHere;
        this.takers = takers;
        this.credentials = credentials;
        this.timeouts = timeouts;
        patienceNanos = MILLISECONDS.toNanos(
                (long) Math.min(timeouts.silenceTicks(), timeouts.handshakeTicks()) * timeouts.tickMillis());
    }

    Channel socket() {
        return socket;
    }

    boolean wasDialedHere() {
        return wasDialedHere;
    }

    boolean isRetired() {
        return isRetired;
    }

    boolean takesNewStreams() {
        return socket.isOpen() && !isRetired;
    }

    boolean hasStreams() {
        return !streams.isEmpty();
    }

    /** Opens a stream to that loop of the other node. This and the next three are called on the stream's loop. */
    void open(int toLoop, PeerPort.Taker from) {
        int number = lastNumber.addAndGet(wasDialedHere ? 1 : -1);
        var stream = new TrunkStream(this, number, from.thread());
        streams.put(number, stream); // First, since the answer may come before this thread runs again.
        send(new Piece(OPEN, number, toLoop, null));
        stream.start(from.take());
        if (hasEnded) {
            stream.ended(null);
        }
    }

    void sendBytes(int stream, ByteBuf bytes) {
        pace.count(stream);
        send(new Piece(BYTES, stream, bytes.readableBytes(), bytes));
    }

    void sendCredit(int stream, int bytes) {
        send(new Piece(CREDIT, stream, bytes, null));
    }

    /** A connection gives up on a silent peer. If the whole trunk is silent, the next attempt must get a new socket. */
    void endStream(int stream) {
        if (streams.remove(stream) != null) {
            send(new Piece(END, stream, 0, null));
            if (System.nanoTime() - heardAt > patienceNanos / 2) {
                later(0, this::abort);
            } else {
                closeIfUnusedForLong();
            }
        }
    }

    /** Once the socket has connected, or failed to. It writes in a later task, after the byte that asks for a trunk. */
    void start() {
        closeIfUnusedForLong();
        later(0, this::write);
        retireOnceOutdated();
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        socket.closeFuture().addListener(_ -> later(0, this::endAllStreams));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        failure = failure == null ? cause : failure;
        abort();
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof SslHandshakeCompletionEvent tls && !tls.isSuccess() && failure == null) {
            failure = tls.cause();
        }
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
        heardAt = System.nanoTime();
        if (in.readableBytes() < HEADER_BYTES) {
            return;
        }
        int kind = in.markReaderIndex().readUnsignedByte();
        int number = in.readInt();
        int value = in.readInt();
        if (value < 0 || (kind == BYTES && value > PIECE_BYTES_MAX)) {
            throw new MalformedException("a trunk's frame is too long");
        }
        if (kind == RETIRE) {
            isRetired = true;
            return;
        }
        if (kind == BYTES && in.readableBytes() < value) {
            in.resetReaderIndex();
            return;
        }
        TrunkStream stream = kind == END ? streams.remove(number) : streams.get(number);
        if (kind == OPEN && stream == null) {
            accept(number, value);
        } else if (stream == null) {
            in.skipBytes(kind == BYTES ? value : 0); // This end has closed it.
        } else {
            switch (kind) {
                case BYTES -> stream.arrived(in.readRetainedSlice(value));
                case CREDIT -> stream.credited(value);
                case END -> {
                    stream.ended(null);
                    closeIfUnusedForLong();
                }
                default -> throw new MalformedException("it does not speak the peer protocol");
            }
        }
    }

    private void accept(int number, int loop) {
        if (loop >= takers.size() || streams.size() >= STREAMS_MAX || hasEnded) {
            send(new Piece(END, number, 0, null));
            return;
        }
        var stream = new TrunkStream(this, number, takers.get(loop).thread());
        streams.put(number, stream);
        stream.start(takers.get(loop).take());
    }

    private void send(Piece piece) {
        outgoing.add(piece);
        if (isWriteDue.compareAndSet(false, true)) {
            later(pace.nanosUntilWrite(System.nanoTime(), trunksOfNode.getAsInt()), this::write);
        }
    }

    /** A socket that has closed frees what it is given. */
    private void write() {
        isWriteDue.set(false);
        for (Piece piece = outgoing.poll(); piece != null; piece = outgoing.poll()) {
            socket.write(socket.alloc()
                    .ioBuffer(HEADER_BYTES)
                    .writeByte(piece.kind)
                    .writeInt(piece.stream)
                    .writeInt(piece.value));
            if (piece.bytes != null) {
                socket.write(piece.bytes);
            }
        }
        socket.flush();
    }

    /** Its connections see that at their next tick. A peer that goes on opening streams cannot keep it open. */
    private void retireOnceOutdated() {
        long tickNanos = MILLISECONDS.toNanos(timeouts.tickMillis());
        if (credentials.isOutdated(socket)) {
            send(new Piece(RETIRE, 0, 0, null));
            isRetired = true;
            later(timeouts.outdatedTicks() * tickNanos, this::abort);
        } else if (socket.isOpen()) {
            later(tickNanos, this::retireOnceOutdated);
        }
    }

    private void closeIfUnusedForLong() {
        if (!hasStreams()) {
            later(patienceNanos, () -> {
                if (!hasStreams()) {
                    abort();
                }
            });
        }
    }

    private void abort() {
        Connection.closeBelowTls(socket);
    }

    private void endAllStreams() {
        hasEnded = true;
        streams.values().forEach(stream -> stream.ended(failure));
    }

    private void later(long nanos, Runnable task) {
        try {
            socket.eventLoop().schedule(task, nanos, NANOSECONDS);
        } catch (RejectedExecutionException stopping) {
            // The sockets close with their thread.
        }
    }
}
