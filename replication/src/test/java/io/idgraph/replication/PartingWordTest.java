package io.idgraph.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.replication.model.Message;
import io.idgraph.simulated.Drive;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Node a is dead, b stops in good order, and c is its witness. */
class PartingWordTest {
    private static final ReplicationSettings TRUSTING =
            ReplicationSettings.defaults().withTrustedDisk();

    private TestCluster cluster = new TestCluster(1, 4, 1, ReplicationSettings.defaults());

    @BeforeEach
    void loseA() {
        cluster.write(5);
        cluster.awaitAgreement();
        cluster.machine("a").kill();
        cluster.world.runFor(6_000);
    }

    @Test
    void bothSurvivorsRebootInTurn() {
        for (String node : List.of("b", "c", "c", "b")) {
            cluster.lead(node);
            cluster.stop(node);
            reboot(node);
            cluster.write(3);
            assertThat(cluster.host(node).returnsByWord()).isOne();
        }
        cluster.start("a");
        cluster.awaitAgreement();
    }

    @Test
    void aCrashWaitsForAnOperator() {
        reboot("b");
        cluster.world.runFor(3_000);
        cluster.assertServesNothing("b", "c");

        cluster.vouch();
        cluster.write(1);
    }

    @Test
    void aSnapshotFromBeforeTheStopWaits() {
        Drive.Image old = cluster.drive("b").copy();
        cluster.write(1);
        cluster.stop("b");

        assertWaitsOn(old);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void soDoesAnEmptyDiskOrACopy(boolean isEmpty) {
        cluster.stop("b");
        cluster.machine("b").losePower();
        if (isEmpty) {
            cluster.drive("b").wipe();
        } else {
            cluster.drive("b").restore(cluster.drive("b").copy(), false);
        }
        cluster.world.runFor(3_000);
        cluster.start("b");

        cluster.assertWaitsForAAndLosesNothing();
    }

    @Test
    void aWordCountsOnce() {
        Drive.Image parted = stopB();
        reboot("b");
        cluster.write(1);
        writeWithoutC();

        assertWaitsOn(parted);
    }

    @Test
    void aLaterStopHasAnotherWord() {
        Drive.Image parted = stopB();
        reboot("b");
        cluster.write(1);
        cluster.stop("b");

        assertWaitsOn(parted);
    }

    @Test
    void theRollCallOfADiskWithoutTheWordErasesIt() {
        Drive.Image before = cluster.drive("b").copy();
        Drive.Image parted = stopB();
        cluster.start("a");
        cluster.rebootOnSnapshot("b", before);
        cluster.awaitAgreement();
        cluster.machine("a").kill();
        writeWithoutC();

        assertWaitsOn(parted);
    }

    @Test
    void aLateRequestDoesNotBringTheWordBack() {
        List<Message> requests = new ArrayList<>();
        cluster.drop((_, message) -> message instanceof Message.WordRequest && !requests.add(message));
        Drive.Image parted = stopB();
        reboot("b");
        cluster.write(1);
        writeWithoutC();
        cluster.sendAs("b", "c", requests.getFirst());

        assertWaitsOn(parted);
    }

    @Test
    void aWitnessThatWentBackHasNoWordEvenOnceItCountsAgain() {
        Drive.Image parted = stopB();
        Drive.Image witness = cluster.drive("c").copy();
        reboot("b");
        cluster.write(1);
        cluster.start("a");
        cluster.awaitAgreement();
        cluster.drop((_, message) ->
                message instanceof Message.Call && cluster.sender().equals("b"));
        cluster.rebootOnSnapshot("c", witness);
        cluster.awaitAgreement();
        cluster.machine("a").kill();
        writeWithoutC();
        cluster.drop((_, _) -> false);

        assertWaitsOn(parted);
    }

    @Test
    void aChangeOfVotersErasesTheWord() {
        Drive.Image parted = stopB();
        cluster.start("a");
        cluster.lead("a");
        cluster.move(0, List.of("a", "c", "d"));
        List<Message> words = new ArrayList<>();
        cluster.drop((_, message) -> message instanceof Message.Word && !words.add(message));

        cluster.rebootOnSnapshot("b", parted);
        cluster.world.runFor(5_000);

        assertThat(words).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"false,false", "true,false", "false,true", "true,true"})
    void noOperatorsWordLetsTheWitnessAdmitAnOutdatedSnapshot(boolean reboots, boolean trustsDisk) {
        Drive.Image parted = stopBAndSwapCForA();
        if (reboots) {
            cluster.machine("b").losePower();
        }
        cluster.start("b", trustsDisk ? TRUSTING : ReplicationSettings.defaults());
        cluster.vouch();

        assertSnapshotLosesNothing(parted);
        cluster.start("a");
        cluster.awaitAgreement();
    }

