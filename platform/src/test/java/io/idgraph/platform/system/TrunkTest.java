package io.idgraph.platform.system;

import static io.idgraph.platform.system.TestNode.next;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TrunkTest {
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

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void everyPairOfLoopsGetsItsOwnMessagesWholeAndInOrder(boolean tls) throws Exception {
        List<TestNode> a = start("a", TestNode.freePort(), tls);
        List<TestNode> b = start("b", TestNode.freePort(), tls);
        var random = new SplittableRandom(1);
        Map<String, Queue<byte[]>> sent = new HashMap<>();
        for (int i = 0; i < 100; i++) {
            for (TestNode from : a) {
                for (TestNode to : b) {
                    byte[] message = new byte[i == 50 ? 3_000_000 : random.nextInt(1 << random.nextInt(16))];
                    random.nextBytes(message);
                    sent.computeIfAbsent(from.name + to.name, _ -> new ArrayDeque<>())
                            .add(message);
                    send(from, to, message);
                }
            }
        }

        for (TestNode to : b) {
            for (int i = 0; i < 300; i++) {
                TestNode.Received got = next(to.inbox);
                assertThat(Arrays.mismatch(
                                got.message(), sent.get(got.from() + to.name).remove()))
                        .isNegative();
            }
        }
        assertThat(a.getFirst().network.trunksDialed()).isOne();
    }

    @Test
    void aLoopThatStandsStillHoldsUpNoOther() throws Exception {
        TestNode a = start("a", TestNode.freePort(), false).getFirst();
        List<TestNode> b = start("b", TestNode.freePort(), false);
        send(a, b.get(1), new byte[1]);
        next(b.get(1).inbox);

        Semaphore thaw = b.get(1).freeze();
        try {
            send(a, b.get(1), new byte[20 << 20]);
            send(a, b.get(2), new byte[5 << 20]);
            assertThat(next(b.get(2).inbox).message()).hasSize(5 << 20);
        } finally {
            thaw.release();
        }
        assertThat(next(b.get(1).inbox).message()).hasSize(20 << 20);
    }

    @Test
    void aLoopThatDisconnectsOrIsMissingEndsOnlyItsOwnConnections() throws Exception {
        TestNode a = start("a", TestNode.freePort(), false).getFirst();
        List<TestNode> b = start("b", TestNode.freePort(), false);
        for (TestNode to : b) {
            send(a, to, new byte[1]);
            next(to.inbox);
        }

        b.get(1).run(b.get(1).network::disconnectAll);
        assertThat(next(a.unreachable)).isEqualTo("b~1");
        a.learn("b~7", b.getFirst().port);
        a.send("b~7", (byte) 1);
        assertThat(next(a.unreachable)).isEqualTo("b~7");

        b.get(2).send("a", (byte) 2);
        assertThat(next(a.inbox).from()).isEqualTo("b~2");
        assertThat(a.unreachable).isEmpty();
    }

    @Test
    void allLoopsHearThatANodeHasGoneAndFindItAgain() throws Exception {
        List<TestNode> a = start("a", TestNode.freePort(), true);
        List<TestNode> b = start("b", TestNode.freePort(), true);
        for (TestNode from : a) {
            send(from, b.get(1), new byte[1]);
            next(b.get(1).inbox);
        }

        b.reversed().forEach(TestNode::close);
        for (TestNode from : a) {
            assertThat(next(from.unreachable)).isEqualTo("b~1");
        }
        send(a.getFirst(), b.get(1), new byte[1]);
        assertThat(next(a.getFirst().unreachable)).isEqualTo("b~1");

        TestNode again = start("b", b.getFirst().port, true).get(1);
        send(a.getLast(), again, new byte[1]);
        assertThat(next(again.inbox).from()).isEqualTo("a~2");
    }

    @Test
    void theNodeThatWasCalledOpensItsStreamsInTheSameTrunk() throws Exception {
        List<TestNode> a = start("a", TestNode.freePort(), true);
        List<TestNode> b = start("b", TestNode.freePort(), true);
        send(a.getFirst(), b.getFirst(), new byte[1]);
        next(b.getFirst().inbox);

        send(b.get(1), a.get(2), new byte[1]);

        assertThat(next(a.get(2).inbox).from()).isEqualTo("b~1");
        assertThat(List.of(
                        a.getFirst().network.trunksDialed(),
                        b.getFirst().network.trunksDialed()))
                .containsExactly(1L, 0L);
    }

    @Test
    void onlyTrafficOnManyStreamsWaits() {
        var pace = new TrunkPace(0);
        IntStream.range(0, 1_000).forEach(i -> pace.count(i % 3));

        assertThat(pace.nanosUntilWrite(100_000_000, 11)).isZero();

        IntStream.range(0, 36).forEach(pace::count);

        assertThat(pace.nanosUntilWrite(200_000_001, 11)).isEqualTo(4_999_999);
        assertThat(pace.nanosUntilWrite(200_000_001, 2))
                .as("in a small cluster")
                .isEqualTo(999_999);
    }

    private static void send(TestNode from, TestNode to, byte[] message) {
        from.learn(to.name, to.port);
        from.send(to.name, message);
    }

    private List<TestNode> start(String name, int port, boolean tls) throws IOException {
        var first = new TestNode(name, port, credentials, tls, PATIENT);
        List<TestNode> loops = List.of(first, new TestNode(first, 1), new TestNode(first, 2));
        all.addAll(loops);
        return loops;
    }
}
