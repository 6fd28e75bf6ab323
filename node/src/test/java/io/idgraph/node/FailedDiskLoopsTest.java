package io.idgraph.node;

import static io.idgraph.node.TestCluster.CALL_MILLIS;
import static io.idgraph.node.TestCluster.link;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.control.api.TenantEntry;
import io.idgraph.platform.LoopIds;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The disk of n2 fails while only some of its loops have writes. */
class FailedDiskLoopsTest {
    private TestCluster cluster;
    private List<TenantEntry> tenants;

    @Test
    void theIdleOnesAreRebuiltToo() {
        failDiskAmong(4);

        cluster.world.runFor(200_000);

        assertThat(cluster.world
                        .await(cluster.administration("n0").cluster(), CALL_MILLIS)
                        .shards())
                .noneMatch(shard -> LoopIds.nodesOf(shard.replicas()).contains("n2"));
    }

    @Test
    void aRebootBesideItStopsNoIdleShardOnceItIsVouchedFor() {
        failDiskAmong(3);

        loopsOf("n1").forEach(loop -> loop.replicas().retire());
        cluster.world.runFor(500);
        cluster.world.machine("n1").losePower();
        cluster.start("n1");
        cluster.world.runFor(10_000);
        cluster.world.await(cluster.administration("n0").vouch(List.of("n1")), CALL_MILLIS);
        cluster.world.runFor(20_000);

        assertThat(tenants).allMatch(tenant -> cluster.failureOf("n0", service -> service.describe(tenant)) == null);
    }

    private List<Node> loopsOf(String node) {
        return IntStream.range(0, 4)
                .mapToObj(loop -> cluster.node(LoopIds.of(node, loop)))
                .toList();
    }

    private void failDiskAmong(int nodes) {
        cluster = new TestCluster(NodeSettings.defaults(), 4L << 30, nodes, _ -> 4);
        tenants =
                IntStream.range(0, 12).mapToObj(i -> cluster.put("shop" + i, 1)).toList();
        cluster.world.runFor(90_000);
        cluster.world.machine("n2").drive().failSyncs(1);
        for (int second = 0; second < 15; second++) {
            cluster.world.runFor(1_000);
            cluster.write("n0", tenants.getFirst(), link(1, "cookie:" + second));
        }
    }
}
