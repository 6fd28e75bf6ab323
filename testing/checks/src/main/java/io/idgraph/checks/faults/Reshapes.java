package io.idgraph.checks.faults;

import io.idgraph.testkit.http.ClusterView;
import io.idgraph.testkit.http.Request;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Changes of the cluster's shape, and the faults that need more than three nodes. */
final class Reshapes {
    private static final int GROWN_SIZE = 6;
    private static final int PARTITIONS = 4;
    private static final Duration MOVE_LIMIT = Duration.ofMinutes(3);
    private static final Duration CONTROL_OUTAGE = Duration.ofSeconds(15);

    private Reshapes() {}

    static void spreadTenants(Stage stage) throws IOException {
        for (String tenant : stage.tenants()) {
            // A client that changes the policy names its own number of partitions, so ask until it has happened.
            Cluster.await(tenant + " is spread", MOVE_LIMIT, () -> {
                stage.cluster.api().require(Request.partitions(tenant, PARTITIONS));
                return stage.shardsOf(tenant).size() >= PARTITIONS;
            });
        }
        stage.expectService();
    }

    static void grow(Stage stage) throws IOException {
        int before = stage.nodes.size();
        if (before >= GROWN_SIZE) {
            return;
        }
        stage.nodes.growTo(GROWN_SIZE);
        for (int node = before; node < GROWN_SIZE; node++) {
            stage.cluster.api().addNode(stage.nodes.url(node));
        }
        for (int node = before; node < GROWN_SIZE; node++) {
            String id = Cluster.idOf(node);
            Cluster.await(id + " holds a replica", MOVE_LIMIT, () -> holdsReplicas(stage.cluster.view(), id));
        }
        stage.cluster.awaitHealthy();
    }

    /** Kills two of the control group's three nodes: the two that leave the most tenants a majority of every shard. */
    static void controlDown(Stage stage) throws IOException {
        grow(stage);
        List<String> control = stage.cluster.view().controlReplicas();
        List<String> victims = List.of();
        List<String> spared = List.of();
        for (String survivor : control) {
            List<String> others =
                    control.stream().filter(id -> !id.equals(survivor)).toList();
            List<String> tenants = tenantsThatOutlive(stage, others);
            if (tenants.size() <= spared.size()) {
                continue;
            }
            victims = others;
            spared = tenants;
        }
        if (spared.isEmpty()) {
            throw new IOException("every tenant shares two nodes with the control group " + control);
        }
        List<Integer> killed = victims.stream().map(Cluster::indexOf).toList();
        stage.killTogether(killed);
        stage.hold(CONTROL_OUTAGE);
        stage.expectServiceFor(spared);
        for (int node : killed) {
            stage.nodes.start(node);
        }
    }

    static void rebuild(Stage stage) throws IOException {
        grow(stage);
        String id = Cluster.idOf(stage.leader);
        stage.nodes.kill(stage.leader);
        Cluster.await(
                "the replicas of " + id + " are rebuilt", MOVE_LIMIT, () -> !holdsReplicas(stage.cluster.view(), id));
        stage.expectService();
        stage.nodes.start(stage.leader);
    }

    static void decommission(Stage stage) throws IOException {
        grow(stage);
        String id = Cluster.idOf(stage.leader);
        stage.cluster.api().require(Request.decommission(id));
        stage.cluster.api().removeNode(stage.nodes.url(stage.leader));
        Cluster.await(
                id + " has left",
                MOVE_LIMIT,
                () -> !stage.cluster.view().nodes().containsKey(id));
        stage.nodes.kill(stage.leader);
    }

    private static List<String> tenantsThatOutlive(Stage stage, List<String> nodes) throws IOException {
        var tenants = new ArrayList<String>();
        for (String tenant : stage.tenants()) {
            if (stage.shardsOf(tenant).stream()
                    .noneMatch(shard -> shard.replicas().containsAll(nodes))) {
                tenants.add(tenant);
            }
        }
        return tenants;
    }

    private static boolean holdsReplicas(ClusterView view, String node) {
        return view.shards().values().stream()
                .anyMatch(shard -> shard.replicas().contains(node));
    }
}
