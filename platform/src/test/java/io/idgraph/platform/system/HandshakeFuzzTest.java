package io.idgraph.platform.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.platform.Network;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class HandshakeFuzzTest {
    private static final List<String> SECRETS = List.of("the cluster's secret");

    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void aSoundHandshakeOpensHoweverItIsCut() {
        for (int i = 0; i < 100; i++) {
            assertThat(dial(0)).containsExactly("judged", "authenticated", "received");
        }
    }

    @Test
    void noDamagedHandshakeLetsAMessageThrough() {
        for (int i = 0; i < 3_000 * Integer.getInteger("fuzz", 1); i++) {
            assertThat(dial(random.nextInt(1, 256))).isSubsetOf("refused");
        }
    }

    /** Sends a hello, a proof and a message, with these bits of one byte of the handshake flipped. */
    private List<String> dial(int damage) {
        var events = new Recorder(new ArrayList<>());
        var channel = new EmbeddedChannel();
        var listener = new Handshake(() -> SECRETS, new Hello("a", "a:1", 1, 0, List.of(3L), false, null), false);
        channel.pipeline().addLast(new Connection(channel, listener, null, PeerTimeouts.DEFAULT, events));
        var dialer = new Handshake(() -> SECRETS, new Hello("b", "b:1", 2, 0, List.of(3L), false, null), true);
        dialer.readHello(listener.hello());

        ByteBuf sent = new Frame(Frame.HELLO, dialer.hello()).outgoing().writeTo(Unpooled.buffer());
        new Frame(Frame.PROOF, dialer.proof()).outgoing().writeTo(sent);
        int at = random.nextInt(sent.writerIndex());
        sent.setByte(at, sent.getByte(at) ^ damage);
        Verdict.WELCOME.toFrame().outgoing().writeTo(sent);
        byte[] bytes = ByteBufUtil.getBytes(new Frame(Frame.FIRST_LANE + Network.Lane.CALLS.ordinal(), new byte[9])
                .outgoing()
                .writeTo(sent));
        for (int start = 0, length; start < bytes.length && channel.isOpen(); start += length) {
            length = random.nextInt(1, bytes.length - start + 1);
            channel.writeInbound(Unpooled.wrappedBuffer(bytes, start, length));
        }
        channel.finishAndReleaseAll();
        return events.heard();
    }

    record Recorder(List<String> heard) implements Connection.Events {

        @Override
        public Verdict judge(Connection connection, Hello peer) {
            heard.add("judged");
            return Verdict.WELCOME;
        }

        @Override
        public void refusedBy(Hello peer, Verdict verdict) {}

        @Override
        public void keptIdAgainst(long rival) {}

        @Override
        public void answeredPing(String node, long token) {}

        @Override
        public void authenticated(Connection connection, Hello peer) {
            heard.add("authenticated");
        }

        @Override
        public void received(String node, Frame message) {
            heard.add("received");
        }

        @Override
        public void receivedAddress(String node, Frame questionOrAnswer) {}

        @Override
        public void writable(String node) {}

        @Override
        public void failed(Connection connection, Throwable cause) {
            heard.add("refused");
        }
    }
}
