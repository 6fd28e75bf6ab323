package io.idgraph.platform.system;

import io.idgraph.platform.Network;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import io.idgraph.wire.MalformedException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** One TCP connection to another node, used in both directions: its handshake, its input, and its signs of life. */
final class Connection extends SimpleChannelInboundHandler<ByteBuf> {
    private static final int HANDSHAKE_BYTES_MAX = 1536;

    private final Channel channel;
    private final Handshake handshake;
    private final @Nullable String dialedNode;
    private final PeerTimeouts timeouts;
    private final Events events;
    private final PathCheck path;
    private final FrameReader reader = new FrameReader();
    private final CompletableFuture<Void> handshakeEnded = new CompletableFuture<>();
    private @Nullable Hello claimed;
    private @Nullable Verdict verdict;
    private boolean failed;
    private String remoteHost = "";
    private State state = State.HANDSHAKING;
    private boolean owesReceipt;
    private boolean awaitsReceipt;
    private int silentTicks;
    private int idleTicks;
    private int outdatedTicks;
    private int revokedTicks;

    private enum State {
        HANDSHAKING,
        OPEN,
        RETIRING
    }

    /** What a connection tells its network. */
    interface Events {

        /** The peer knows the cluster secret. */
        Verdict judge(Connection connection, Hello peer);

        /** Each end has welcomed the other. */
        void authenticated(Connection connection, Hello peer);

        void refusedBy(Hello peer, Verdict verdict);

        void answeredPing(String node, long token);

        void keptIdAgainst(long rival);

        void received(String node, Frame message);

        void receivedAddress(String node, Frame questionOrAnswer);

        void writable(String node);

        /** Called once at most, and not for a connection that merely broke. */
        void failed(Connection connection, Throwable cause);
    }

    /** @param dialedNode who must answer, or null for a connection that the other side opened */
    Connection(
            Channel channel, Handshake handshake, @Nullable String dialedNode, PeerTimeouts timeouts, Events events) {
        this.channel = channel;
        this.handshake = handshake;
        this.dialedNode = dialedNode;
        this.timeouts = timeouts;
        this.events = events;
        path = new PathCheck(timeouts);
        channel.closeFuture().addListener(closed -> handshakeEnded.complete(null));
    }

    /** Completes when the peer is authenticated, or the connection has closed short of that. */
    CompletableFuture<Void> handshakeEnded() {
        return handshakeEnded;
    }

    Channel channel() {
        return channel;
    }

    /** Who the other end says it is. */
    @Nullable
    Hello claimed() {
        return claimed;
    }

    @Nullable
    String dialedNode() {
        return dialedNode;
    }

    /** Known also after the connection has closed. */
    String remoteHost() {
        return remoteHost;
    }

    boolean isOpen() {
        return state == State.OPEN && channel.isActive();
    }

    /** Whichever end dialed it has said so. */
    boolean isExpress() {
        return handshake.local().express() || (claimed != null && claimed.express());
    }

    boolean isRetiring() {
        return state == State.RETIRING;
    }

    void write(ByteBuf messages) {
        awaitsReceipt = true;
        owesReceipt = false;
        idleTicks = 0;
        channel.writeAndFlush(messages).addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
    }

    void ping(long token) {
        if (isOpen()) {
            awaitsReceipt = true;
            send(new Frame(Frame.PING, new ByteWriter().i64(token).toBytes()));
        }
    }

    /** Called at each tick for as long as somebody relies on {@link #carriesWork}. */
    void checkPath() {
        if (isOpen() && path.tick()) {
            awaitsReceipt = true;
            idleTicks = 0;
            send(new Frame(Frame.PING, new byte[PathCheck.PING_BYTES]));
        }
    }

    boolean carriesWork() {
        return isOpen() && path.isSound();
    }

    void tellOfVerdictAgainst(long rival) {
        if (isOpen()) {
            send(new Frame(Frame.VERDICT, new ByteWriter().i64(rival).toBytes()));
        }
    }

    void tick() {
        idleTicks++;
        if (awaitsReceipt) {
            silentTicks++;
        }
        if (silentTicks > timeouts.silenceTicks()
                || (state == State.HANDSHAKING && idleTicks > timeouts.handshakeTicks())) {
            abort();
        } else if (state == State.OPEN && owesReceipt) {
            owesReceipt = false;
            send(Frame.signal(Frame.RECEIPT));
        } else if (state == State.OPEN && idleTicks > timeouts.idleTicks()) {
            sayGoodbye();
        }
    }

