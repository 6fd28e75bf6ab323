package io.idgraph.control;

import static io.idgraph.control.BareCluster.replicasOn;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.control.api.Administration;
import io.idgraph.control.api.ClusterView;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.rpc.Futures;
import io.idgraph.simulated.World;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A large cluster forms, stays quiet and heals. {@code -Dnodes=1000 -Dtenants=10000} runs it at full size. */
class ManyNodesTest {
    private static final int NODES = Integer.getInteger("nodes", 60);
    private static final int TENANTS = NODES * 12 / 5;
    private static final int WATCHED_SECONDS = 10;
    private static final int BURST = Integer.getInteger("tenants", 2_000);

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
        assertInCells(cluster.awaitView("n0", 90_000, view -> replicasOn(view, lost) == 0));
    }

    @Test
    void thousandsOfTenantsAreCreatedThroughAllNodesAtOnce() {
        cluster.up(NODES);
        String leader = cluster.awaitView("n0", 120_000, view -> view.shards().size() >= NODES)
                .controlLeader();
        long[] sent = {0, 0};
        world.network().setFilter(message -> {
            sent[0] += message.from().equals(leader) ? 1 : 0;
            sent[1] += message.from().equals(leader) ? message.bytes().length : 0;
            return true;
        });
        long began = world.millis();

        List<CompletableFuture<TenantEntry>> created = new ArrayList<>();
        for (int i = 0; i < BURST; i++) {
            String node = "n" + i % NODES;
            created.add(cluster.control(node).directory().ensureTenant("t" + i, cluster.deadline(node)));
            world.runFor(i % 10 == 0 ? 1 : 0);
        }
        world.await(Futures.all(created), BareCluster.CALL_MILLIS);

        System.out.printf(
                "%d tenants in %d ms; the control leader sent %d messages, %d KB%n",
                BURST, world.millis() - began, sent[0], sent[1] / 1_000);
        assertThat(sent[1] / NODES / BURST).as("bytes for each node and tenant").isLessThan(60);
        var homes = created.stream()
                .collect(Collectors.groupingBy(tenant -> tenant.join().home(), Collectors.counting()));
        assertThat(homes).hasSize(NODES);
        assertThat(Collections.max(homes.values())).isLessThan(2L * BURST / NODES);
    }

    private static void assertInCells(ClusterView view) {
        Map<String, Integer> cells =
                view.nodes().stream().collect(Collectors.toMap(ClusterView.Node::id, ClusterView.Node::cell));
        assertThat(cells.values().stream()
                        .collect(Collectors.groupingBy(cell -> cell, Collectors.counting()))
                        .values())
                .allSatisfy(size -> assertThat(size).isBetween(9L, 18L));
        assertThat(view.shards())
                .allSatisfy(shard -> assertThat(
                                shard.replicas().stream().map(cells::get).distinct())
                        .hasSize(1));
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
