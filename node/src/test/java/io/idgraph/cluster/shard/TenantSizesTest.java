package io.idgraph.cluster.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cluster.history.ScratchFile;
import io.idgraph.cluster.state.TenantRef;
import io.idgraph.cluster.write.request.RecentResults;
import io.idgraph.graph.table.Memory;
import io.idgraph.platform.Platform;
import io.idgraph.simulated.World;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class TenantSizesTest {
    private final TenantSizes sizes = new TenantSizes();
    private final ShardContext node;

    TenantSizesTest() throws IOException {
        Platform platform = new World(1).addMachine("n0").start();
        var scratch = new ScratchFile(platform.disk());
        var scheduler = new WorkScheduler(platform.loop(), scratch, new Memory(), 1);
        node = new ShardContext(
                platform.loop(),
                platform.beat(),
                ShardSettings.tiny(),
                new Memory(),
                scratch,
                scheduler,
                new RecentResults(),
                new AnyLevel());
        sizes.setLargeAbove(100);
    }

    @Test
    void slicesThatAreSmallOnEachShardAddUp() {
        TenantSizes.Share first = shareOf(7);
        first.set(60, 0, false);
        shareOf(8).set(60, 0, false);
        assertThat(tenantsOfLargeReplicas()).isEmpty();

        shareOf(7).set(60, 0, false);
        assertThat(tenantsOfLargeReplicas()).containsExactly(7, 7);

        first.close();
        assertThat(tenantsOfLargeReplicas()).isEmpty();
    }

    @Test
    void aSmallTenantIsListedWhileItHasGiants() {
        TenantSizes.Share share = shareOf(7);
        share.set(1, 1, true);
        assertThat(tenantsOfLargeReplicas()).containsExactly(7);

        share.set(1, 0, false);
        assertThat(tenantsOfLargeReplicas()).isEmpty();
    }

    private TenantSizes.Share shareOf(int tenant) {
        return sizes.open(new TenantReplica(new Shards(node).create(1), new TenantRef(tenant, 1), node));
    }

    private List<Integer> tenantsOfLargeReplicas() {
        List<Integer> tenants = new ArrayList<>();
        sizes.forEachOfLarge(replica -> tenants.add(replica.ref().id()));
        return tenants;
    }
}
