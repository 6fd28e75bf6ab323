package io.idgraph.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.node.NodeSettings;
import io.idgraph.simulated.World;
import io.idgraph.simulator.run.Cluster;
import io.idgraph.simulator.run.Observer;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class PurgingTest {
    private final World world = new World(1);
    private final Observer observer = new Observer(world, null);

    @Test
    void aPurgeEndsThoughTheNodesThatAreLeavingHadClocksFarFromTheOthers() {
        observer.observe(() -> {
            var cluster = new Cluster(world, observer, NodeSettings.defaults(), 6, 1);
            world.runFor(20_000);
            var purging = new Purging(world, observer, cluster);
            world.runFor(5_000);
            cluster.nodes().subList(3, 6).forEach(cluster::markLeaving);
            cluster.members()
                    .forEach(node ->
                            node.machine().jumpWallClock(Duration.ofHours(20).toMillis()));
            world.runFor(30_000);
            purging.stopErasing();

            purging.demand(false);
        });

        assertThat(observer.counts()).containsKey("searches of the disks after a purge");
    }
}
