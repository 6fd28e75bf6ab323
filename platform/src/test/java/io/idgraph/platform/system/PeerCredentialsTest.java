package io.idgraph.platform.system;

import static io.idgraph.platform.system.TestNode.next;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.platform.Network.Lane;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes of three loops talk through a trunk. No connection here ends by being idle or silent. */
@Timeout(120)
class PeerCredentialsTest {
    private static final int NEVER = 1_000_000;
    private static final PeerTimeouts PATIENT = new PeerTimeouts(20, 500, NEVER, NEVER, NEVER, NEVER);

    private final List<TestNode> all = new ArrayList<>();

    @TempDir
    Path directory;

    private ClusterCredentials credentials;

    @BeforeEach
    void createCredentials() throws IOException {
        credentials = ClusterCredentials.create(directory);
        credentials.issueCertificate(List.of("localhost"));
    }

    @AfterEach
    void closeNodes() {
        all.reversed().forEach(TestNode::close);
        assertThat(all).allMatch(node -> node.failures.isEmpty());
    }

    @Test
    void connectionsAreReplacedWithNoMessageLost() throws Exception {
        List<TestNode> a = start("a", 3);
        List<TestNode> b = start("b", 3);
        exchange(a, b);
        for (int round = 0; round < 12; round++) {
            long dialed = trunksDialed(a, b);
            credentials.issueCertificate(List.of("localhost"));
            if (round % 3 != 0) {
                a.getFirst().network.use(credentials.files());
            }
            if (round % 3 != 1) {
                b.getFirst().network.use(credentials.files());
            }
            while (trunksDialed(a, b) == dialed) {
                exchange(a, b);
            }
        }

        assertThat(all).allMatch(node -> node.unreachable.isEmpty() && node.inbox.isEmpty());
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void theyCarryMessagesWhileTheirSuccessorsOpen(int loops) throws Exception {
        TestNode a = start("a", loops).getLast();
        TestNode b = start("b", loops).getLast();
        a.learn(b.name, b.port);
        a.send(b.name, (byte) 1);
        next(b.inbox);

        try (var slowWay = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
            a.learn(b.name, slowWay.getLocalPort());
            b.learn(a.name, slowWay.getLocalPort());
            credentials.issueCertificate(List.of("localhost"));
            a.network.use(credentials.files());
            slowWay.setSoTimeout(30_000);
            try (var _ = slowWay.accept()) {
                a.send(b.name, (byte) 2);
                b.send(a.name, (byte) 3);

                assertThat(next(b.inbox).message()).containsExactly(2);
                assertThat(next(a.inbox).message()).containsExactly(3);
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"1, secret", "3, secret", "1, certificate", "3, certificate"})
    void aConnectedPeerWithOnlyADroppedCredentialIsCutOffUntilItHasTheNew(int loops, String dropped) throws Exception {
        TestNode a = start("a", loops).getLast();
        TestNode b = start("b", loops).getLast();
        exchange(List.of(a), List.of(b));
        Rotation rotation = dropped.equals("secret")
                ? new Rotation.OfSecret(directory, ClusterCredentials.CLUSTER_SECRET)
                : new Rotation.OfAuthority(directory);
        rotation.add();
        rotation.use();
        rotation.drop();

        a.network.use(credentials.files());

        while (a.get(a.network::connectionCount) > 0) {
            Thread.sleep(10);
        }
        while (b.unreachable.isEmpty() || !b.get(b.network::problems).toString().contains(dropped)) {
            b.send(a.name, (byte) 1);
            Thread.sleep(10);
        }

        b.network.use(credentials.files());
        while (a.inbox.stream().noneMatch(received -> received.message()[0] == 2)) {
            b.send(a.name, (byte) 2);
            Thread.sleep(10);
        }
        assertThat(b.unreachable).contains(a.name);
    }

    private static long trunksDialed(List<TestNode> a, List<TestNode> b) {
        return a.getFirst().network.trunksDialed() + b.getFirst().network.trunksDialed();
    }

    /** Each loop sends an ordinary and an express message to each of the other node's, and all must arrive. */
    private static void exchange(List<TestNode> a, List<TestNode> b) throws InterruptedException {
        for (TestNode one : a) {
            for (TestNode other : b) {
                send(one, other);
                send(other, one);
            }
        }
        for (TestNode one : a) {
            for (TestNode other : b) {
                for (TestNode receiver : List.of(one, one, other, other)) {
                    next(receiver.inbox);
                }
            }
        }
    }

    private static void send(TestNode from, TestNode to) {
        from.learn(to.name, to.port);
        from.send(to.name, new byte[100_000]);
        from.run(() -> from.network.sendExpress(to.name, Lane.CALLS, new byte[1]));
    }

    private List<TestNode> start(String name, int count) throws IOException {
        List<TestNode> loops =
                new ArrayList<>(List.of(new TestNode(name, TestNode.freePort(), credentials, true, PATIENT)));
        while (loops.size() < count) {
            loops.add(new TestNode(loops.getFirst(), loops.size()));
        }
        all.addAll(loops);
        return loops;
    }
}
