package io.idgraph.cluster;

import static io.idgraph.cluster.TestCluster.link;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.rpc.Failure;
import java.util.List;
import org.junit.jupiter.api.Test;

class ShortageEndsTest {
    private final TestCluster cluster = new TestCluster(NodeSettings.defaults());

    @Test
    void linksAreTakenAsSoonAsTheNodesHaveRoomAgain() {
        TenantEntry tenant = cluster.put("shop", 1);
        var batch = EventBatch.of(List.of(link(1, "login:ada", "cookie:laptop")));
        cluster.nodeMachines().forEach(machine -> machine.drive().fill(200 << 20));
        cluster.world.runFor(5_000);
        assertThat(cluster.failureOf("n0", service -> service.write(tenant, "", batch)))
                .isEqualTo(Failure.OVERLOADED);

        cluster.nodeMachines().forEach(machine -> machine.drive().makeRoom());
        assertThat(cluster.world.runUntil(
                        () -> List.of("n0", "n1", "n2").stream()
                                .noneMatch(node -> cluster.node(node).replicas().isShortOfSpace()),
                        10_000))
                .isTrue();
        cluster.world.runFor(500);

        assertThat(cluster.failureOf("n0", service -> service.write(tenant, "", batch)))
                .isNull();
    }
}
