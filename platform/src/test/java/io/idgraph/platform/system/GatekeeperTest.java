package io.idgraph.platform.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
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
import org.junitpioneer.jupiter.ExpectedToFail;

/** Strangers, duplicates and bad certificates, on real sockets. */
@Timeout(60)
class GatekeeperTest {
    private static final int NEVER = 1_000_000;
    private static final PeerTimeouts PATIENT = new PeerTimeouts(20, 500, NEVER, NEVER, NEVER);
    private static final PeerTimeouts IMPATIENT = new PeerTimeouts(20, 500, NEVER, 50, NEVER);
    private static final Set<String> FOUNDERS = Set.of("a", "b", "c");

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
    void aNewFounderAndANodeOfAnEarlierClusterTurnEachOtherAwayByName() throws Exception {
        TestNode oldC = founder("c");
        assertReaches(founder("a"), oldC);
        TestNode a = founder("a");

        assertRefused(a, oldC, "c at localhost:" + oldC.port + " has the data of another cluster", "a at localhost");

        assertReaches(a, founder("b"));
        assertReaches(a, founder("c"));
    }

    @Test
    void restoredCopiesThatHaveMetKeepOutTheirSource() throws Exception {
        TestNode sourceA = founderIn("a", "source-a");
        TestNode sourceB = founderIn("b", "source-b");
        assertReaches(sourceA, sourceB);
        TestNode a = copyOf("a");
        TestNode b = copyOf("b");
        assertReaches(a, b);
        stop(b);

        assertRefused(a, sourceB, "is in the cluster that this one was restored from", "was restored from this one");

        assertThat(troubleOf(sourceB)).doesNotContain("two processes");
        assertReaches(sourceA, sourceB);
        assertReaches(startIn("b", "copy-b"), a);
    }

    @Test
    void copiesThatAreRestoredOneByOneJoinTheirCluster() throws Exception {
        TestNode sourceA = founderIn("a", "source-a");
        TestNode sourceB = founderIn("b", "source-b");
        assertReaches(sourceA, sourceB);

        stop(sourceA);
        TestNode a = copyOf("a");
        assertReaches(a, sourceB);
        stop(sourceB);

        assertReaches(copyOf("b"), a);
    }

    @Test
    void upgradedClustersAreToldApartByTheirMarks() throws Exception {
        TestNode a = start(TestNode.member(directory, "a", 1), PATIENT);

        assertRefused(a, start(TestNode.member(directory, "b", 2), PATIENT), "another cluster", "another cluster");
        assertRefused(a, founder("c"), "another cluster", "another cluster");
        assertReaches(a, start(TestNode.member(directory, "d", ClusterId.NO_MARK), PATIENT));
    }

    @Test
    void anEmptyNodeJoinsMostOfItsSeedsEvenIfAStrangerCallsFirst() throws IOException {
        Path data = Files.createDirectory(directory.resolve("d"));
        ClusterMembership empty = ClusterMembership.open(data, "d", FOUNDERS, OptionalLong.empty());

        empty.meet("c", ClusterId.upgraded(2), true, 0);
        empty.meet("a", ClusterId.upgraded(1), true, 10);
        empty.meet("c", ClusterId.upgraded(2), true, 60_000);
        assertThat(empty.cluster()).isEqualTo(ClusterId.NONE);
        assertThat(empty.problems()).hasSize(1);
        empty.meet("b", ClusterId.upgraded(1), true, 60_010);

        assertThat(ClusterMembership.open(data, "d", FOUNDERS, OptionalLong.empty())
                        .cluster())
                .isEqualTo(ClusterId.upgraded(1));
        assertThatIOException()
                .isThrownBy(() -> ClusterMembership.open(data, "e", FOUNDERS, OptionalLong.empty()))
                .withMessageContaining("holds the data of node d");
    }

