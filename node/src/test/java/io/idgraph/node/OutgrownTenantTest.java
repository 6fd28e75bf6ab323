package io.idgraph.node;

import static io.idgraph.node.TestCluster.CALL_MILLIS;
import static io.idgraph.node.TestCluster.link;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.control.api.ClusterView;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.rpc.Failure;
import io.idgraph.simulated.Machine;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A tenant fills three nodes before the planner's next round. */
@Tag("long")
class OutgrownTenantTest {
    private TestCluster cluster;
    private int links;

    @Test
    void oneWithLongIdentifiersIsSpreadSinceThatAddsLittleToIt() {
        cluster = new TestCluster(NodeSettings.defaults(), 32L << 20, 5);
        cluster.world.runFor(60_000);
        TenantEntry tenant = cluster.put("t", 1);
        addNeighboursOnTheOtherNodes(tenant);
        Failure refusal;
        do {
            refusal = write(tenant);
        } while (refusal == null);
        assertThat(refusal).isEqualTo(Failure.OVERLOADED);
        assertThat(shardsOf(tenant)).hasSize(1);

        // The next control leader knows no earlier size.
        cluster.nodeMachines().forEach(Machine::kill);
        cluster.startStopped();
        cluster.world.runFor(60_000);

        assertThat(shardsOf(tenant)).hasSizeGreaterThan(2);
        assertThat(write(tenant)).isNull();
        assertThat(view().problems().toString()).doesNotContain("no_room");
    }

    @Test
    void aFourthNodeIsEnoughOnceTheDisksHaveRoom() {
        cluster = new TestCluster(NodeSettings.defaults(), 20L << 20);
        TenantEntry tenant = cluster.put("t", 1);
        while (write(tenant) == null) {
            cluster.world.runFor(300);
        }
        List<Machine> founders = cluster.nodeMachines();
        founders.forEach(machine -> machine.drive().fill(200 << 20));
        cluster.world.addMachine("n3");
        cluster.start("n3");
        cluster.world.runFor(60_000);
        assertThat(shardsOf(tenant)).hasSize(1);

        founders.forEach(machine -> machine.drive().makeRoom());
        cluster.world.runFor(60_000);

        assertThat(shardsOf(tenant)).hasSize(4);
        assertThat(write(tenant)).isNull();
    }

    /** As if the tenant's shard had shed them. */
    private void addNeighboursOnTheOtherNodes(TenantEntry tenant) {
        List<String> others = Stream.of("n0", "n1", "n2", "n3", "n4")
                .filter(node -> cluster.node(node).replicas().group(tenant.home()) == null)
                .toList();
        for (ClusterView.Shard shard : view().shards()) {
            if (shard.replicas().containsAll(others)) {
                TenantEntry neighbour = cluster.put("neighbour" + shard.id(), 1);
                cluster.world.runFor(1_000);
                cluster.moveHome(neighbour, shard.id(), List.of(shard.id()));
                for (int batch = 0; batch < 30; batch++) {
                    assertThat(write(neighbour)).isNull();
                }
            }
        }
    }

    private ClusterView view() {
        return cluster.world.await(cluster.administration("n0").cluster(), CALL_MILLIS);
    }

    private Failure write(TenantEntry tenant) {
        List<Event> events = Stream.generate(() -> links++ + "x".repeat(480))
                .limit(100)
                .map(value -> link(1, "login:" + value, "cookie:" + value))
                .toList();
        return cluster.failureOf("n0", service -> service.write(tenant, "", EventBatch.of(events)));
    }

    private List<Integer> shardsOf(TenantEntry tenant) {
        return cluster.call("n0", service -> service.describe(tenant)).shards();
    }
}
