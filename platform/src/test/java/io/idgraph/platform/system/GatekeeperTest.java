package io.idgraph.platform.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.platform.Network.Lane;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Strangers, duplicates and bad certificates, on real sockets. */
@Timeout(60)
class GatekeeperTest {
    private static final int NEVER = 1_000_000;
    private static final PeerTimeouts PATIENT = new PeerTimeouts(20, 500, NEVER, NEVER, NEVER, NEVER);
    private static final PeerTimeouts RETURNING = new PeerTimeouts(20, 500, NEVER, NEVER, NEVER, 10);
    private static final PeerTimeouts IMPATIENT = new PeerTimeouts(20, 500, NEVER, 50, NEVER, NEVER);

    private final List<TestNode> nodes = new ArrayList<>();
    private ClusterCredentials credentials;

    @TempDir
    Path directory;

    @BeforeEach
    void createCredentials() throws IOException {
        credentials = ClusterCredentials.create(directory.resolve("credentials"));
        credentials.issueCertificate(List.of("localhost"));
    }

    @AfterEach
    void closeNodes() {
        nodes.forEach(TestNode::close);
        assertThat(nodes).allMatch(node -> node.failures.isEmpty());
    }

    @Test
    void aSecondProcessWithALiveNodesIdIsTurnedAway() throws Exception {
        TestNode a = member("a", PATIENT);
        TestNode first = member("b", PATIENT);
        assertReaches(first, a);
        TestNode second = member("b", PATIENT);

        callUntil(second, a, second.turnedAway::isDone);

        String clash = "the node ID b: the one at localhost:" + first.port + " keeps it";
        assertThat(troubleOf(second)).contains(clash);
        assertThat(troubleOf(a)).contains(clash);
        assertReaches(a, first);
        assertThat(first.turnedAway).isNotDone();
    }

    @Test
    void ofTwoProcessesThatWereBothTurnedAwayOneComesBack() throws Exception {
        TestNode a = member("a", PATIENT);
        TestNode c = member("c", PATIENT);
        TestNode third = member("b", PATIENT);
        assertReaches(third, c);
        TestNode real = member("b", RETURNING);
        assertReaches(real, a);
        TestNode duplicate = member("b", PATIENT);
        callUntil(duplicate, a, duplicate.turnedAway::isDone);
        callUntil(real, c, real.turnedAway::isDone);
        stop(third);

        assertReaches(real, c);
        assertReaches(real, a);
        assertThat(troubleOf(duplicate)).contains("duplicate_node", "waits");
    }

