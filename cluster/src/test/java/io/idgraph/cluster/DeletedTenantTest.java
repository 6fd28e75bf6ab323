package io.idgraph.cluster;

import static io.idgraph.cluster.TestCluster.link;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cluster.api.IdentityService;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.rpc.Failure;
import io.idgraph.simulated.Machine;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DeletedTenantTest {
    private static final List<String> NODES = List.of("n0", "n1", "n2");

    private final TestCluster cluster = new TestCluster(TestCluster.TINY);

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void theNextTenantOfTheNameSharesNothing(int partitions) {
        TenantEntry old = cluster.put("shop", partitions);
        long oldPosition =
                cluster.write("n1", old, link(1, "login:ada", "cookie:a")).position(0);
        cluster.call("n2", service -> service.delete(old));
        NODES.forEach(node -> assertThat(cluster.failureOf(node, service -> service.tenant("shop")))
                .isEqualTo(Failure.UNKNOWN_TENANT));

        TenantEntry next = cluster.put("shop", partitions);
        assertThat(next.id()).isNotEqualTo(old.id());
        assertThat(cluster.resolve("n1", next, oldPosition, "login:ada").profiles())
                .containsOnlyNulls();
        assertThat(cluster.log("n1", next, 0, 10).getFirst().position()).isGreaterThan(oldPosition);
        assertThat(cluster.failureOf("n1", service -> service.log(next, oldPosition, 10)))
                .isEqualTo(Failure.GONE);
        assertThat(cluster.failureOf("n1", service -> service.changes(next, oldPosition, 10)))
                .isEqualTo(Failure.GONE);
    }

    @Test
    void positionsRiseFromLifeToLifeWithinOneSecond() {
        long last = 0;
        for (int life = 0; life < 4; life++) {
            TenantEntry tenant = cluster.put("shop", 1);
            assertThat(cluster.log("n0", tenant, 0, 1).getFirst().position()).isGreaterThan(last);
            last = cluster.write("n0", tenant, link(1, "login:ada")).position(0);
            cluster.call("n0", service -> service.delete(tenant));
        }
    }

    @Test
    void aReplicaThatWasAwayFreesItTooAndNoLateWriteBringsItBack() {
        TenantEntry tenant = cluster.put("shop", 3);
        cluster.write("n1", tenant, link(1, "login:ada", "cookie:a"));
        cluster.world.machine("n2").kill();
        cluster.world.runFor(3_000);
        cluster.call("n0", service -> service.delete(tenant));
        cluster.world.runFor(5_000);
        cluster.nodeMachines().forEach(Machine::kill);
        cluster.startStopped();
        cluster.world.runFor(5_000);

        var batch = EventBatch.of(List.of(link(2, "login:bob")));
        assertThat(cluster.failureOf("n1", service -> service.write(tenant, "", batch)))
                .isEqualTo(Failure.UNKNOWN_TENANT);
        assertThat(cluster.failureOf(
                        "n1",
                        service -> service.resolve(
                                tenant, TestCluster.identifiers("login:ada"), false, IdentityService.LATEST, 5_000)))
                .isEqualTo(Failure.UNKNOWN_TENANT);
        NODES.forEach(node -> assertThat(cluster.node(node).loads())
                .allMatch(shard -> shard.tenants().isEmpty()));
    }
}
