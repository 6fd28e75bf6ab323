package io.idgraph.node;

import static io.idgraph.node.TestCluster.identifiers;
import static io.idgraph.node.TestCluster.link;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cluster.api.IdentityService;
import io.idgraph.cluster.api.Query;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.platform.Network;
import io.idgraph.replication.model.Envelope;
import io.idgraph.rpc.Failure;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Calls that name a position, or start from a home, that is not the tenant's. */
class PositionsAndHomesTest {
    private final TestCluster cluster = new TestCluster(TestCluster.TINY);

    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void aPositionBeyondTheLogIsRefusedAtOnceThroughEveryNode(int partitions) {
        TenantEntry tenant = cluster.put("t", partitions);
        long end = cluster.write("n0", tenant, link(1, "cookie:a")).position(0);
        var query = Query.resolve(identifiers("cookie:a"), false);

        for (String node : List.of("n0", "n1", "n2")) {
            long began = cluster.world.millis();
            assertThat(cluster.failureOf(node, service -> service.read(tenant, query, end + 1)))
                    .isEqualTo(Failure.POSITION_AHEAD);
            assertThat(cluster.failureOf(node, service -> service.changes(tenant, end + 1, 10)))
                    .isEqualTo(Failure.POSITION_AHEAD);
            assertThat(cluster.failureOf(node, service -> service.log(tenant, Long.MAX_VALUE, 10)))
                    .isEqualTo(Failure.POSITION_AHEAD);
            assertThat(cluster.world.millis() - began).isLessThan(500);
            assertThat(cluster.resolve(node, tenant, end, "cookie:a").asOf()).isEqualTo(end);
            assertThat(cluster.log(node, tenant, end, 10)).isEmpty();
        }
    }

    @Test
    void lookupsFollowTheDirectoryWhenFormerHomesLoseTheirMajority() {
        TenantEntry tenant = cluster.put("t", 1);
        long position = cluster.write("n0", tenant, link(1, "cookie:a")).position(0);
        int second = tenant.home() % 4 + 1;
        int third = second % 4 + 1;
        cluster.resolve("n1", tenant, IdentityService.LATEST, "cookie:a");
        cluster.moveHome(tenant, second, List.of(second));
        cluster.resolve("n2", tenant, IdentityService.LATEST, "cookie:a");
        cluster.moveHome(tenant, third, List.of(third));

        cluster.world
                .network()
                .setFilter(sent -> sent.lane() != Network.Lane.REPLICATION
                        || !Set.of(tenant.home(), second)
                                .contains(Envelope.decode(sent.bytes()).group()));
        cluster.world.runFor(15_000);

        for (String node : List.of("n1", "n2")) {
            for (long atLeast : List.of(IdentityService.LATEST, position)) {
                assertThat(cluster.resolve(node, tenant, atLeast, "cookie:a").profiles())
                        .doesNotContainNull();
            }
        }
    }
}
