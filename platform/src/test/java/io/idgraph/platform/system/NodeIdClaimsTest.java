package io.idgraph.platform.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class NodeIdClaimsTest {
    private static final Hello REAL = claim(1, 60_000);
    private static final Hello DUPLICATE = claim(2, 0);

    @Test
    @ExpectedToFail(value = "each peer decides alone", withExceptions = AssertionError.class)
    void peersThatMetDifferentProcessesDoNotTurnBothAway() {
        var b = new NodeIdClaims();
        var c = new NodeIdClaims();
        b.judge(REAL, connection(), 0);
        Connection cut = connection();
        c.judge(REAL, cut, 0);
        cut.abort();
        c.judge(DUPLICATE, connection(), 10_000);

        Verdict onReal = c.judge(REAL, connection(), 23_000);
        b.judge(DUPLICATE, connection(), 23_000);
        b.outlived("a", DUPLICATE.process());
        Verdict onDuplicate = b.judge(DUPLICATE, connection(), 23_100);

        assertThat(List.of(onReal.kind(), onDuplicate.kind())).anyMatch(kind -> kind != Verdict.Kind.DUPLICATE_NODE);
    }

    @Test
    @ExpectedToFail(value = "it looks like a replaced machine that starts again", withExceptions = AssertionError.class)
    void aNodeKeepsItsIdFromADuplicateThatComesDuringItsRestart() {
        var peer = new NodeIdClaims();
        Connection beforeRestart = connection();
        peer.judge(REAL, beforeRestart, 0);
        beforeRestart.abort();
        peer.judge(DUPLICATE, connection(), 10_000);

        var restarted = new Hello("a", REAL.address(), 3, 0, List.of(), false, null);
        peer.judge(restarted, connection(), 20_000);
        peer.outlived("a", restarted.process());

        assertThat(peer.judge(restarted, connection(), 20_100).isWelcome()).isTrue();
    }

    private static Hello claim(long process, long uptimeMillis) {
        return new Hello("a", "a:" + process, process, uptimeMillis, List.of(), false, null);
    }

    private static Connection connection() {
        var channel = new EmbeddedChannel();
        var connection = new Connection(
                channel,
                new Handshake(() -> List.of("secret"), REAL, false),
                null,
                PeerTimeouts.DEFAULT,
                new HandshakeFuzzTest.Recorder(new ArrayList<>()));
        channel.pipeline().addLast(connection);
        return connection;
    }
}
