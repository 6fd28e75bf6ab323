package io.idgraph.control.placement;

import static io.idgraph.control.placement.PaperCluster.GIB;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.control.catalog.Change;
import io.idgraph.control.catalog.NodeEntry;
import io.idgraph.control.catalog.ShardEntry;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random histories of clusters with uneven zones and full nodes, in which copies take time and control leaders change.
 * After each event planning must end, must have overfilled no node on the way, and must say what it has left undone.
 */
@Tag("long")
class PlanningEndsTest {
    private static final double NODE_BYTES = 4.0 * GIB;
    private static final int EVENTS = 12;
    private static final int ROUNDS_MAX = 1_000;
    private static final List<String> ZONE_MIXES =
            List.of("-", "abc", "ab", "aaaaabbbc", "aaaaaaaabbbbc", "aaabbb-", "abcde");

    private final PaperCluster cluster = new PaperCluster();
    private SplittableRandom random;
    private String zones;

    static IntStream seeds() {
        return IntStream.range(0, Integer.getInteger("seeds", 150));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void planningOnItsOwnResultEndsAndOverfillsNoNode(int seed) {
        random = new SplittableRandom(seed);
        zones = pick(ZONE_MIXES);
        cluster.spreadGrowth = 1.5;
        addNodes(3 + random.nextInt(random.nextBoolean() ? 6 : 36));
        settle();
        cluster.addTenants(1 + random.nextInt(30));
        grow();
        for (int event = 0; event < EVENTS; event++) {
            settle();
            assertLeaversAreExplained();
            disturb();
        }
    }

    private void disturb() {
        String node = pick(cluster.catalog.nodes().stream()
                .filter(NodeEntry::isActive)
                .map(NodeEntry::id)
                .toList());
        switch (random.nextInt(8)) {
            case 0 -> addNodes(1 + random.nextInt(4));
            case 1 -> cluster.health.put(node, Health.GONE);
            case 2 -> cluster.health.put(node, Health.DOWN);
            case 3 -> cluster.catalog.apply(new Change.NodeDraining(node));
            case 4 -> cluster.health.replaceAll((_, _) -> Health.UP);
            case 5 -> cluster.health.replaceAll((other, health) -> zoneOf(other).equals("c") ? Health.GONE : health);
            case 6 -> cluster.catalog.apply(new Change.TenantAsked("t0", 0, 0, 2 + random.nextInt(32)));
            default -> grow();
        }
    }

    private void addNodes(int count) {
        for (int i = 0; i < count; i++) {
            cluster.addNodes(
                    1,
                    1,
                    String.valueOf(zones.charAt(random.nextInt(zones.length()))).replace("-", ""));
        }
    }

    /** Tenants grow at their own rates, each until a node of its own refuses more. */
    private void grow() {
        double limit = random.nextDouble(0.4, 0.8) * NODE_BYTES;
        for (int i = 0; i < 2 * cluster.catalog.tenants().size(); i++) {
            String name = "t" + random.nextInt(cluster.catalog.tenants().size());
            Map<String, Double> before = bytesByNode();
            double more = Math.pow(random.nextDouble(), 3)
                    * 0.3
                    * NODE_BYTES
                    * cluster.tenant(name).wantedShards().size();
            cluster.tenantBytes.merge(name, more, Double::sum);
            if (bytesByNode().entrySet().stream()
                    .anyMatch(node -> node.getValue() > Math.max(limit, before.get(node.getKey())))) {
                cluster.tenantBytes.merge(name, -more, Double::sum);
            }
        }
    }

    private void settle() {
        for (int round = 0; round < ROUNDS_MAX; round++) {
            boolean isNewLeader = random.nextInt(4) == 0;
            Observations seen = isNewLeader ? partOf(cluster.observe()) : cluster.observe();
            Plan plan = Planner.repairOrBalance(cluster.catalog, seen, cluster.settings);
            plan.handovers().forEach(handover -> cluster.leaders.put(handover.shard(), handover.to()));
            begin(plan.changes());
            List<ShardEntry> moving = cluster.catalog.openShards().stream()
                    .filter(ShardEntry::isMoving)
                    .toList();
            if (!isNewLeader && plan.isAtRest() && moving.isEmpty()) {
                return;
            }
            moving.stream()
                    .filter(_ -> random.nextBoolean())
                    .forEach(shard -> cluster.catalog.apply(new Change.ReplicasSeen(shard.id(), shard.wanted())));
        }
        throw new AssertionError("the planner never came to rest: "
                + Planner.repairOrBalance(cluster.catalog, cluster.observe(), cluster.settings));
    }

    /** Only to save a replica is a node taken past 70%, and past its limit only as far as another has gone. */
    private void begin(List<Change> changes) {
        Map<String, Double> before = bytesByNode();
        boolean savesReplicas = cluster.catalog.nodes().stream().anyMatch(this::isLeaving);
        double limit = savesReplicas
                ? Math.max(0.8 * NODE_BYTES, Collections.max(before.values()) + 0.015 * NODE_BYTES)
                : 0.7 * NODE_BYTES;
        for (Change change : changes) {
            if (change instanceof Change.ReplicasWanted) {
                cluster.catalog.apply(change);
            } else {
                cluster.carryOut(List.of(change));
            }
        }
        bytesByNode()
                .forEach((node, bytes) -> assertThat(bytes)
                        .as("%s after %s", node, changes)
                        .isLessThan(Math.max(limit, before.get(node)) + 1_000));
    }

    private void assertLeaversAreExplained() {
        Observations seen = cluster.observe();
        String problems = cluster.problems().toString();
        for (ShardEntry shard : cluster.catalog.openShards()) {
            if (seen.leaders().containsKey(shard.id())) {
                shard.replicas().stream()
                        .filter(node -> isLeaving(cluster.catalog.node(node)))
                        .forEach(node -> assertThat(problems).contains(node + " is "));
            }
        }
    }

    /** What a new leader knows: some nodes have sent nothing yet, and some no sizes. */
    private Observations partOf(Observations seen) {
        var health = new TreeMap<>(seen.health());
        var memories = new HashMap<>(seen.memories());
        health.keySet().stream().filter(_ -> random.nextInt(4) == 0).forEach(memories::remove);
        if (random.nextBoolean()) {
            health.put(pick(List.copyOf(health.keySet())), Health.UNHEARD);
        }
        var sizes = new TreeMap<>(seen.shardSizes());
        sizes.keySet().removeIf(_ -> random.nextBoolean());
        var tenants = new HashMap<>(seen.tenants());
        tenants.keySet()
                .removeIf(id ->
                        !sizes.containsKey(cluster.catalog.tenant(id).entry().home()));
        return new Observations(
                health,
                seen.leaders(),
                sizes,
                tenants,
                Map.of(),
                seen.efforts(),
                memories,
                seen.members(),
                seen.delays());
    }

    /** With the replicas that are on their way, and those that have yet to go. */
    private Map<String, Double> bytesByNode() {
        Observations seen = cluster.observe();
        Map<String, Double> bytes = new HashMap<>();
        cluster.health.keySet().forEach(node -> bytes.put(node, 0.0));
        cluster.catalog
                .openShards()
                .forEach(shard -> shard.nodes()
                        .forEach(node -> bytes.merge(node, (double) seen.bytesOf(shard.id()), Double::sum)));
        return bytes;
    }

    private boolean isLeaving(NodeEntry node) {
        return !node.isRetired() && (!node.isActive() || cluster.health.get(node.id()) == Health.GONE);
    }

    private String zoneOf(String node) {
        return cluster.catalog.node(node).info().zone();
    }

    private <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
