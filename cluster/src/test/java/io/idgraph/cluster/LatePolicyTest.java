package io.idgraph.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.event.Origin;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.rpc.Failure;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A change of policy never undoes one that was sent after it. */
class LatePolicyTest {
    private final TestCluster cluster = new TestCluster(NodeSettings.defaults());
    private final TenantEntry tenant = cluster.put("shop", 1);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theHomeRefusesIt(boolean homeMoves) {
        cluster.world.runFor(2_000);
        PolicyChange early = sentNow(5, 0);
        cluster.world.runFor(1_000);
        assertThat(put("n0", sentNow(1, 0))).isNull();
        if (homeMoves) {
            cluster.moveHome(tenant, tenant.home() % 4 + 1, List.of(tenant.home()));
        }

        assertThat(put("n1", early)).isEqualTo(Failure.UNAVAILABLE);
        assertThat(hours()).isEqualTo(1);
    }

    @Test
    void aClockThatIsAheadHoldsUpNoChangeThatComesInTime() {
        cluster.world.runFor(2_000);
        assertThat(put("n0", sentNow(1, 3_000))).isNull();

        assertThat(put("n1", sentNow(5, 0))).isNull();
        assertThat(hours()).isEqualTo(5);
    }

    private PolicyChange sentNow(int hours, long aheadMillis) {
        long now = cluster.world.machine("n0").wallMillis() + aheadMillis;
        return PolicyChange.NONE.withPurgeAfter(hours).from(new Origin(Origin.CLUSTER_ADMIN, now));
    }

    private Failure put(String node, PolicyChange change) {
        return cluster.failureOf(node, service -> service.putTenant("shop", change));
    }

    private int hours() {
        return cluster.call("n0", service -> service.describe(tenant)).policy().purgeAfterHours();
    }
}
