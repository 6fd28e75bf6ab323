package io.idgraph.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.control.api.Administration;
import io.idgraph.control.api.ClusterView;
import io.idgraph.platform.Network;
import io.idgraph.replication.Group;
import io.idgraph.simulated.World;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class DecommissionTest {
    @Test
    void aRemovalThatIsNotCommittedIsNotRecorded() {
        var cluster = new BareCluster(1).up(7);
        World world = cluster.world;
        world.runFor(60_000);
        ClusterView view = cluster.ask("n0", Administration::cluster);
        ClusterView.Shard shard = view.shards().stream()
                .filter(candidate -> Collections.disjoint(candidate.replicas(), view.controlReplicas()))
                .findFirst()
                .orElseThrow();
        String leaving = shard.replicas().stream()
                .filter(node -> !node.equals(shard.leader()))
                .findFirst()
                .orElseThrow();
        Group led = cluster.groupsOn(shard.leader()).stream()
                .filter(group -> group.id() == shard.id())
                .findFirst()
                .orElseThrow();
        // The leader's entries stop reaching anybody once it has logged the removal. Its reports still get through.
        world.network()
                .setFilter(message -> message.lane() == Network.Lane.CALLS
                        || !message.from().equals(shard.leader())
                        || led.voters().contains(leaving));

        cluster.ask("n0", admin -> admin.decommission(leaving));
        assertThat(world.runUntil(() -> !led.voters().contains(leaving), 60_000))
                .isTrue();
        List<String> uncommitted = led.voters().stream().sorted().toList();
        world.runUntil(() -> !led.isLeader(), 1_000);

        assertThat(uncommitted).hasSize(3);
        assertThat(cluster.ask("n0", Administration::cluster).shards())
                .filteredOn(listed -> listed.id() == shard.id())
                .singleElement()
                .extracting(ClusterView.Shard::replicas)
                .isEqualTo(shard.replicas());
    }
}
