package io.idgraph.node;

import static io.idgraph.node.TestCluster.link;
import static io.idgraph.node.TestCluster.operator;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cluster.api.IdentityService;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.Op;
import io.idgraph.rpc.Failure;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What clients see while a leader or its followers fail. Times are simulated. */
class FailoverTest {
    private final TestCluster cluster = new TestCluster(NodeSettings.defaults());

    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void writesResumeWithinASecondOfALeaderFallingSilent(int partitions) {
        TenantEntry tenant = cluster.put("t", partitions);
        List<Long> waits = new ArrayList<>();
        for (int i = 0; i < Integer.getInteger("failovers", 20); i++) {
            cluster.world.runFor(4000 + cluster.world.random().nextInt(250));
            String leader = cluster.leaderOfHome(tenant);
            String gateway = leader.equals("n0") ? "n1" : "n0";
            cluster.write(gateway, tenant, link(1, "cookie:a" + i, "cookie:b" + i));
            cluster.world.machine(leader).pause();
            long silentFrom = cluster.world.millis();
            cluster.world.runFor(cluster.world.random().nextInt(400));

            cluster.write(gateway, tenant, link(1, "cookie:c" + i, "cookie:d" + i));

            waits.add(cluster.world.millis() - silentFrom);
            cluster.world.machine(leader).resume();
        }
        assertThat(waits).allMatch(millis -> millis < 1000);
    }

    @ParameterizedTest
    @CsvSource({"1, 0", "1, 33554432", "4, 33554432"})
    void whenBothFollowersDisksFillUnderUnlinksReadsGoOnAndWritesAreRefused(int partitions, long bytesLeft) {
        TenantEntry tenant = cluster.put("t", partitions);
        cluster.world.runFor(10_000);
        cluster.write("n0", tenant, link(1, "cookie:a", "cookie:b"));
        String leader = cluster.leaderOfHome(tenant);
        cluster.nodeMachines().stream()
                .filter(machine -> !machine.name().equals(leader))
                .forEach(machine -> machine.drive().fill(bytesLeft));
        for (int i = 0; i < 1000; i++) {
            cluster.service(leader).write(tenant, "", unlink(i));
            cluster.world.runFor(2);
        }

        cluster.world.runFor(30_000);

        for (String node : List.of("n0", "n1", "n2")) {
            assertThat(cluster.resolve(node, tenant, IdentityService.LATEST, "cookie:a")
                            .profiles())
                    .doesNotContainNull();
            assertThat(cluster.failureOf(node, service -> service.write(tenant, "", unlink(-1))))
                    .isEqualTo(Failure.OVERLOADED);
        }
        cluster.nodeMachines().forEach(machine -> machine.drive().makeRoom());
        cluster.world.runFor(5000);
        cluster.write("n0", tenant, link(1, "cookie:c", "cookie:d"));
    }

    private static EventBatch unlink(int number) {
        return EventBatch.of(List.of(operator(Op.UNLINK, "u" + number, 1, "cookie:a", "cookie:" + number)));
    }
}
