package io.idgraph.replication;

import static io.idgraph.replication.TestCluster.ABC;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.replication.model.Message;
import io.idgraph.replication.model.Trust;
import io.idgraph.simulated.Drive;
import io.idgraph.simulated.Machine;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a state machine is told, so that it gives nothing out twice. */
class RecoveryMarkerTest {

    private TestCluster cluster = TestCluster.ofThree(ReplicationSettings.tiny());

    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("seeds", 20));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aPowerLossOfTwoOrThreeIsToldBeforeTheNextWriteWhoeverLeads(long seed) {
        cluster = TestCluster.ofThree(seed, ReplicationSettings.tiny());
        assertThat(cluster.history(0).doubts).isEmpty();
        List<String> rebooted = ABC.subList((int) seed % 2, 3);
        rebooted.forEach(node -> cluster.machine(node).losePower());
        rebooted.forEach(cluster::start);
        for (int i = 0; i < 3; i++) {
            cluster.world.runFor(cluster.world.random().nextInt(200));
            String node = cluster.world.pick(ABC);
            cluster.machine(node).kill();
            cluster.start(node);
        }

        cluster.write(1);
        cluster.awaitAgreement();

        // A leader that did not reboot may have logged an attempt of the write, which it never acknowledged.
        int latest = rebooted.equals(ABC) ? 5 : cluster.history(0).size() - 1;
        assertThat(cluster.history(0).doubts.values())
                .isNotEmpty()
                .allSatisfy(before -> assertThat(before).isBetween(5, latest));
        assertThat(cluster.group("a", 0).generation()).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void soAreSnapshotsFromBeforeTheGroupWasFounded(int count) {
        // The nodes have just recorded their progress, so c hears of none that the snapshots lack.
        cluster.world.runFor(12_000);
        cluster.write(1);
        cluster.world.runFor(1_000);
        List<Drive.Image> snapshots = backUp();
        int id = cluster.addGroup();
        cluster.write(id, 1, 0);
        cluster.awaitAgreement();
        cluster.world.runFor(500);
        cluster.history(id).keepOnly(3 - count);
        ABC.forEach(node -> cluster.hints.put(node, new Hint(0, 7, ABC, List.of())));
        ABC.forEach(node -> cluster.machine(node).losePower());
        for (int i = 0; i < count; i++) {
            cluster.drive(ABC.get(i)).restore(snapshots.get(i), true);
        }
        ABC.forEach(cluster::start);

        cluster.write(id, 1, 0);

        assertThat(cluster.history(id).doubts).isNotEmpty();
    }

    @Test
    void aFounderWhoseNewsOfTheOthersIsLateRaisesNoDoubt() {
        int id = cluster.addGroup();
        cluster.drop((to, message) -> to.equals("c")
                && message instanceof Message.Answer answer
                && (cluster.sender().equals("b")
                        ? answer.state().trust() == Trust.PROVEN
                        : answer.state().last().term() == 0));
        cluster.write(id, 1, 0);
        cluster.world.runFor(400);
        cluster.drop((_, _) -> false);

        cluster.awaitAgreement();
        cluster.write(id, 1, 0);

        assertThat(cluster.history(id).doubts).isEmpty();
    }

    @Test
    void aGroupThatLostPowerDoesNotWaitForEverForTheControlGroup() {
        cluster.mayGoOnInDoubt = false;
        ABC.forEach(node -> cluster.machine(node).losePower());
        ABC.forEach(cluster::start);

        cluster.write(1);
    }

    @Test
    void restartsAndRebootsOfOneAtATimeRaiseNoDoubt() {
        for (String node : ABC) {
            cluster.machine(node).losePower();
            cluster.start(node);
            cluster.awaitAgreement();
            cluster.write(1);
        }
        ABC.forEach(node -> cluster.machine(node).kill());
        ABC.forEach(cluster::start);
        cluster.write(1);

        assertThat(cluster.history(0).doubts).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRestoreThatIsInterruptedNeedsNoOperator(boolean reboots) {
        cluster.drop((_, message) -> message instanceof Message.CheckpointChunk);
        startOn(backUp());
        cluster.await("the reopening", () -> cluster.group("a", 0) != null);
        cluster.world.runFor(300);

        ABC.stream().map(cluster::machine).forEach(reboots ? Machine::losePower : Machine::kill);
        cluster.drop((_, _) -> false);
        ABC.forEach(cluster::start);

        cluster.write(1);
        cluster.awaitAgreement();
    }

    @Test
    void aRestoreThatIsSlowToCopyReopensOnce() {
        cluster.drop((_, message) -> message instanceof Message.CheckpointChunk);
        startOn(backUp());
        cluster.await("the reopening", () -> cluster.group("a", 0) != null);
        int seconds = cluster.history(0).secondsOfLoss;

        cluster.world.runFor(10_000);
        cluster.drop((_, _) -> false);

        cluster.write(1);
        assertThat(cluster.history(0).secondsOfLoss).isEqualTo(seconds);
    }

    @Test
    void manyFailedElectionsAreToldTooAndLoseNothing() {
        cluster.drop((_, message) -> message instanceof Message.Vote vote && !vote.isPreVote());
        cluster.machine("a").kill();
        cluster.world.runFor(120_000);
        cluster.drop((_, _) -> false);

        cluster.write(1);

        assertThat(cluster.history(0).doubts.values()).containsExactly(5);
        assertThat(cluster.ledger(cluster.awaitLeader(0), 0).size()).isEqualTo(6);
    }

    private List<Drive.Image> backUp() {
        return ABC.stream().map(node -> cluster.drive(node).copy()).toList();
    }

    private void startOn(List<Drive.Image> backups) {
        for (int i = 0; i < 3; i++) {
            cluster.machine(ABC.get(i)).kill();
            cluster.drive(ABC.get(i)).restore(backups.get(i), false);
        }
        cluster.restore(ABC);
    }
}
