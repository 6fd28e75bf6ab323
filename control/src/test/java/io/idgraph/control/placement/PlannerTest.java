package io.idgraph.control.placement;

import static io.idgraph.control.placement.PaperCluster.GIB;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.control.api.TenantEntry;
import io.idgraph.control.catalog.Catalog;
import io.idgraph.control.catalog.Change;
import io.idgraph.control.catalog.ShardEntry;
import io.idgraph.wire.ByteWriter;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class PlannerTest {
    private final PaperCluster cluster = new PaperCluster();

    @Test
    void noShardIsMadeUntilThereAreThreeNodes() {
        assertThat(cluster.addNodes(2, 1).repair()).isEmpty();
        cluster.addNodes(1, 1).settle();
        assertThat(cluster.catalog.openShards()).hasSize(4);
    }

    @Test
    void newNodesTakeTheirShareOfReplicasBytesAndLeaders() {
        cluster.addNodes(3, 2).settle();
        cluster.addTenants(24);
        cluster.catalog
                .tenants()
                .forEach(tenant -> cluster.tenantBytes.put(tenant.entry().name(), 50e6));
        cluster.addNodes(3, 2).settle();

        assertThat(cluster.byNode(_ -> 1).values()).hasSize(6).containsOnly(3.0);
        assertThat(cluster.bytesByNode().values()).containsOnly(600e6);
        assertThat(cluster.leadersByNode().values()).containsOnly(1.0);
    }

    @Test
    void aNodeIsRebuiltOnlyOnceGoneAndAtALimitedRate() {
        cluster.addNodes(3, 2).settle();
        cluster.health.put("n0", Health.DOWN);
        assertThat(cluster.repair()).isEmpty();

        cluster.health.put("n0", Health.GONE);
        cluster.addNodes(1, 2);
        List<Change> first = cluster.repair();
        assertThat(first).hasSize(cluster.settings.movesPerNode()).hasOnlyElementsOfType(Change.ReplicasWanted.class);
        first.forEach(cluster.catalog::apply);
        assertThat(cluster.repair()).isEmpty();
    }

    @Test
    void aLaggardLosesOneReplicaAtATimeAndGetsNoneBack() {
        cluster.addNodes(3, 2).settle();
        cluster.addNodes(1, 2);
        cluster.health.put("n2", Health.RECOVERING);
        Observations seen = cluster.observe();
        assertThat(Planner.repair(cluster.catalog, seen, cluster.settings)).isEmpty();
        seen.leaders().replaceAll((_, lead) -> new Observations.Leadership(lead.node(), true, List.of("n2")));
        var watch = new MoveWatch();
        seen = seen.with(watch.look(cluster.catalog, seen, 0));

        List<Change> first = Planner.repair(cluster.catalog, seen, cluster.settings);
        assertThat(first).containsExactly(new Change.ReplicasWanted(1, List.of("n0", "n1", "n3")));
        first.forEach(cluster.catalog::apply);
        assertThat(Planner.repair(cluster.catalog, seen, cluster.settings)).isEmpty();

        cluster.carryOut(first);
        cluster.health.put("n2", Health.UP);
        assertThat(watch.look(cluster.catalog, cluster.observe(), 1_000_000).shunned())
                .containsExactly("n2");
    }

    @Test
    void aMoveIsCalledOffIfItsTargetOrAStayingReplicaFallsSilent() {
        cluster.addNodes(3, 1).settle();
        cluster.addNodes(1, 1);
        cluster.catalog.apply(new Change.ReplicasWanted(1, List.of("n1", "n2", "n3")));
        var back = new Change.ReplicasWanted(1, List.of("n0", "n1", "n2"));
        for (String node : List.of("n3", "n1")) {
            cluster.health.put(node, Health.DOWN);
            assertThat(cluster.repair()).containsExactly(back);
            cluster.health.put(node, Health.UP);
        }
        cluster.health.put("n0", Health.DOWN);
        assertThat(cluster.repair()).isEmpty();
    }

    @Test
    void aNodeThatAGroupStillCountsOnDoesNotRetire() {
        cluster.addNodes(3, 1).settle();
        cluster.addNodes(1, 1).catalog.apply(new Change.NodeDraining("n3"));
        cluster.members = Set.of("n3");
        assertThat(cluster.repair()).isEmpty();
        assertThat(cluster.problems().toString()).contains("n3 is draining");

        cluster.members = Set.of();
        assertThat(cluster.repair()).containsExactly(new Change.NodeRetired("n3"));
    }

    @Test
    void aShardWhoseFoundersLostTheirDisksIsReplacedAndGetsNoTenant() {
        cluster.addNodes(3, 1).repair().forEach(cluster.catalog::apply);
        assertThat(cluster.repair()).isEmpty();
        for (String node : List.of("n0", "n1")) {
            cluster.catalog.apply(
                    new Change.NodeJoined(cluster.catalog.node(node).info(), 2));
        }
        cluster.settle();
        cluster.addTenants(8);

        assertThat(cluster.catalog.openShards()).extracting(ShardEntry::id).containsExactly(5, 6, 7, 8);
        assertThat(cluster.catalog.tenants()).allMatch(tenant -> tenant.entry().home() > 4);
    }

    @Test
    void aShardThatHasNotOpenedIsReplacedOnceAFounderIsGone() {
        cluster.addNodes(4, 1).repair().forEach(cluster.catalog::apply);
        assertThat(cluster.repair()).isEmpty();

        cluster.health.put("n3", Health.GONE);

        List<Change> changes = cluster.repair();
        assertThat(changes.subList(0, 3))
                .containsExactly(new Change.ShardGivenUp(2), new Change.ShardGivenUp(3), new Change.ShardGivenUp(4));
        assertThat(changes.subList(3, changes.size())).hasSize(3).allMatch(Change.ShardCreated.class::isInstance);
    }

    @Test
    void aShardEitherOpensOrIsGivenUpWhicheverComesFirst() {
        cluster.addNodes(4, 1).repair().forEach(cluster.catalog::apply);
        var early = cluster.catalog.group(2);
        var late = cluster.catalog.group(3);

        List.of(
                        new Change.ReplicasSeen(2, early.replicas()),
                        new Change.ShardGivenUp(2),
                        new Change.ShardGivenUp(3),
                        new Change.ReplicasSeen(3, late.replicas()),
                        new Change.ShardCreated(late),
                        new Change.LossAccepted(3, 0, 1, "n0", late.replicas()))
                .forEach(cluster.catalog::apply);

        var stored = Catalog.read(cluster.catalog.writeTo(new ByteWriter()).reader());
        assertThat(stored.hasGivenUp(2)).isFalse();
        assertThat(stored.group(2).open()).isTrue();
        assertThat(stored.hasGivenUp(3)).isTrue();
        assertThat(stored.group(3)).isNull();
    }

    @Test
    void replicasPartWhenZonesAppearAndStayApartThroughARebuild() {
        cluster.addNodes(4, 1, "a").settle();
        cluster.addNodes(8, 1, "b", "c").settle();
        cluster.health.put("n5", Health.GONE);
        cluster.settle();

        assertThat(cluster.catalog.openShards())
                .allSatisfy(shard -> assertThat(shard.replicas())
                        .doesNotContain("n5")
                        .extracting(node -> cluster.catalog.node(node).info().zone())
                        .containsExactlyInAnyOrder("a", "b", "c"));
    }

    @Test
    void aRebuildNeverOverfillsANode() {
        cluster.addNodes(4, 1).settle();
        cluster.addTenants(4);
        cluster.catalog
                .tenants()
                .forEach(tenant -> cluster.tenantBytes.put(tenant.entry().name(), 0.8 * GIB));
        cluster.health.put("n0", Health.GONE);
        assertThat(cluster.repair()).isEmpty();
        assertThat(cluster.problems().toString()).contains("n0 is gone", "Add a node");

        cluster.addNodes(1, 1).settle();
        assertThat(cluster.bytesByNode()).doesNotContainKey("n0");
        assertThat(cluster.problems()).isEmpty();
    }

    @Test
    void partitionsAddsShardsAndKeepsTheSlicesThereAre() {
        cluster.addNodes(3, 1).settle();
        cluster.addTenants(1);
        int home = cluster.tenant("t0").home();
        cluster.catalog.apply(new Change.TenantAsked("t0", 0, 0, 7));
        cluster.settle();

        assertThat(cluster.tenant("t0").wantedShards())
                .hasSize(7)
                .doesNotHaveDuplicates()
                .startsWith(home);
    }

    @Test
    void partitionsGetNewShardsInPlaceOfDeadOnes() {
        cluster.addNodes(6, 1).settle();
        List<Integer> dead = killTwoOf(1);
        cluster.addTenants(1);
        cluster.catalog.apply(new Change.TenantAsked("t0", 0, 0, 6));

        cluster.settle();

        assertThat(cluster.tenant("t0").wantedShards()).hasSize(6).doesNotContainAnyElementsOf(dead);
    }

    @Test
    void partitionsAreMetThoughANodeHasBeenDownSinceBeforeTheElection() {
        cluster.addNodes(3, 1).settle();
        cluster.addTenants(1);
        cluster.tenantBytes.put("t0", 1e6);
        cluster.health.put("n0", Health.DOWN);
        cluster.catalog.apply(new Change.TenantAsked("t0", 0, 0, 3));
        Observations seen = cluster.observe();
        seen.memories().remove("n0");

        Plan plan = Planner.repairOrBalance(cluster.catalog, seen, cluster.settings);

        assertThat(plan.problems()).isEmpty();
        assertThat(plan.changes()).singleElement().isInstanceOf(Change.PlacementWanted.class);
    }

    @Test
    void theMovesOfDeadShardsDoNotKeepOthersFromTheirTarget() {
        cluster.addNodes(3, 1).settle();
        cluster.addNodes(3, 1);
        cluster.catalog.apply(new Change.ReplicasWanted(1, List.of("n0", "n2", "n4")));
        cluster.catalog.apply(new Change.ReplicasWanted(2, List.of("n0", "n2", "n4")));
        cluster.carryOut(List.of(new Change.ReplicasWanted(3, List.of("n1", "n2", "n3"))));
        List.of("n0", "n1", "n5").forEach(node -> cluster.health.put(node, Health.GONE));

        assertThat(cluster.repair()).contains(new Change.ReplicasWanted(3, List.of("n2", "n3", "n4")));
    }

    @Test
    void aTenantsMoveIsCalledOffIfItsTargetDiesFirst() {
        cluster.addNodes(6, 1).settle();
        killTwoOf(1);
        cluster.addTenants(1);
        Observations beforeWish = cluster.observe();
        TenantEntry tenant = cluster.tenant("t0");
        cluster.catalog.apply(new Change.PlacementWanted(tenant.id(), 1, List.of(1)));

        assertThat(Planner.repair(cluster.catalog, beforeWish, cluster.settings))
                .containsExactly(new Change.PlacementWanted(tenant.id(), tenant.home(), List.of(tenant.home())));
    }

    @Test
    void aTenantSpreadsOnlyWhenOtherNodesCanTakeItsBytesOrItsLookups() {
        cluster.addNodes(3, 1).settle();
        cluster.addTenants(3);
        cluster.tenantBytes.put("t0", 1.5 * GIB);
        cluster.tenantRates.put("t1", 450_000.0);
        cluster.tenantLookups.put("t2", 100_000.0);
        cluster.settle();
        assertThat(cluster.tenantMoves).isZero();

        cluster.addNodes(3, 1).settle();
        assertThat(cluster.tenant("t0").wantedShards()).hasSize(5);
        assertThat(cluster.tenant("t2").wantedShards()).hasSize(1);

        cluster.addNodes(12, 1).settle();
        assertThat(cluster.tenant("t1").wantedShards()).hasSize(1);
        assertThat(cluster.tenant("t2").wantedShards()).hasSize(4);
    }

    @Test
    void theHomeOfABusySpreadTenantShedsItsSlice() {
        cluster.addNodes(18, 1).settle();
        cluster.addTenants(1);
        cluster.tenantBytes.put("t0", 1.5 * GIB);
        cluster.tenantRates.put("t0", 450_000.0);
        cluster.settle();

        TenantEntry busy = cluster.tenant("t0");
        assertThat(busy.wantedShards()).hasSize(5).doesNotContain(busy.wantedHome());
    }

    @Test
    void aTenantStaysWholeWhileOneThreadTakesItsWritesAndAnotherItsLookups() {
        cluster.addNodes(18, 1).settle();
        cluster.addTenants(1);
        cluster.tenantRates.put("t0", 300_000.0);
        cluster.tenantLookups.put("t0", 40_000.0);
        cluster.settle();
        assertThat(cluster.tenant("t0").wantedShards()).hasSize(1);

        cluster.tenantLookups.put("t0", 100_000.0);
        cluster.settle();
        assertThat(cluster.tenant("t0").wantedShards()).hasSize(4);
    }

    @Test
    void smallTenantsLeaveAHotShardAndTheHotOneStays() {
        cluster.addNodes(8, 1).settle();
        cluster.addTenants(40);
        cluster.catalog
                .tenants()
                .forEach(tenant -> cluster.tenantRates.put(tenant.entry().name(), 2_000.0));
        cluster.tenantRates.put("t0", 200_000.0);
        int hot = cluster.tenant("t0").home();
        cluster.settle();

        assertThat(cluster.catalog.tenants())
                .filteredOn(tenant -> tenant.entry().home() == hot)
                .extracting(tenant -> tenant.entry().name())
                .containsExactly("t0");
    }

    /** Gives the shards that then have no majority. */
    private List<Integer> killTwoOf(int shard) {
        List<String> nodes = cluster.catalog.group(shard).replicas().subList(0, 2);
        nodes.forEach(node -> cluster.health.put(node, Health.DOWN));
        return cluster.catalog.openShards().stream()
                .filter(other -> other.replicas().containsAll(nodes))
                .map(ShardEntry::id)
                .toList();
    }
}