    /**
     * Called at each tick once the credentials have changed. Returns whether it is time to replace the connection: chance
     * spreads the new handshakes over a few ticks. If that takes too long, it ends all the same.
     */
    boolean tickOutdated(RandomGenerator random) {
        outdatedTicks++;
        revokedTicks += handshake.isRevoked() ? 1 : 0;
        if (revokedTicks > 1 || outdatedTicks > timeouts.outdatedTicks()) {
            abort();
        } else if (isOpen() && (revokedTicks > 0 || outdatedTicks >= timeouts.outdatedTicks() - 1)) {
            sayGoodbye();
        }
        return isOpen() && outdatedTicks > random.nextInt(PeerTimeouts.RENEWAL_TICKS);
    }

    /** The other side closes, so that what it has already sent still arrives. */
    void sayGoodbye() {
        state = State.RETIRING;
        awaitsReceipt = true;
        send(Frame.signal(Frame.GOODBYE));
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        if (channel.remoteAddress() instanceof InetSocketAddress remote) {
            remoteHost = remote.getHostString();
        }
        send(new Frame(Frame.HELLO, handshake.hello()));
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf in) {
        awaitsReceipt = state == State.RETIRING;
        silentTicks = 0;
        while (in.isReadable() && channel.isActive()) {
            Frame frame = reader.read(in, state == State.HANDSHAKING ? HANDSHAKE_BYTES_MAX : Network.MESSAGE_BYTES_MAX);
            if (frame != null) {
                take(frame);
            }
        }
        if (state == State.OPEN && reader.isInMidFrame()) {
            noteMessageBytes();
        }
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        if (claimed != null && state == State.OPEN && channel.isWritable()) {
            events.writable(claimed.node());
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        fail(cause);
        abort();
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof SslHandshakeCompletionEvent tls && !tls.isSuccess()) {
            fail(tls.cause());
        }
    }

    private void fail(Throwable cause) {
        if (!failed && (cause instanceof SSLException || !(cause instanceof IOException))) {
            failed = true;
            events.failed(this, cause);
        }
    }

    private void take(Frame frame) {
        if (claimed == null) {
            claimed = handshake.readHello(expect(Frame.HELLO, frame));
            send(new Frame(Frame.PROOF, handshake.proof()));
        } else if (verdict == null) {
            handshake.verify(expect(Frame.PROOF, frame));
            if (dialedNode != null && !dialedNode.equals(claimed.node())) {
                throw new MalformedException("it is " + claimed.node() + ", not " + dialedNode);
            }
            verdict = events.judge(this, claimed);
            send(verdict.toFrame());
        } else if (state == State.HANDSHAKING) {
            Verdict theirs = Verdict.read(expect(Frame.VERDICT, frame));
            if (verdict.isWelcome() && theirs.isWelcome()) {
                state = State.OPEN;
                events.authenticated(this, claimed);
                handshakeEnded.complete(null);
            } else {
                // A stranger's word counts for nothing.
                if (verdict.isWelcome()) {
                    events.refusedBy(claimed, theirs);
                }
                state = State.RETIRING;
                abort();
            }
        } else if (frame.kind() >= Frame.FIRST_LANE) {
            noteMessageBytes();
            events.received(claimed.node(), frame);
        } else if (frame.kind() == Frame.ADDRESS) {
            owesReceipt = true;
            events.receivedAddress(claimed.node(), frame);
        } else if (frame.kind() == Frame.PING) {
            send(new Frame(Frame.PONG, frame.body()));
        } else if (frame.kind() == Frame.PONG && frame.body().length == PathCheck.PING_BYTES) {
            path.echoed();
        } else if (frame.kind() == Frame.PONG) {
            events.answeredPing(claimed.node(), new ByteReader(frame.body()).i64());
        } else if (frame.kind() == Frame.VERDICT) {
            events.keptIdAgainst(new ByteReader(frame.body()).i64());
        } else if (frame.kind() == Frame.GOODBYE) {
            state = State.RETIRING;
            awaitsReceipt = true;
            channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
        }
    }

    private void noteMessageBytes() {
        owesReceipt = true;
        idleTicks = 0;
    }

    private void send(Frame frame) {
        channel.writeAndFlush(frame.outgoing().writeTo(channel.alloc().ioBuffer()));
    }

    void abort() {
        closeBelowTls(channel);
    }

    /** A TLS handler would first wait to flush to a peer that may be gone. */
    static void closeBelowTls(Channel channel) {
        ChannelHandlerContext first = channel.pipeline().firstContext();
        if (first != null) {
            first.close();
        }
    }

    private static byte[] expect(int kind, Frame frame) {
        if (frame.kind() != kind) {
            throw new MalformedException("it does not speak the peer protocol");
        }
        return frame.body();
    }
}
