package io.idgraph.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.control.api.ClusterView;
import io.idgraph.control.api.TenantEntry;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("long")
class NewTenantsInCellsTest {
    private final TestCluster cluster = new TestCluster(NodeSettings.defaults());

    @Test
    void aNewSpreadTenantGoesToTheCellWithTheFewestSlicesEvenIfThatHasMoreTenants() {
        cluster.grow(17);
        cluster.world.runFor(20_000);
        int first = cellOf(cluster.put("wide", 8));
        for (int i = 0; i < 8; i++) {
            cluster.put("small" + i, 1);
        }

        for (int i = 0; i < 3; i++) {
            assertThat(cellOf(cluster.put("narrow" + i, 2))).isNotEqualTo(first);
        }
    }

    private int cellOf(TenantEntry tenant) {
        ClusterView view = cluster.administration("n0").cachedCluster();
        String node = view.shards().stream()
                .filter(shard -> shard.id() == tenant.home())
                .findFirst()
                .orElseThrow()
                .replicas()
                .getFirst();
        return view.loopsByNode().get(node).getFirst().cell();
    }
}
