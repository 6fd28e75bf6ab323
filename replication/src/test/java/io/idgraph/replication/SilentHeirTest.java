package io.idgraph.replication;

import static io.idgraph.replication.TestCluster.ABC;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.simulated.Drive;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A restore has disks from before and after a move from a to d. The heir, d, answers no roll call while it reopens. */
class SilentHeirTest {
    private final TestCluster cluster = new TestCluster(1, 4, 1, ReplicationSettings.tiny());

    @Test
    void theFormerMemberAcceptsNoLossPastIt() {
        cluster.write(5);
        cluster.awaitAgreement();
        List<Drive.Image> before =
                ABC.stream().map(node -> cluster.drive(node).copy()).toList();
        cluster.move(0, List.of("d", "b", "c"));
        cluster.write(5);
        cluster.awaitAgreement();
        cluster.nodes.forEach(node -> cluster.machine(node).kill());
        ABC.forEach(node -> cluster.drive(node).restore(before.get(ABC.indexOf(node)), false));

        cluster.restore(List.of("d", "b", "c"));
        cluster.ledger("d", 0).setBacklog(true);
        cluster.hints.put("a", cluster.hints.get("d"));
        cluster.start("a");
        cluster.world.runFor(5_000);
        assertThat(cluster.host("a").stalls()).singleElement().matches(stall -> !stall.isReopening());

        cluster.acceptLoss(List.of());

        assertThat(cluster.host("a").stalls()).noneMatch(Stall::isReopening);
        cluster.assertServesNothing("a", "b", "c");
        cluster.ledger("d", 0).setBacklog(false);
        cluster.write(1);
        assertThat(cluster.ledger(cluster.awaitLeader(0), 0).size()).isEqualTo(11);
    }
}