    @Test
    void anEmptyNodeJoinsItsSeedsAndNotTheirNamesakesThatCallIt() throws Exception {
        TestNode empty = empty("d");
        TestNode otherA = start(TestNode.member(directory, "a", 2), PATIENT);
        TestNode otherB = start(TestNode.member(directory, "b", 2), PATIENT);
        callUntil(otherA, empty, () -> troubleOf(empty).contains("is called by [a]"));
        callUntil(otherB, empty, () -> troubleOf(empty).contains("is called by [a, b]"));

        assertReaches(empty, member("a", PATIENT));
    }

    @Test
    @ExpectedToFail(value = "an empty caller passes for a seed by its name", withExceptions = AssertionError.class)
    void norAfterAnEmptyNamesakeHasCalledIt() throws Exception {
        TestNode empty = empty("d");
        assertReaches(empty("b"), empty);
        TestNode otherA = start(TestNode.member(directory, "a", 2), PATIENT);
        BooleanSupplier hasJoined =
                () -> empty.inbox.stream().anyMatch(message -> message.from().equals("a"));

        callUntil(
                otherA,
                empty,
                () -> hasJoined.getAsBoolean() || troubleOf(empty).contains("is called by"));

        assertThat(hasJoined.getAsBoolean()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void callersDecideOnlyOnceASeedHasAnsweredThatIsEmptyToo(boolean seedWasDialed) throws IOException {
        Path data = Files.createDirectory(directory.resolve("a"));
        ClusterMembership empty = ClusterMembership.open(data, "a", FOUNDERS, OptionalLong.empty());

        empty.meet("d", ClusterId.upgraded(1), false, 0);
        empty.meet("d", ClusterId.upgraded(1), false, 60_000);
        assertThat(empty.cluster()).isEqualTo(ClusterId.NONE);
        assertThat(empty.problems().toString()).contains("none of its seeds answers");
        empty.meet("b", ClusterId.NONE, seedWasDialed, 60_010);
        empty.meet("d", ClusterId.upgraded(1), false, 60_020);

        assertThat(empty.cluster()).isEqualTo(ClusterId.upgraded(1));
    }

    @Test
    void aFormattedDirectoryCannotJoinAsIfItWereEmpty() throws IOException {
        Path data = Files.createDirectory(directory.resolve("b"));
        ClusterMembership.format(data);

        assertThatIOException()
                .isThrownBy(() -> ClusterMembership.open(data, "b", Set.of("a", "c"), OptionalLong.empty()))
                .withMessageContaining("start with an empty directory");
    }

    @Test
    void aNodeWhoseFileIsDamagedLearnsItsClusterFromTheOneSeedThatIsLeft() throws Exception {
        Path data = Files.createDirectory(directory.resolve("b"));
        Files.writeString(data.resolve(ClusterFile.NAME), "not what was written");

        assertReaches(start(ClusterMembership.open(data, "b", FOUNDERS, OptionalLong.empty()), PATIENT), founder("a"));
    }

    @Test
    void aSecondProcessWithALiveNodesIdIsTurnedAway() throws Exception {
        TestNode a = member("a", PATIENT);
        TestNode first = member("b", PATIENT);
        assertReaches(first, a);
        TestNode second = member("b", PATIENT);

        callUntil(second, a, second.network.turnedAway()::isDone);

        String clash = "the node ID b: the one at localhost:" + first.port + " keeps it";
        assertThat(second.network.turnedAway().join()).contains(clash);
        assertThat(troubleOf(a)).contains(clash);
        assertReaches(a, first);
        assertThat(first.network.turnedAway()).isNotDone();
    }

    @Test
    void aProcessThatWasTurnedAwayOustsNobodyElsewhere() throws Exception {
        TestNode a = member("a", PATIENT);
        TestNode real = member("b", PATIENT);
        assertReaches(real, a);
        TestNode c = member("c", IMPATIENT);
        TestNode duplicate = member("b", PATIENT);
        callUntil(duplicate, a, duplicate.network.turnedAway()::isDone);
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
        callUntil(duplicate, a, duplicate.network.turnedAway()::isDone);
        stop(duplicate);

        assertKeepsItsId(real, c);
    }

    @Test
    void aNodeThatAScreenObjectsToIsToldToStop() throws Exception {
        TestNode a = member("a", PATIENT);
        TestNode unwanted = member(TestNode.UNWANTED, PATIENT);

        callUntil(unwanted, a, unwanted.network.turnedAway()::isDone);

        assertThat(unwanted.network.turnedAway().join()).isEqualTo("a says that it is unwanted");
        assertThat(troubleOf(a)).contains("lost_history");
        assertThat(a.inbox).isEmpty();
    }

    @Test
    void oneThatItOnlyPutsOffIsListedAndComesInLater() throws Exception {
        TestNode a = member("a", PATIENT);
        TestNode doubtful = member(TestNode.DOUBTFUL, PATIENT);

        callUntil(doubtful, a, () -> troubleOf(a).contains("lost_history"));
        assertThat(a.inbox).isEmpty();
        a.hasDoubts = false;

        assertReaches(doubtful, a);
        assertThat(doubtful.network.turnedAway()).isNotDone();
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

        callUntil(silent, a, silent.network.turnedAway()::isDone);
        assertThat(replacement.network.turnedAway()).isNotDone();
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
        assertThat(theirs.checkCertificate().problems(Instant.now()).toString())
                .contains("not signed by the authority");
    }

    @Test
    void aCertificatesEndIsAnnouncedAMonthAhead() throws IOException {
        Instant expiry =
                Instant.ofEpochSecond(Instant.now().plus(Duration.ofDays(40)).getEpochSecond());
        credentials.issueCertificate(List.of("localhost"), expiry);
        CertificateCheck check = credentials.checkCertificate();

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
        callUntil(
                node,
                peer,
                () -> !peer.inbox.isEmpty() || node.network.turnedAway().isDone());
        assertThat(node.network.turnedAway()).isNotDone();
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

    private TestNode founder(String name) throws IOException {
        Path data = Files.createTempDirectory(directory, name);
        ClusterMembership.format(data);
        return start(ClusterMembership.open(data, name, FOUNDERS, OptionalLong.empty()), PATIENT);
    }

    private TestNode empty(String name) throws IOException {
        Path data = Files.createTempDirectory(directory, name);
        return start(ClusterMembership.open(data, name, FOUNDERS, OptionalLong.empty()), PATIENT);
    }

    private TestNode founderIn(String name, String data) throws IOException {
        ClusterMembership.format(Files.createDirectory(directory.resolve(data)));
        return startIn(name, data);
    }

    private TestNode copyOf(String name) throws IOException {
        Path copy = Files.createDirectory(directory.resolve("copy-" + name));
        Files.copy(directory.resolve("source-" + name).resolve(ClusterFile.NAME), copy.resolve(ClusterFile.NAME));
        return startIn(name, "copy-" + name);
    }

    private TestNode startIn(String name, String data) throws IOException {
        return start(ClusterMembership.open(directory.resolve(data), name, FOUNDERS, OptionalLong.empty()), PATIENT);
    }

    private void stop(TestNode node) {
        nodes.remove(node);
        node.close();
    }

    private TestNode member(String name, PeerTimeouts timeouts) throws IOException {
        return start(TestNode.member(directory, name, 1), timeouts);
    }

    private TestNode secure(String name, ClusterCredentials with) throws IOException {
        nodes.add(new TestNode(TestNode.member(directory, name, 1), TestNode.freePort(), with, true, PATIENT));
        return nodes.getLast();
    }

    private TestNode start(ClusterMembership membership, PeerTimeouts timeouts) throws IOException {
        nodes.add(new TestNode(membership, TestNode.freePort(), credentials, false, timeouts));
        return nodes.getLast();
    }
}
