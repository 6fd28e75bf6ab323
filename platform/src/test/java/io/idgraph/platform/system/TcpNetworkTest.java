package io.idgraph.platform.system;

import static io.idgraph.platform.system.TestNode.freePort;
import static io.idgraph.platform.system.TestNode.next;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.idgraph.platform.Network.Lane;
import io.idgraph.wire.ByteReader;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class TcpNetworkTest {
    private static final int NEVER = 1_000_000;
    private static final PeerTimeouts PATIENT = new PeerTimeouts(20, 500, NEVER, NEVER, NEVER, NEVER);

    private final List<TestNode> nodes = new ArrayList<>();
    private ClusterCredentials credentials;

    @TempDir
    Path directory;

    @BeforeEach
    void createCredentials() throws IOException {
        credentials = ClusterCredentials.create(directory.resolve("ours"));
        credentials.issueCertificate(List.of("localhost"));
    }

    @AfterEach
    void closeNodes() {
        nodes.forEach(TestNode::close);
        assertThat(nodes).allMatch(node -> node.failures.isEmpty());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void carriesMessagesOfAllSizesWhole(boolean tls) throws Exception {
        TestNode a = start("a", credentials, tls, PATIENT);
        TestNode b = start("b", credentials, tls, PATIENT);
        a.learn("b", b.port);
        SplittableRandom random = new SplittableRandom(1);
        List<byte[]> messages = new ArrayList<>();
        for (int i = 0; i < 500; i++) {
            byte[] message = new byte[i == 250 ? 9_000_000 : random.nextInt(1 << random.nextInt(16))];
            random.nextBytes(message);
            messages.add(message);
        }

        a.run(() -> messages.forEach(message -> a.network.send("b", Lane.REPLICATION, message)));

        for (byte[] message : messages) {
            TestNode.Received received = next(b.inbox);
            assertThat(received.from()).isEqualTo("a");
            assertThat(received.lane()).isEqualTo(Lane.REPLICATION);
            assertThat(received.message()).isEqualTo(message);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void reachesEachLoopOfANodeAtItsOnePort(boolean tls) throws Exception {
        TestNode a = start("a", credentials, tls, PATIENT);
        TestNode b = start("b", credentials, tls, PATIENT);
        var second = new TestNode(b, 1);
        nodes.add(second);

        for (TestNode caller : List.of(a, b)) {
            caller.learn("b~1", b.port);
            caller.send("b~1", (byte) 1);
            assertThat(next(second.inbox).from()).isEqualTo(caller.name);
            second.send(caller.name, (byte) 2);
            assertThat(next(caller.inbox).from()).isEqualTo("b~1");
        }
        a.learn("b~2", b.port);
        a.send("b~2", (byte) 3);

        assertThat(next(a.unreachable)).isEqualTo("b~2");
        assertThat(b.inbox).isEmpty();
        assertThat(second.get(second.network::messagesReceived)).isOne();
    }

    @Test
    void answersOnTheConnectionItWasCalledOn() throws Exception {
        TestNode a = start("a", PATIENT);
        TestNode b = connected(a, "b", PATIENT);

        b.send("a", (byte) 2);

        assertThat(next(a.inbox).message()).containsExactly(2);
        assertThat(b.get(b.network::connectionCount)).isEqualTo(1);
    }

    @Test
    void anExpressMessagePassesThoseQueuedBeforeIt() throws Exception {
        TestNode a = start("a", PATIENT);
        TestNode b = connected(a, "b", PATIENT);
        int bulky = 6;

        // Until its own connection is up it comes last.
        int place = bulky;
        for (int tries = 0; place == bulky && tries < 50; tries++) {
            a.run(() -> {
                for (int i = 0; i < bulky; i++) {
                    a.network.send("b", Lane.CALLS, new byte[4 << 20]);
                }
                a.network.sendExpress("b", Lane.CALLS, new byte[1]);
            });
            for (int i = 0; i <= bulky; i++) {
                place = next(b.inbox).message().length == 1 ? i : place;
            }
        }

        assertThat(place).isLessThan(bulky);
        assertThat(b.get(b.network::connectionCount)).isEqualTo(2);
        assertThat(a.unreachable).isEmpty();
    }

    @Test
    void aProbeDoesNotPassAConnectionThatLosesLargePackets() throws Exception {
        TestNode a = start("a", PATIENT);
        TestNode b = start("b", PATIENT);
        try (var path = new NarrowPath(b.port)) {
            a.learn("b", path.port());
            a.run(() -> a.network.sendExpress("b", Lane.REPLICATION, new byte[1]));
            while (!path.stalled.isDone()) {
                a.run(() -> a.network.sendExpress("b", Lane.REPLICATION, new byte[1]));
                Thread.sleep(10);
            }
            while (b.inbox.stream().noneMatch(received -> received.lane() == Lane.CALLS)) {
                a.run(() -> a.network.sendExpress("b", Lane.CALLS, new byte[1]));
                Thread.sleep(10);
            }

            a.run(() -> {
                a.network.sendExpress("b", Lane.REPLICATION, new byte[2]);
                a.network.sendExpress("b", Lane.CALLS, new byte[2]);
            });

            TestNode.Received first = next(b.inbox);
            while (first.message().length == 1) {
                first = next(b.inbox);
            }
            assertThat(first.lane()).isEqualTo(Lane.CALLS);
        }
    }

    @Test
    void aProbePassesASoundConnectionsQueue() throws Exception {
        TestNode a = start("a", PATIENT);
        TestNode b = connected(a, "b", PATIENT);

        for (boolean cameFirst = false; !cameFirst; ) {
            a.run(() -> {
                a.network.send("b", Lane.CALLS, new byte[4 << 20]);
                a.network.sendExpress("b", Lane.REPLICATION, new byte[1]);
            });
            cameFirst = next(b.inbox).lane() == Lane.REPLICATION;
            next(b.inbox);
        }

        assertThat(a.unreachable).isEmpty();
    }

    @Test
    void deliversToItselfLater() throws Exception {
        TestNode a = start("a", PATIENT);

        boolean deliveredAtOnce = a.get(() -> {
            a.network.send("a", Lane.CALLS, new byte[] {1});
            return !a.inbox.isEmpty();
        });

        assertThat(deliveredAtOnce).isFalse();
        assertThat(next(a.inbox).from()).isEqualTo("a");
    }

    @Test
    void closesAnIdleConnectionQuietlyAndDialsTheAddressItLearned() throws Exception {
        TestNode a = start("a", new PeerTimeouts(20, 500, NEVER, NEVER, 10, NEVER));
        TestNode b = connected(a, "b", PATIENT);
        while (a.get(a.network::connectionCount) + b.get(b.network::connectionCount) > 0) {
            Thread.sleep(10);
        }

        b.send("a", (byte) 2);

        assertThat(next(a.inbox).message()).containsExactly(2);
        assertThat(a.unreachable).isEmpty();
        assertThat(b.unreachable).isEmpty();
    }

    @Test
    void reportsAStoppedPeerAndReachesItWhenItReturns() throws Exception {
        TestNode a = start("a", PATIENT);
        TestNode b = connected(a, "b", PATIENT);
        b.close();
        assertThat(next(a.unreachable)).isEqualTo("b");
        a.send("b", (byte) 2);
        assertThat(next(a.unreachable)).isEqualTo("b");

        TestNode returned = new TestNode("b", b.port, credentials, false, PATIENT);
        nodes.add(returned);
        a.send("b", (byte) 3);

        assertThat(next(returned.inbox).message()).containsExactly(3);
    }

    @Test
    void givesUpAConnectionThatSwallowsWhatIsSent() throws Exception {
        TestNode a = start("a", new PeerTimeouts(20, 500, NEVER, 10, NEVER, NEVER));
        TestNode b = connected(a, "b", PATIENT);
        Semaphore thaw = b.freeze();

        a.send("b", (byte) 2);

        assertThat(next(a.unreachable)).isEqualTo("b");
        thaw.release();
    }

    @Test
    void keepsAConnectionWhosePeerListensButHasNothingToSay() throws Exception {
        TestNode a = start("a", new PeerTimeouts(20, 500, NEVER, 50, NEVER, NEVER));
        connected(a, "b", PATIENT);

        Thread.sleep(1_500);

        assertThat(a.unreachable).isEmpty();
    }

    @Test
    void dropsWhatIsBeyondAPeersQueue() throws Exception {
        TestNode a = start("a", PATIENT);
        TestNode b = connected(a, "b", PATIENT);
        byte[] megabyte = new byte[1 << 20];
        int fitting = Peer.QUEUE_BYTES_MAX / megabyte.length;

        a.run(() -> {
            for (int i = 0; i < fitting * 3; i++) {
                a.network.send("b", Lane.CALLS, megabyte);
            }
        });

        for (int i = 0; i < fitting; i++) {
            assertThat(next(b.inbox).message()).hasSize(megabyte.length);
        }
        a.send("b", (byte) 2);
        assertThat(next(b.inbox).message()).hasSize(1);
    }

    @Test
    void dropsAMalformedMessageAndCarriesOn() throws Exception {
        TestNode a = start("a", PATIENT);
        TestNode b = connected(a, "b", PATIENT);
        b.run(() -> b.network.listen(Lane.REPLICATION, (from, message) -> new ByteReader(message).i64()));

        a.run(() -> a.network.send("b", Lane.REPLICATION, new byte[1]));
        a.send("b", (byte) 2);

        assertThat(next(b.inbox).message()).containsExactly(2);
    }

    @Test
    void refusesANodeWithAnotherSecret() throws Exception {
        ClusterCredentials theirs = ClusterCredentials.create(directory.resolve("theirs"));

        assertRefused(start("a", theirs, false, PATIENT), start("b", PATIENT));
    }

    @Test
    void refusesACertificateFromAnotherAuthorityEvenWithTheSecret() throws Exception {
        Path other = Files.createDirectory(directory.resolve("theirs"));
        copyFromOurs(ClusterCredentials.CLUSTER_SECRET, other);
        ClusterCredentials theirs = ClusterCredentials.create(other);
        theirs.issueCertificate(List.of("localhost"));
        Files.delete(theirs.caCertificate());
        copyFromOurs(ClusterCredentials.CA_CERTIFICATE, other);

        assertRefused(start("a", theirs, true, PATIENT), start("b", credentials, true, PATIENT));
        assertRefused(start("a", credentials, true, PATIENT), start("b", theirs, true, PATIENT));
    }

    @Test
    void refusesPlainTextWhereTlsIsRequired() throws Exception {
        assertRefused(start("a", PATIENT), start("b", credentials, true, PATIENT));
    }

    @Test
    void sendsNothingToAnotherNodeThatTookOverTheAddress() throws Exception {
        assertRefused(start("a", PATIENT), start("c", PATIENT));
    }

    @Test
    void fallsBackOnAnAddressThatAStaleOneReplaced() throws Exception {
        TestNode a = start("a", PATIENT);
        TestNode b = start("b", PATIENT);
        a.learn("b", b.port);
        assertRefused(a, start("c", PATIENT));

        a.send("b", (byte) 2);

        assertThat(next(b.inbox).message()).containsExactly(2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void findsANodeThroughAPeerThatIsConnectedToIt(boolean hasStaleAddress) throws Exception {
        TestNode seed = start("seed", PATIENT);
        TestNode a = connected(seed, "a", PATIENT);
        TestNode b = connected(seed, "b", PATIENT);
        if (hasStaleAddress) {
            a.learn("b", seed.port);
        }

        a.run(() -> a.loop.every(50, () -> a.network.send("b", Lane.CALLS, new byte[] {2})));

        assertThat(next(b.inbox).from()).isEqualTo("a");
    }

    @Test
    void hangsUpOnALargeFrameBeforeAuthentication() throws Exception {
        TestNode a = start("a", PATIENT);
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), a.port)) {
            DataOutputStream out = new DataOutputStream(socket.getOutputStream());
            out.writeInt(2_000);
            out.writeByte(Frame.HELLO);

            assertThat(socket.getInputStream().readAllBytes()).hasSizeLessThan(100);
        }
    }

    @Test
    void silentCallersGiveWayToOneAnotherAndToPeers() throws Exception {
        TestNode a = start("a", PATIENT);
        List<Socket> silent = new ArrayList<>();
        try {
            for (int i = 0; i <= Descriptors.FOR_HANDSHAKES; i++) {
                silent.add(new Socket(InetAddress.getLoopbackAddress(), a.port));
            }
            silent.getFirst().setSoTimeout(30_000);
            assertThat(silent.getFirst().getInputStream().readAllBytes()).hasSizeLessThan(100);
            connected(a, "b", PATIENT);
        } finally {
            for (Socket socket : silent) {
                socket.close();
            }
        }
    }

    @Test
    void hangsUpOnACallerThatSaysNothing() throws Exception {
        TestNode a = start("a", new PeerTimeouts(20, 500, 5, NEVER, NEVER, NEVER));
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), a.port)) {
            assertThat(socket.getInputStream().readAllBytes()).hasSizeLessThan(100);
        }
    }

    @Test
    void reportsAnAddressThatMakesNoSense() throws Exception {
        TestNode a = start("a", PATIENT);
        a.run(() -> a.network.learn("b", "localhost:many"));

        a.send("b", (byte) 1);

        assertThat(next(a.unreachable)).isEqualTo("b");
    }

    @Test
    void willNotListenBeyondLoopbackWithoutACertificate() throws Exception {
        ClusterCredentials secretsOnly = ClusterCredentials.create(directory.resolve("plain"));
        try (SystemLoop loop = new SystemLoop(failure -> {})) {
            assertThatIOException()
                    .isThrownBy(() -> TcpNetwork.start(loop, "a", new InetSocketAddress(0), "a:1", secretsOnly.files()))
                    .withMessageContaining("needs TLS");
        }
    }

    private void copyFromOurs(String name, Path target) throws IOException {
        Files.copy(directory.resolve("ours").resolve(name), target.resolve(name));
    }

    private static void assertRefused(TestNode caller, TestNode callee) throws InterruptedException {
        caller.learn("b", callee.port);
        caller.send("b", (byte) 1);

        assertThat(next(caller.unreachable)).isEqualTo("b");
        assertThat(callee.inbox).isEmpty();
    }

    private TestNode connected(TestNode caller, String name, PeerTimeouts timeouts) throws Exception {
        TestNode callee = start(name, timeouts);
        caller.learn(name, callee.port);
        caller.send(name, (byte) 1);
        next(callee.inbox);
        return callee;
    }

    private TestNode start(String name, PeerTimeouts timeouts) throws IOException {
        return start(name, credentials, false, timeouts);
    }

    private TestNode start(String name, ClusterCredentials with, boolean tls, PeerTimeouts timeouts)
            throws IOException {
        TestNode node = new TestNode(name, freePort(), with, tls, timeouts);
        nodes.add(node);
        return node;
    }
}
