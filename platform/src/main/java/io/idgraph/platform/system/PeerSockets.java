package io.idgraph.platform.system;

import io.idgraph.platform.LoopIds;
import io.idgraph.platform.Problem;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.WriteBufferWaterMark;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.function.Consumer;

/** Opens peer sockets: plain ones that stay on loopback if the node listens there, and otherwise mutual TLS. */
final class PeerSockets {
    private static final WriteBufferWaterMark WRITE_BUFFER = new WriteBufferWaterMark(512 << 10, 1 << 20);

    /** With fewer, there are too few messages to share for a trunk to be worth its thread. */
    private static final int LOOPS_FOR_TRUNKS = 3;

    private final SystemLoop loop;
    private final InetSocketAddress listening;
    private final PeerPort port;
    private final Trunks trunks;
    private final HostNames names;
    private final int connectMillis;
    private final PeerCredentials credentials;

    PeerSockets(SystemLoop loop, InetSocketAddress listening, PeerCredentials credentials, PeerTimeouts timeouts) {
        this.loop = loop;
        this.listening = listening;
        this.trunks = new Trunks(credentials, timeouts);
        this.names = new HostNames(InetAddress::getByName);
        this.connectMillis = timeouts.connectTicks() * timeouts.tickMillis();
        this.credentials = credentials;
        this.port = new PeerPort(
                timeouts,
                () -> new PeerPort.Taker(trunks.threads().next(), socket -> prepare(socket, false, trunks::accept)));
    }

    private PeerSockets(SystemLoop loop, PeerSockets first) {
        this.loop = loop;
        listening = first.listening;
        port = first.port;
        trunks = first.trunks;
        names = first.names;
        connectMillis = first.connectMillis;
        credentials = first.credentials;
    }

    PeerSockets forSibling(SystemLoop sibling) {
        return new PeerSockets(sibling, this);
    }

    /** A node's loops must call this in their order. */
    void accept(Consumer<Channel> onChannel) {
        trunks.add(takerOfStreams(onChannel));
        port.add(loop.eventLoop(), channel -> prepare(channel, false, onChannel));
    }

    void listen() throws IOException {
        port.listen(listening);
    }

    /** The peer on this connection has shown the secret, and is welcome. */
    void proved(Channel channel, Hello peer, String localNode) {
        names.remember(hostOf(peer.address()));
        if (channel instanceof TrunkStream stream) {
            trunks.proved(
                    stream.trunk(),
                    peer.address(),
                    LoopIds.nodeOf(peer.node()).compareTo(LoopIds.nodeOf(localNode)) < 0);
        }
    }

    List<Problem> problems() {
        return names.problems();
    }

    long trunksDialed() {
        return trunks.dials();
    }

    /** The advertised address may not lead back here from within the machine. */
    String addressForSiblings() {
        InetAddress host =
                listening.getAddress().isAnyLocalAddress() ? InetAddress.getLoopbackAddress() : listening.getAddress();
        return host.getHostAddress() + ":" + listening.getPort();
    }

    /** A host name may take seconds to look up, so that is done off the loop. One of the callbacks follows, on it. */
    void dial(String node, boolean mayShare, String address, Consumer<Channel> onChannel, Consumer<String> onFailure) {
        Thread.startVirtualThread(() -> {
            try {
                InetSocketAddress resolved = resolve(address);
                loop.execute(
                        mayShare && trunks.loopCount() >= LOOPS_FOR_TRUNKS
                                ? () -> openStream(node, address, resolved, onChannel, onFailure)
                                : () -> connect(node, resolved, onChannel, onFailure));
            } catch (IOException | IllegalArgumentException failure) {
                loop.execute(() -> onFailure.accept(String.valueOf(failure.getMessage())));
            }
        });
    }

    private void connect(
            String node, InetSocketAddress address, Consumer<Channel> onChannel, Consumer<String> onFailure) {

        ChannelFuture registered = new Bootstrap()
                .group(loop.eventLoop())
                .channel(Transport.BEST.clientChannel())
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, connectMillis)
                .handler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        PeerPort.askFor(LoopIds.indexOf(node), channel);
                        prepare(channel, true, onChannel);
                    }
                })
                .register();
        registered.addListener(done -> {
            if (done.isSuccess()) {
                registered.channel().connect(address).addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
            } else {
                onFailure.accept(String.valueOf(done.cause().getMessage()));
            }
        });
    }

    private void openStream(
            String node,
            String address,
            InetSocketAddress resolved,
            Consumer<Channel> onChannel,
            Consumer<String> onFailure) {
        try {
            Trunk trunk = trunks.to(address, resolved, socket -> {
                PeerPort.askFor(PeerPort.TRUNK, socket);
                prepare(socket, true, _ -> {});
            });
            trunk.open(LoopIds.indexOf(node), takerOfStreams(onChannel));
        } catch (IOException failure) {
            onFailure.accept(String.valueOf(failure.getMessage()));
        }
    }

    private PeerPort.Taker takerOfStreams(Consumer<Channel> onChannel) {
        return new PeerPort.Taker(loop.eventLoop(), stream -> prepare(stream, false, onChannel));
    }

    private InetSocketAddress resolve(String address) throws IOException {
        int colon = address.lastIndexOf(':');
        if (colon < 1) {
            throw new IOException(address + " is not host:port");
        }
        InetAddress host = names.resolve(hostOf(address));
        if (!credentials.usesTls() && !host.isLoopbackAddress()) {
            throw new IOException("a node that listens on loopback only talks to loopback, not to " + address);
        }
        return new InetSocketAddress(host, Integer.parseInt(address.substring(colon + 1)));
    }

    private static String hostOf(String address) {
        return address.substring(0, Math.max(0, address.lastIndexOf(':')));
    }

    private void prepare(Channel channel, boolean isDialer, Consumer<Channel> onChannel) {
        channel.config()
                .setWriteBufferWaterMark(WRITE_BUFFER)
                .setRecvByteBufAllocator(new AdaptiveRecvByteBufAllocator(16 << 10, 64 << 10, 256 << 10))
                .setOption(ChannelOption.TCP_NODELAY, true);
        credentials.secure(channel, isDialer);
        onChannel.accept(channel);
    }
}