    @Test
    void aProcessThatWasTurnedAwayOustsNobodyElsewhere() throws Exception {
        TestNode a = member("a", PATIENT);
        TestNode real = member("b", PATIENT);
        assertReaches(real, a);
        TestNode c = member("c", IMPATIENT);
        TestNode duplicate = member("b", PATIENT);
        callUntil(duplicate, a, duplicate.turnedAway::isDone);
        Semaphore thaw = breakConnection(c, real);

        callUntil(duplicate, c, () -> !c.inbox.isEmpty() || duplicate.unreachable.contains("c"));
        stop(duplicate);
        thaw.release();

        assertKeepsItsId(real, c);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norDoesOneThatIsTurnedAwayLater(boolean realNodeCallsMeanwhile) throws Exception {
        TestNode a = member("a", PATIENT);
        TestNode real = member("b", PATIENT);
        assertReaches(real, a);
        TestNode c = member("c", IMPATIENT);
        Semaphore thaw = breakConnection(c, real);
        TestNode duplicate = member("b", PATIENT);

        assertReaches(duplicate, c);
        thaw.release();
        if (realNodeCallsMeanwhile) {
            real.unreachable.clear();
            callUntil(real, c, () -> real.unreachable.size() > 2);
        }
        callUntil(duplicate, a, duplicate.turnedAway::isDone);
        stop(duplicate);

        assertKeepsItsId(real, c);
    }

    @Test
    void bothEndsListWhyAScreenObjectsAndNeitherStops() throws Exception {
        TestNode a = member("a", PATIENT);
        TestNode unwanted = member(TestNode.UNWANTED, PATIENT);
        String reason = "unwanted at localhost:" + unwanted.port + " is unwanted";

        assertRefused(unwanted, a, "a says that " + reason, reason);
        assertThat(troubleOf(unwanted)).contains("stranger");
        assertThat(unwanted.turnedAway).isNotDone();

        a.objects = false;
        assertReaches(unwanted, a);
    }

    @Test
    void aNodeThatDisconnectsJudgesItsPeersAgain() throws Exception {
        TestNode a = member("a", PATIENT);
        TestNode unwanted = member(TestNode.UNWANTED, PATIENT);
        a.objects = false;
        assertReaches(unwanted, a);

        a.objects = true;
        a.run(a.network::disconnectAll);

        assertRefused(unwanted, a, "is unwanted", "is unwanted");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void onlyTheLanesThatBothScreensPassAreCarried(boolean senderIsSealed) throws Exception {
        TestNode a = member("a", PATIENT);
        TestNode b = member("b", PATIENT);
        a.learn("b", b.port);
        (senderIsSealed ? a : b).isSealed = true;

        a.send("b", (byte) 1);
        a.run(() -> a.network.send("b", Lane.RESTORE, new byte[] {2}));

        assertThat(TestNode.next(b.inbox).lane()).isEqualTo(Lane.RESTORE);
    }

    @Test
    void aSilentNodeIsReplacedAndMayNotComeBack() throws Exception {
        TestNode a = member("a", IMPATIENT);
        TestNode silent = member("b", PATIENT);
        assertReaches(silent, a);
        Semaphore thaw = silent.freeze();
        TestNode replacement = member("b", PATIENT);

        assertReaches(replacement, a);
        replacement.close();
        thaw.release();

        callUntil(silent, a, silent.turnedAway::isDone);
        assertThat(replacement.turnedAway).isNotDone();
    }

    @Test
    void bothEndsSayThatACertificateHasExpired() throws Exception {
        TestNode sound = secure("a", credentials);
        credentials.issueCertificate(List.of("localhost"), Instant.now().minusSeconds(60));
        TestNode expired = secure("b", credentials);

        assertRefused(
                sound,
                expired,
                "b at localhost:" + expired.port + ": its certificate has expired",
                "this node's certificate");
        assertRefused(
                expired,
                sound,
                "a at localhost:" + sound.port + ": it says that this node's certificate has expired",
                "its certificate has expired");
    }

    @Test
    void bothEndsSayThatACertificateIsFromAnotherAuthority() throws Exception {
        ClusterCredentials theirs = ClusterCredentials.create(directory.resolve("theirs"));
        theirs.issueCertificate(List.of("localhost"));

        assertRefused(
                secure("a", credentials),
                secure("b", theirs),
                "its certificate is from another authority",
                "does not accept this node's certificate");

        Files.copy(credentials.caCertificate(), theirs.caCertificate(), StandardCopyOption.REPLACE_EXISTING);
        assertThat(theirs.files().tls().check().problems(Instant.now()).toString())
                .contains("not signed by the authority");
    }

    @Test
    void aCertificatesEndIsAnnouncedAMonthAhead() throws IOException {
        Instant expiry =
                Instant.ofEpochSecond(Instant.now().plus(Duration.ofDays(40)).getEpochSecond());
        credentials.issueCertificate(List.of("localhost"), expiry);
        CertificateCheck check = credentials.files().tls().check();

        assertThat(check.problems(Instant.now())).isEmpty();
        assertThat(check.problems(expiry.minus(Duration.ofDays(29))).toString()).contains("expires at " + expiry);
        assertThat(check.problems(expiry.plusSeconds(1)).toString()).contains("expired at " + expiry);
    }

    private static void assertRefused(TestNode caller, TestNode callee, String callerSays, String calleeSays)
            throws InterruptedException {
        callUntil(
                caller,
                callee,
                () -> troubleOf(caller).contains(callerSays)
                        && troubleOf(callee).contains(calleeSays));
        caller.unreachable.clear();
        caller.send(callee.name, (byte) 2);
        // The last calls to a peer that was refused earlier may be reported late.
        await(() -> caller.unreachable.contains(callee.name), () -> "no report of " + callee.name);
        assertThat(callee.inbox).noneMatch(received -> received.message()[0] == 2);
    }

    /** Leaves the silent one frozen until the result is released. */
    private static Semaphore breakConnection(TestNode caller, TestNode silent) throws InterruptedException {
        assertReaches(silent, caller);
        caller.run(caller.inbox::clear);
        Semaphore thaw = silent.freeze();
        caller.unreachable.clear();
        caller.send(silent.name, (byte) 1);
        assertThat(TestNode.next(caller.unreachable)).isEqualTo(silent.name);
        return thaw;
    }

    private static void assertKeepsItsId(TestNode node, TestNode peer) throws InterruptedException {
        peer.run(peer.inbox::clear);
        callUntil(node, peer, () -> !peer.inbox.isEmpty() || node.turnedAway.isDone());
        assertThat(node.turnedAway).isNotDone();
    }

    private static void assertReaches(TestNode caller, TestNode callee) throws InterruptedException {
        callee.inbox.clear();
        callUntil(
                caller,
                callee,
                () -> callee.inbox.stream().anyMatch(message -> message.from().equals(caller.name)));
    }

    private static void callUntil(TestNode caller, TestNode callee, BooleanSupplier condition)
            throws InterruptedException {
        caller.learn(callee.name, callee.port);
        await(
                () -> {
                    boolean isMet = condition.getAsBoolean();
                    if (!isMet) {
                        caller.send(callee.name, (byte) 1);
                    }
                    return isMet;
                },
                () -> troubleOf(caller) + " and " + troubleOf(callee));
    }

    private static void await(BooleanSupplier condition, Supplier<String> trouble) throws InterruptedException {
        for (int i = 0; !condition.getAsBoolean(); i++) {
            assertThat(i).as("tries, with %s", trouble.get()).isLessThan(1_000);
            Thread.sleep(20);
        }
    }

    private static String troubleOf(TestNode node) {
        return node.get(node.network::problems).toString();
    }

    private void stop(TestNode node) {
        nodes.remove(node);
        node.close();
    }

    private TestNode secure(String name, ClusterCredentials with) throws IOException {
        nodes.add(new TestNode(name, TestNode.freePort(), with, true, PATIENT));
        return nodes.getLast();
    }

    private TestNode member(String name, PeerTimeouts timeouts) throws IOException {
        nodes.add(new TestNode(name, TestNode.freePort(), credentials, false, timeouts));
        return nodes.getLast();
    }
}
