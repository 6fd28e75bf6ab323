package io.idgraph.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.replication.log.OldWords;
import io.idgraph.replication.model.Envelope;
import io.idgraph.replication.model.Message;
import io.idgraph.replication.model.ReplicaState;
import io.idgraph.simulated.Drive;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Node a is dead, and b stops in good order. */
class PlannedStopTest {
    private static final ReplicationSettings TRUSTING =
            ReplicationSettings.defaults().withTrustedDisk();

    private final TestCluster cluster = new TestCluster(1, 4, 1, ReplicationSettings.defaults());

    @BeforeEach
    void loseA() {
        cluster.write(5);
        cluster.awaitAgreement();
        cluster.machine("a").kill();
        cluster.world.runFor(6_000);
    }

    @Test
    void bothSurvivorsRestartInTurn() {
        for (String node : List.of("b", "c", "c", "b")) {
            cluster.lead(node);
            cluster.stop(node);
            cluster.start(node);
            cluster.write(3);
        }
        cluster.start("a");
        cluster.awaitAgreement();
    }

    @Test
    void withItsNoteItNeedsOnlyAMajority() {
        stopBAndSwapCForA();
        cluster.start("b");

        cluster.write(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRebootWaitsForAnOperatorLikeACrash(boolean isPlanned) {
        if (isPlanned) {
            cluster.stop("b");
        }
        reboot("b");
        cluster.world.runFor(3_000);
        cluster.assertServesNothing("b", "c");
        assertThat(cluster.stalls())
                .singleElement()
                .satisfies(stall -> assertThat(stall.explanation()).endsWith("idgraph vouch b"));

        cluster.vouch();
        cluster.write(1);
    }

    @Test
    void aTrustedDiskDoesNot() {
        cluster.stop("b");
        cluster.machine("b").losePower();
        cluster.start("b", TRUSTING);

        cluster.write(1);
    }

    @Test
    void aSnapshotFromBeforeTheStopWaits() {
        Drive.Image old = cluster.drive("b").copy();
        cluster.write(1);
        cluster.stop("b");

        assertWaitsOn(old);
    }

    @Test
    void soDoesOneFromTheStop() {
        Drive.Image stopped = stopB();
        cluster.start("b");
        cluster.write(1);
        writeWithoutC();

        assertWaitsOn(stopped);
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

    /** Its planned stop left a parting word with c, which may still run that release and admit a snapshot by the word. */
    @Nested
    class AfterRelease051 {
        private static final long WORD = 77;

        @Test
        void aPeerThatAsksForAWordGetsNone() {
            List<Message> words = new ArrayList<>();
            cluster.drop((_, message) -> message instanceof Message.Word && !words.add(message));
            cluster.machine("b").kill();

            cluster.sendAs("b", "c", new Message.WordRequest(9, TestCluster.ABC));

            assertThat(words).containsExactly(new Message.Word(9, 0));
        }

        @Test
        void theWordThatAWitnessOffersAdmitsNobody() {
            partB();
            List<Long> nonces = new ArrayList<>();
            cluster.drop((_, message) ->
                    message instanceof Message.Call call && cluster.sender().equals("b") && !nonces.add(call.nonce()));
            cluster.machine("c").kill();
            reboot("b");
            cluster.world.runFor(1_000);

            cluster.sendAs("c", "b", new Message.Word(nonces.getLast(), WORD));
            cluster.start("c");

            cluster.assertServesNothing("b", "c");
            cluster.vouch();
            cluster.write(1);
        }

        @Test
        void aNodeWithItsNoteWaitsUntilTheWitnessHasAnsweredAndNeverAgain() {
            partBAndSwapCForA();
            for (int run = 0; run < 2; run++) {
                cluster.machine("b").kill();
                cluster.start("b");
                cluster.assertServesNothing("a", "b");
            }

            cluster.machine("a").kill();
            cluster.start("c");
            cluster.write(1);

            stopBAndSwapCForA();
            cluster.start("b");
            cluster.write(1);
        }

        @ParameterizedTest
        @CsvSource({"false,false", "true,false", "false,true", "true,true"})
        void anOperatorsWordCountsOnlyOnceTheWitnessHasAnswered(boolean reboots, boolean trustsDisk) {
            partBAndSwapCForA();
            if (reboots) {
                cluster.machine("b").losePower();
            }
            cluster.start("b", trustsDisk ? TRUSTING : ReplicationSettings.defaults());
            cluster.vouch();
            cluster.assertServesNothing("a", "b");

            cluster.machine("a").kill();
            cluster.machine("b").kill();
            cluster.start("b", trustsDisk ? TRUSTING : ReplicationSettings.defaults());
            cluster.start("c");
            if (reboots && !trustsDisk) {
                cluster.assertServesNothing("b", "c");
                cluster.vouch();
            }
            cluster.write(1);
        }

        @ParameterizedTest
        @CsvSource({"false,false", "true,false", "false,true", "true,true"})
        void aWitnessThatIsGoneForGoodCostsNoWrite(boolean bothReboot, boolean isReplaced) {
            cluster.write(3);
            partBAndSwapCForA();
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

        @ParameterizedTest
        @ValueSource(booleans = {false, true})
        void aReopeningNeedsThePledgeOfAWitnessThatIsNotGone(boolean isWitness) {
            cluster.start("a");
            cluster.lead("c");
            loseA();
            partB();
            filterWithCAs(
                    isWitness,
                    (to, message) -> !to.equals("c")
                            || (!cluster.sender().equals("b")
                                    && (message instanceof Message.Call || message instanceof Message.Recalled)));
            for (String node : List.of("a", "b")) {
                cluster.drive(node).restore(cluster.drive(node).copy(), false);
                cluster.start(node);
            }
            cluster.world.runFor(5_000);

            cluster.acceptLoss(List.of());

            assertThat(cluster.stalls()).anyMatch(Stall::isReopening);
            assertThat(cluster.world.runUntil(() -> !cluster.leaders(0).isEmpty(), 20_000))
                    .isEqualTo(!isWitness);
        }

        private void filterWithCAs(boolean isWitness, BiPredicate<String, Message> passes) {
            cluster.filter(sent -> {
                Envelope envelope = Envelope.decode(sent.bytes());
                if (sent.from().equals("c") && envelope.message() instanceof Message.Answer answer) {
                    ReplicaState is = answer.state();
                    var said = new ReplicaState(
                            is.term(),
                            is.last(),
                            is.members(),
                            is.committed(),
                            is.trust(),
                            is.isWhole(),
                            is.isLeader(),
                            isWitness,
                            null);
                    var changed = new Message.Answer(answer.nonce(), said, answer.releases(), answer.hint());
                    byte[] bytes =
                            new Envelope(0, envelope.run(), changed).encode().toBytes();
                    System.arraycopy(bytes, 0, sent.bytes(), 0, bytes.length);
                }
                return passes.test(sent.to(), envelope.message());
            });
        }

        private void partB() {
            cluster.stop("b");
            OldWords.leave(cluster.world, cluster.machine("b"), "c", WORD);
        }

        private void partBAndSwapCForA() {
            partB();
            cluster.machine("c").kill();
            cluster.start("a");
        }
    }

    private Drive.Image stopB() {
        cluster.stop("b");
        return cluster.drive("b").copy();
    }

    private void stopBAndSwapCForA() {
        cluster.stop("b");
        cluster.machine("c").kill();
        cluster.start("a");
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
