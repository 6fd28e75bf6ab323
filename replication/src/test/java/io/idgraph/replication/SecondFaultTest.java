package io.idgraph.replication;

import static io.idgraph.replication.TestCluster.ABC;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Faults that a group survives one at a time, and that stop it once they add up. */
class SecondFaultTest {
    @Test
    @ExpectedToFail(
            value = "a disk that was stopped looks like a snapshot of that stop",
            withExceptions = AssertionError.class)
    void aMajorityServesAfterOneOfThemIsStoppedAndRebooted() {
        TestCluster cluster = TestCluster.ofThree(ReplicationSettings.defaults());
        cluster.machine("c").kill();
        cluster.world.runFor(6_000);

        cluster.stop("b");
        cluster.machine("b").losePower();
        cluster.world.runFor(5_000);
        cluster.start("b");

        cluster.write(1);
    }

    @Test
    @ExpectedToFail(
            value = "a disk that lost power looks like a restored snapshot",
            withExceptions = AssertionError.class)
    void soItDoesAfterOneOfThemLosesPower() {
        TestCluster cluster = TestCluster.ofThree(ReplicationSettings.defaults());
        cluster.machine("c").kill();
        cluster.machine("b").losePower();
        cluster.world.runFor(5_000);

        cluster.start("b");

        cluster.write(1);
    }

    @Test
    void theFirstTwoOfThreeThatStoppedInTurnServe() {
        TestCluster cluster = TestCluster.ofThree(ReplicationSettings.defaults());
        cluster.stop("a");
        cluster.world.runFor(6_000);
        cluster.stop("b");
        cluster.stop("c");

        List.of("a", "b").forEach(cluster::start);

        cluster.write(1);
    }

    @Test
    void aDamagedCheckpointIsMendedBeforeTheNextCopyRots() {
        TestCluster cluster = TestCluster.ofThree(ReplicationSettings.tiny());
        cluster.write(0, 100, 1000);
        cluster.world.runFor(10_000);
        for (String node : ABC) {
            cluster.drive(node).corrupt("checkpoint-0", cluster.drive(node).lastNonZeroByte("checkpoint-0") / 2);
            cluster.world.runFor(Duration.ofMinutes(10).toMillis());
        }

        ABC.forEach(node -> cluster.machine(node).kill());
        ABC.forEach(cluster::start);

        cluster.awaitAgreement();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void soIsADamagedSegment(boolean isNewest) {
        TestCluster cluster = TestCluster.ofThree(ReplicationSettings.defaults());
        ABC.forEach(node -> cluster.machine(node).kill());
        ABC.forEach(cluster::start);
        cluster.write(20);
        cluster.world.runFor(10_000);

        for (String node : ABC) {
            List<String> segments = cluster.drive(node).fileNames().stream()
                    .filter(name -> name.startsWith("log-"))
                    .toList();
            String segment = segments.get(segments.size() - (isNewest ? 1 : 2));
            cluster.drive(node).corrupt(segment, cluster.drive(node).lastNonZeroByte(segment) / 2);
            cluster.world.runFor(Duration.ofMinutes(2).toMillis());
        }
        ABC.forEach(node -> cluster.machine(node).kill());
        ABC.forEach(cluster::start);

        cluster.awaitAgreement();
    }
}
