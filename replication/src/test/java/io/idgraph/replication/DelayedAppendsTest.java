package io.idgraph.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.replication.model.Message;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A leader sends entries at once to one follower, and on a beat to the other. Times are simulated. */
class DelayedAppendsTest {
    private static final int WRITES = 200;
    private static final int LARGE = 300_000;

    private final TestCluster cluster = TestCluster.ofThree(ReplicationSettings.defaults());

    @Test
    void aWriteTakesLittleMoreThanOneAppend() {
        cluster.nodes.forEach(node -> cluster.drive(node).setSyncMicros(200, 300));
        List<Message> appends = new ArrayList<>();
        cluster.drop((_, message) -> message instanceof Message.Append && !appends.add(message));

        cluster.write(WRITES);
        cluster.awaitAgreement();

        assertThat(appends).hasSizeBetween(WRITES, WRITES * 3 / 2);
    }

    @Test
    void aLeaderSendsLargeEntriesOnlyOnce() {
        cluster.write(5);
        List<Message> appends = new ArrayList<>();
        cluster.drop((_, message) ->
                message instanceof Message.Append append && !append.entries().isEmpty() && !appends.add(message));

        cluster.write(0, 20, LARGE);
        cluster.awaitAgreement();

        assertThat(appends).hasSizeBetween(20, 22);
    }

    @Test
    void aLargeEntryThatIsLongOnItsWayIsNotSentAgain() {
        cluster.machine("c").kill();
        cluster.world.runFor(2000);
        List<Message> appends = new ArrayList<>();
        cluster.drop((_, message) ->
                message instanceof Message.Append append && !append.entries().isEmpty() && !appends.add(message));
        cluster.drive("b").setSyncMicros(3_000_000, 3_000_000);

        cluster.write(0, 1, LARGE);

        assertThat(appends).hasSize(1);
    }

    @Test
    void norIsItPassedOnWhileThatTakesTooLong() {
        List<Message> forwards = new ArrayList<>();
        cluster.drop((_, message) -> message instanceof Message.Forward && !forwards.add(message));
        List.of("b", "c").forEach(node -> cluster.drive(node).setSyncMicros(2_000_000, 2_000_000));

        cluster.write(0, 8, LARGE);

        assertThat(forwards).hasSizeLessThanOrEqualTo(1);
    }

    @Test
    void butOneThatWasLostIs() {
        cluster.machine("c").kill();
        cluster.world.runFor(2000);
        int[] copies = {0};
        cluster.drop((_, message) ->
                message instanceof Message.Append append && !append.entries().isEmpty() && ++copies[0] <= 2);

        cluster.world.await(cluster.propose("a", 0, LARGE), 2000);
    }

    @Test
    void largeEntriesReachBothFollowersThoughTheyCannotReachEachOther() {
        cluster.drop((_, message) -> message instanceof Message.Forwarded);

        cluster.write(0, 20, LARGE);
        cluster.world.runFor(1_000);

        assertThat(List.of("b", "c"))
                .allMatch(node ->
                        cluster.ledger(node, 0).size() == cluster.history(0).size());
    }

    @ParameterizedTest
    @ValueSource(strings = {"b", "c"})
    void largeEntriesDoNotWaitForAFollowerThatStopsInGoodOrder(String stopping) {
        cluster.drive(stopping.equals("b") ? "c" : "b").setSyncMicros(5_000, 5_000);
        cluster.host(stopping).retire();
        cluster.world.runFor(500);
        cluster.write(0, 5, LARGE);
        cluster.machine(stopping).kill();

        cluster.world.await(cluster.propose("a", 0, LARGE), 75);
    }

    @ParameterizedTest
    @ValueSource(strings = {"b", "c"})
    void largeEntriesDoNotWaitLongForAPausedFollower(String paused) {
        cluster.write(0, 5, LARGE);
        cluster.machine(paused).pause();

        long began = cluster.world.millis();
        cluster.write(0, 5, LARGE);

        assertThat(cluster.world.millis() - began).isLessThan(600);
    }

    @ParameterizedTest
    @ValueSource(strings = {"b", "c"})
    void aSlowPartnerHoldsUpOnlyOneWrite(String partner) {
        String other = partner.equals("b") ? "c" : "b";
        cluster.drive("a").setSyncMicros(200, 300);
        cluster.drive(partner).setSyncMicros(200, 300);
        cluster.drive(other).setSyncMicros(50_000, 50_000);
        cluster.write(20);
        cluster.drive(other).setSyncMicros(200, 300);
        cluster.world.runFor(500);
        cluster.drive(partner).setSyncMicros(900_000, 900_000);

        long began = cluster.world.millis();
        cluster.write(20);

        assertThat(cluster.world.millis() - began).isLessThan(150);
    }

    @Test
    void aFollowerThatAsksHearsOfACommitWithoutWaitingForTheBeat() {
        cluster.nodes.forEach(node -> cluster.drive(node).setSyncMicros(200, 300));
        for (int i = 0; i < 20; i++) {
            cluster.world.runFor(203);
            cluster.write(1);

            cluster.group("b", 0).hurry();
            cluster.group("c", 0).hurry();
            cluster.world.runFor(5);

            assertThat(cluster.ledger("b", 0).size())
                    .isEqualTo(cluster.history(0).size());
            assertThat(cluster.ledger("c", 0).size())
                    .isEqualTo(cluster.history(0).size());
        }
    }
}
