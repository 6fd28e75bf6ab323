package io.idgraph.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.replication.model.Entry;
import io.idgraph.replication.model.Message;
import java.util.List;
import org.junit.jupiter.api.Test;

class MembershipTest {
    private final TestCluster cluster = new TestCluster(1, 6, 1, ReplicationSettings.tiny());

    @Test
    void aGroupMovesToThreeNewNodesWithoutEverHavingFourVotersOrRemovingItsLeader() {
        cluster.write(200);
        cluster.drop((to, message) -> {
            if (message instanceof Message.Append append) {
                append.entries().stream()
                        .filter(entry -> entry.kind() == Entry.Kind.MEMBERS)
                        .forEach(entry -> assertThat(entry.members().voters())
                                .hasSizeBetween(2, 3)
                                .contains(cluster.world.currentMachine().name()));
            }
            return false;
        });

        cluster.move(0, List.of("d", "e", "f"));
        cluster.write(1);
        cluster.awaitAgreement();
        cluster.world.runFor(5000);

        for (String node : TestCluster.ABC) {
            assertThat(cluster.group(node, 0)).isNull();
            assertThat(cluster.ledger(node, 0).isClosed()).isTrue();
            assertThat(cluster.drive(node).fileNames()).doesNotContain("checkpoint-0");
        }
    }

    @Test
    void aDeadVoterIsReplacedAndDeletesItsReplicaWhenItReturns() {
        cluster.write(50);
        cluster.machine("c").losePower();

        cluster.move(0, List.of("a", "b", "d"));
        cluster.move(0, List.of("d", "e", "f"));
        cluster.world.runFor(5000);
        cluster.start("c");
        cluster.world.runFor(5000);

        assertThat(cluster.group("c", 0)).isNull();
        assertThat(cluster.ledger("c", 0).isClosed()).isTrue();
    }

    @Test
    void aFounderCanLeaveAndComeBack() {
        cluster.write(5);

        cluster.move(0, List.of("a", "b", "d"));
        cluster.move(0, TestCluster.ABC);
        cluster.write(5);

        cluster.awaitAgreement();
        assertThat(cluster.group("c", 0).voters()).containsExactlyInAnyOrder("a", "b", "c");
    }

    @Test
    void aNewLeaderFinishesAMoveThatLeftTwoVoters() {
        cluster.lead("a");
        Group group = cluster.group("a", 0);
        group.moveTo(List.of("a", "b", "d"));
        cluster.await("two voters", () -> cluster.group("b", 0).voters().size() == 2);

        cluster.machine("a").kill();
        cluster.start("a");

        cluster.await("three voters", () -> cluster.group("b", 0).isSettled());
        assertThat(cluster.group("b", 0).voters()).containsExactlyInAnyOrder("a", "b", "d");
    }

    @Test
    void aLiveVoterIsNotRemovedWhileTheOtherIsDead() {
        cluster.lead("a");
        cluster.machine("c").losePower();

        cluster.group("a", 0).moveTo(List.of("a", "c", "d"));
        cluster.world.runFor(10_000);

        assertThat(cluster.group("a", 0).voters()).contains("b");
        cluster.write(1);
    }

    @Test
    void aLoneVoterServesAndRestarts() {
        TestCluster lone = new TestCluster(1, 1, 1, ReplicationSettings.tiny());
        lone.write(200);
        lone.machine("a").losePower();
        lone.start("a");

        lone.world.await(lone.group(lone.awaitLeader(0), 0).readBarrier(), 1000);

        assertThat(lone.ledger("a", 0).size()).isEqualTo(200);
    }
}
