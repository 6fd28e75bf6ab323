package io.idgraph.platform.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A peer that has proved the old secret ignores the goodbye, and goes on sending. The test makes the ticks. */
class OutdatedConnectionTest {
    private final EmbeddedChannel channel = new EmbeddedChannel();
    private List<String> accepted = List.of("new", "old");
    private Connection connection;

    @BeforeEach
    void connect() {
        var ours = new Handshake(() -> accepted, new Hello("a", "a:1", 1, 0, List.of(), false, null), false);
        var theirs = new Handshake(() -> List.of("old"), new Hello("b", "b:1", 2, 0, List.of(), false, null), true);
        var welcoming = (Connection.Events) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {Connection.Events.class}, (_, _, _) -> Verdict.WELCOME);
        connection = new Connection(channel, ours, null, PeerTimeouts.DEFAULT, welcoming);
        channel.pipeline().addLast(connection);
        theirs.readHello(ours.hello());
        receive(new Frame(Frame.HELLO, theirs.hello()));
        receive(new Frame(Frame.PROOF, theirs.proof()));
        receive(Verdict.WELCOME.toFrame());
        assertThat(connection.isOpen()).isTrue();
    }

    @AfterEach
    void release() {
        channel.finishAndReleaseAll();
    }

    @Test
    void itIsCutOffWithinASecondOfItsSecretsEnd() {
        accepted = List.of("new");

        assertThat(millisUntilClosed()).isEqualTo(1_000);
    }

    @Test
    void itIsCutOffWithinSevenSecondsOfAnyOtherChange() {
        assertThat(millisUntilClosed()).isBetween(4_000, 7_000);
    }

    @Test
    void itCarriesMessagesWhileItsSuccessorTakesThreeSecondsToOpen() {
        var random = new SplittableRandom(1);
        for (int millis = 0; millis < 3_000; millis += PeerTimeouts.DEFAULT.tickMillis()) {
            connection.tickOutdated(random);
        }
        assertThat(connection.isOpen()).isTrue();
    }

    private int millisUntilClosed() {
        var random = new SplittableRandom(1);
        int millis = 0;
        for (; channel.isOpen() && millis < 60_000; millis += PeerTimeouts.DEFAULT.tickMillis()) {
            receive(Frame.signal(Frame.FIRST_LANE));
            connection.tick();
            connection.tickOutdated(random);
        }
        return millis;
    }

    private void receive(Frame frame) {
        channel.writeInbound(frame.outgoing().writeTo(Unpooled.buffer()));
    }
}
