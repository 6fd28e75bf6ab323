package io.idgraph.control;

import static io.idgraph.control.BareCluster.replicasOn;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.control.api.Administration;
import io.idgraph.control.api.ClusterView;
import io.idgraph.simulated.World;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A large cluster forms, stays quiet and heals. {@code -Dnodes=1000} runs it at full size. */
class ManyNodesTest {
    private static final int NODES = Integer.getInteger("nodes", 60);
    private static final int TENANTS = NODES * 12 / 5;
    private static final int WATCHED_SECONDS = 10;

    private final BareCluster cluster = new BareCluster(3);
    private final World world = cluster.world;

    @Test
    void eachNodeTalksToAFewOthers() {
        cluster.up(NODES);
        ClusterView formed =
                cluster.awaitView("n0", 120_000, view -> view.shards().size() >= NODES);
        System.out.printf("%d nodes formed in %d ms%n", NODES, world.millis());
        assertThat(formed.shards()).hasSize(NODES);
        IntStream.range(0, TENANTS).forEach(i -> cluster.ensureTenant("n" + i % NODES, "t" + i, 1));
        world.runFor(60_000);
        assertQuiet(cluster.ask("n0", Administration::cluster).controlLeader());

        String lost = "n" + (NODES - 1);
        world.machine(lost).losePower();
        cluster.awaitView("n0", 90_000, view -> replicasOn(view, lost) == 0);
    }

    private void assertQuiet(String leader) {
        Map<String, Set<String>> peers = new HashMap<>();
        long[] toLeader = {0};
        world.network().setFilter(message -> {
            peers.computeIfAbsent(message.from(), _ -> new HashSet<>()).add(message.to());
            toLeader[0] += message.to().equals(leader) ? 1 : 0;
            return true;
        });
        world.runFor(WATCHED_SECONDS * 1_000);
        peers.remove(leader);
        int mostPeers = peers.values().stream().mapToInt(Set::size).max().orElseThrow();
        System.out.printf(
                "The control leader gets %d messages a second; no other node has over %d peers%n",
                toLeader[0] / WATCHED_SECONDS, mostPeers);

        assertThat(mostPeers).isLessThan(15);
        assertThat(toLeader[0] / WATCHED_SECONDS).isLessThan(600);
    }
}
