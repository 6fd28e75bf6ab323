package io.idgraph.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.replication.model.Entry;
import io.idgraph.replication.model.Membership;
import io.idgraph.replication.model.Message;
import io.idgraph.simulated.Drive;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** One disk forgets while the members change. The {@link History} fails on any fork. */
class DiskRuleInMovesTest {
    private final TestCluster cluster = new TestCluster(1, 6, 1, ReplicationSettings.tiny());

    @Test
    void aWriteThatWasCommittedByALearnersPromotionSurvivesTheLeadersDisk() {
        cluster.write(5);
        cluster.lead("a");
        // b gets c's removal and nothing after it. d gets x, but never its own promotion.
        boolean[] isRemoved = {false};
        cluster.drop((to, message) -> {
            boolean isBlocked = isRemoved[0] && TestCluster.isAppend(message) && !to.equals("d");
            isRemoved[0] |= to.equals("b")
                    && changesTo(message, members -> members.voters().size() == 2);
            return isBlocked || message instanceof Message.Forward || changesTo(message, DiskRuleInMovesTest::dVotes);
        });
        cluster.machine("c").kill();
        cluster.world.runFor(1500);
        cluster.group("a", 0).moveTo(List.of("a", "b", "d"));
        cluster.await("c's removal", () -> cluster.group("a", 0).voters().size() == 2);
        CompletableFuture<Object> x = cluster.propose("a", 0, 10);
        cluster.world.await(x, 1000);

        cluster.machine("a").kill();
        cluster.drive("a").wipe();
        cluster.drop((_, _) -> false);
        cluster.start("a");

        cluster.write(1);
        assertThat(cluster.ledger(cluster.awaitLeader(0), 0).size()).isEqualTo(7);
    }

    @Test
    void votersThatLagDoNotAdmitAnEmptiedReplicaAsALearner() {
        cluster.write(5);
        cluster.lead("a");
        boolean[] isPromoted = {false};
        cluster.drop((to, message) -> {
            isPromoted[0] |= changesTo(message, DiskRuleInMovesTest::dVotes);
            return isPromoted[0] && TestCluster.carriesEntries(message) && !to.equals("d");
        });
        cluster.group("a", 0).moveTo(List.of("a", "b", "d"));
        cluster.await("d's promotion", () -> isPromoted[0]);
        cluster.propose("a", 0, 10);
        cluster.world.runFor(100);

        cluster.machine("d").kill();
        cluster.drive("d").wipe();
        cluster.world.network().cut("a", "d");
        cluster.start("d");
        cluster.world.runFor(20);
        // A late probe has d ask b, and b names c.
        cluster.machine("b").kill();
        cluster.sendAs("b", "d", new Message.Probe(0, 0, 0, Message.Stamp.NONE, 0, false));
        cluster.start("b");
        cluster.drop((to, message) -> cluster.sender().equals("a") && TestCluster.carriesEntries(message));
        cluster.world.runFor(800);

        assertThat(cluster.group("d", 0)).isNull();
        cluster.world.network().heal();
        cluster.drop((_, _) -> false);
        cluster.move(0, List.of("a", "b", "d"));
        cluster.awaitAgreement();
    }

    @Test
    void removedReplicasPointAnOldDiskToTheNewMembers() {
        cluster.write(5);
        cluster.awaitAgreement();
        Drive.Image old = cluster.drive("a").copy();
        cluster.move(0, List.of("a", "d", "e"));
        cluster.world.runFor(5000);
        cluster.machine("e").kill();
        cluster.write(1);
        cluster.machine("d").kill();

        cluster.rebootOnSnapshot("a", old);
        cluster.start("e");
        cluster.assertServesNothing("a", "b", "c", "e");

        assertThat(cluster.stalls())
                .singleElement()
                .satisfies(stall -> assertThat(stall.absent()).containsExactly("d"));
        cluster.start("d");
        cluster.awaitAgreement();
    }

    private static boolean dVotes(Membership members) {
        return members.voters().contains("d");
    }

    private static boolean changesTo(Message message, Predicate<Membership> test) {
        Message carried = message instanceof Message.Forwarded forwarded ? forwarded.append() : message;
        return carried instanceof Message.Append append
                && append.entries().stream()
                        .anyMatch(entry -> entry.kind() == Entry.Kind.MEMBERS && test.test(entry.members()));
    }
}