    @Test
    void aSnapshotHasNoWordThatAPowerLossCouldHideFromItsOwner() {
        for (int seed = 0; seed < 40; seed++) {
            cluster = new TestCluster(seed, 4, 1, ReplicationSettings.defaults());
            loseA();
            cluster.lead("c");
            List<Message> words = new ArrayList<>();
            cluster.drop((_, message) -> message instanceof Message.Word && !words.add(message));
            CompletableFuture<Void> parted = cluster.host("b").part();
            int[] steps = {seed % 10};
            cluster.await("some steps of the stop", () -> parted.isDone() || (!words.isEmpty() && steps[0]-- <= 0));
            Drive.Image parting = cluster.drive("b").copy();
            cluster.machine("c").kill();
            reboot("b");
            cluster.start("a");
            cluster.vouch();

            assertSnapshotLosesNothing(parting);
        }
    }

    @Test
    void aReopeningNeedsThePledgeOfAWitnessThatIsNotGone() {
        cluster.start("a");
        cluster.lead("c");
        loseA();
        Drive.Image parted = stopB();
        cluster.drop((to, message) -> to.equals("c")
                && (cluster.sender().equals("b")
                        || !(message instanceof Message.Call || message instanceof Message.Recalled)));
        for (String node : List.of("a", "b")) {
            cluster.drive(node).restore(cluster.drive(node).copy(), false);
            cluster.start(node);
        }
        cluster.world.runFor(5_000);
        cluster.unawareOfLosses.addAll(List.of("b", "c"));
        cluster.acceptLoss(List.of());
        assertThat(cluster.stalls()).anyMatch(Stall::isReopening);
        cluster.machine("c").kill();
        cluster.drop((_, _) -> false);

        assertSnapshotLosesNothing(parted);
    }

