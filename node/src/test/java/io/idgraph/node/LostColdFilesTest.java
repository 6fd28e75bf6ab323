package io.idgraph.node;

import static io.idgraph.node.TestCluster.link;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cluster.shard.ShardSettings;
import io.idgraph.control.api.ControlSettings;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.control.catalog.Change.ReplicasWanted;
import io.idgraph.graph.event.Event;
import io.idgraph.graph.result.Change;
import io.idgraph.graph.result.Outcomes;
import io.idgraph.platform.GroupCommit;
import io.idgraph.replication.ReplicationSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A node comes back with cold files of changes that its shard has since given up. */
class LostColdFilesTest extends GrownClusterFixture {
    private static final int PER_WRITE = 200;

    private final TenantEntry shop = cluster.put("shop", 1);
    private int cookies;

    LostColdFilesTest() {
        super(new NodeSettings(
                ReplicationSettings.defaults(),
                ControlSettings.defaults(),
                ShardSettings.defaults().withHistory(16_000, 1),
                GroupCommit.Settings.DEFAULT));
    }

    @Test
    void noReplicaServesThem() {
        int shard = grow();
        cluster.moveHome(shop, shard, List.of(shard));
        List<Long> kept = fillColdFiles();
        // A write that its disk does not show as committed would get new positions after the loss.
        cluster.world.runFor(1_000);
        cluster.world.machine("n3").kill();
        var _ = fillColdFiles();
        cluster.world.machine("n4").kill();
        cluster.world.machine("n5").kill();
        cluster.world.machine("n4").drive().wipe();
        List.of("n3", "n4").forEach(cluster::start);
        cluster.world.runFor(15_000);
        acceptLoss(List.of("n5"));
        cluster.world.runFor(10_000);
        awaitCensus();
        kept.addAll(fillColdFiles());
        cluster.start("n5");
        cluster.wish(new ReplicasWanted(shard, NEWCOMERS));

        for (String node : NEWCOMERS) {
            cluster.world.runFor(20_000);
            for (String other : NEWCOMERS) {
                cluster.node(other).replicas().group(shard).transferLeadership(node);
            }
            cluster.world.runFor(500);
            assertThat(cluster.node(node).replicas().group(shard).isLeader()).isTrue();
            assertThat(positionsOfAllChanges()).isEqualTo(kept);
        }
    }

    private List<Long> fillColdFiles() {
        List<Long> positions = new ArrayList<>();
        for (int i = 0; i < 25; i++) {
            Outcomes outcomes = cluster.write(
                    "n0",
                    shop,
                    Stream.generate(() -> link(3, "cookie:" + cookies++ + "~".repeat(480)))
                            .limit(PER_WRITE)
                            .toArray(Event[]::new));
            IntStream.range(0, PER_WRITE).mapToObj(outcomes::position).forEach(positions::add);
            cluster.world.runFor(200);
        }
        return positions;
    }

    private List<Long> positionsOfAllChanges() {
        List<Long> read = new ArrayList<>();
        List<Change> page;
        do {
            page = cluster.call("n0", service -> service.changes(shop, read.isEmpty() ? 0 : read.getLast(), 777));
            page.forEach(change -> read.add(change.position()));
            cluster.world.runFor(50);
        } while (!page.isEmpty());
        return read;
    }
}
