package io.idgraph.node;

import static io.idgraph.node.TestCluster.CALL_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.control.api.ClusterView;
import io.idgraph.control.api.StallReport;
import io.idgraph.control.catalog.Change;
import io.idgraph.simulated.Drive;
import java.util.List;

/** A simulated cluster that gets three more nodes, which a backup of the first three lacks. */
abstract class GrownClusterFixture extends LossFixture {
    static final List<String> NEWCOMERS = List.of("n3", "n4", "n5");

    GrownClusterFixture() {}

    GrownClusterFixture(NodeSettings settings) {
        super(settings);
    }

    /** Gives a new shard that lies on the new nodes alone. */
    int grow() {
        NEWCOMERS.forEach(cluster.world::addMachine);
        NEWCOMERS.forEach(cluster::start);
        cluster.world.runFor(60_000);
        int shard = view().shards().getLast().id();
        cluster.wish(new Change.ReplicasWanted(shard, NEWCOMERS));
        cluster.world.runFor(20_000);
        assertThat(view().shards().getLast().replicas()).isEqualTo(NEWCOMERS);
        return shard;
    }

    void restoreWithoutNewcomers(List<Drive.Image> backups) {
        NEWCOMERS.forEach(node -> cluster.world.machine(node).kill());
        restoreFounders(backups);
        cluster.world.runFor(20_000);
    }

    void restoreFounders(List<Drive.Image> backups) {
        for (int i = 0; i < backups.size(); i++) {
            cluster.nodeMachines().get(i).kill();
            cluster.nodeMachines().get(i).drive().restore(backups.get(i), false);
            mark(cluster.nodeMachines().get(i).name(), true);
        }
        cluster.startStoppedWithoutWaiting();
    }

    ClusterView view() {
        return cluster.world.await(cluster.administration("n0").cluster(), CALL_MILLIS);
    }

    StallReport acceptLoss(List<String> gone) {
        return cluster.world.await(cluster.administration("n1").acceptLoss(gone), CALL_MILLIS);
    }
}