    @Test
    void aWitnessThatWasNamedAsGoneErasesTheWordWhenItCatchesUp() {
        Drive.Image parted = stopBAndSwapCForA();
        reboot("b");
        cluster.vouch();
        cluster.assertServesNothing("a", "b");
        cluster.acceptLoss(List.of("c"));
        cluster.write(1);
        cluster.start("c");
        cluster.awaitAgreement();
        cluster.machine("a").kill();
        writeWithoutC();

        assertWaitsOn(parted);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anOperatorsWordCountsOnceTheWitnessHasAnswered(boolean trustsDisk) {
        Drive.Image parted = stopB();
        for (String node : List.of("b", "c")) {
            cluster.machine(node).losePower();
            cluster.start(node, trustsDisk ? TRUSTING : ReplicationSettings.defaults());
        }
        if (!trustsDisk) {
            cluster.assertServesNothing("b", "c");
            assertThat(cluster.stalls()).extracting(Stall::cause).containsExactly(Stall.Cause.UNPROVEN_DISKS);
            cluster.vouch();
        }

        cluster.write(1);
        writeWithoutC();
        assertWaitsOn(parted);
    }

    @ParameterizedTest
    @CsvSource({"false,false", "true,false", "false,true", "true,true"})
    void aWitnessThatIsGoneForGoodCostsNoWrite(boolean bothReboot, boolean isReplaced) {
        cluster.write(3);
        stopBAndSwapCForA();
        cluster.start("b");
        if (bothReboot) {
            reboot("a");
            reboot("b");
        }
        cluster.vouch();
        cluster.assertServesNothing("a", "b");
        assertThat(cluster.stalls())
                .singleElement()
                .satisfies(stall -> assertThat(stall.explanation())
                        .startsWith("b left a parting word")
                        .contains("Start c, with an empty directory"));

        if (isReplaced) {
            cluster.drive("c").wipe();
            cluster.start("c");
        } else {
            cluster.acceptLoss(List.of("c"));
        }
        cluster.write(1);
        cluster.awaitSameValues("a", "b");
        assertThat(cluster.ledger("a", 0).size()).isEqualTo(5 + 3 + 1);
    }

    @Test
    void aWitnessThatRestartsForgetsTheWord() {
        cluster.stop("b");
        cluster.machine("c").kill();
        cluster.start("c");
        reboot("b");

        cluster.assertServesNothing("b", "c");
        assertThat(cluster.stalls()).extracting(Stall::cause).containsExactly(Stall.Cause.UNPROVEN_DISKS);
        cluster.vouch();
        cluster.write(1);
    }

    @Test
    void whichDoesNotHoldUpANodeThatHasItsNote() {
        cluster.stop("b");
        cluster.machine("c").kill();
        cluster.start("c");
        cluster.start("b");

        cluster.write(1);
    }

    @Test
    void lostMessagesAreSentAgain() {
        int[] words = {0};
        cluster.drop((_, message) -> message instanceof Message.Word && words[0]++ % 2 == 0);
        cluster.stop("b");
        reboot("b");

        cluster.write(1);
    }

    @Test
    void evenWithItsNoteItWaitsUntilTheWitnessHasErasedTheWord() {
        cluster.stop("b");
        cluster.machine("c").kill();
        cluster.start("a");
        cluster.start("b");
        cluster.assertServesNothing("a", "b");

        cluster.start("c");
        cluster.write(1);
    }

    @Test
    void twoThatStopTogetherKeepTheirProof() {
        cluster.world.await(
                CompletableFuture.allOf(
                        cluster.host("b").part(), cluster.host("c").part()),
                2_000);
        cluster.machine("b").kill();
        cluster.machine("c").kill();
        cluster.start("a");
        cluster.start("b");

        cluster.write(1);
    }

    @Test
    void aStopInAWholeGroupNeedsNoWitness() {
        cluster.start("a");
        cluster.lead("c");
        cluster.world.runFor(20_000);
        cluster.stop("b");
        cluster.machine("c").kill();
        cluster.start("b");

        cluster.write(1);
    }

    private Drive.Image stopB() {
        cluster.stop("b");
        return cluster.drive("b").copy();
    }

    private Drive.Image stopBAndSwapCForA() {
        Drive.Image parted = stopB();
        cluster.machine("c").kill();
        cluster.start("a");
        return parted;
    }

    /** Has a and b write if they will, and then c and the snapshot of b. */
    private void assertSnapshotLosesNothing(Drive.Image snapshot) {
        writeIfServing();
        cluster.machine("a").kill();
        cluster.rebootOnSnapshot("b", snapshot);
        cluster.start("c");
        writeIfServing();
    }

    private void writeIfServing() {
        if (cluster.world.runUntil(() -> !cluster.leaders(0).isEmpty(), 20_000)) {
            assertThat(cluster.ledger(cluster.awaitLeader(0), 0).size())
                    .as("acknowledged values that the leader has")
                    .isEqualTo(cluster.history(0).size());
            cluster.write(3);
        }
    }

    private void reboot(String node) {
        cluster.machine(node).losePower();
        cluster.start(node);
    }

    /** Leaves c running alone. */
    private void writeWithoutC() {
        cluster.machine("c").kill();
        cluster.start("a");
        cluster.write(3);
        cluster.machine("a").kill();
        cluster.machine("b").kill();
        cluster.start("c");
        cluster.world.runFor(1_000);
    }

    private void assertWaitsOn(Drive.Image snapshot) {
        cluster.world.runFor(3_000);
        cluster.rebootOnSnapshot("b", snapshot);
        cluster.assertWaitsForAAndLosesNothing();
    }
}
