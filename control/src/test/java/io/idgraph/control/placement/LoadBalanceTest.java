package io.idgraph.control.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.control.api.TenantEntry;
import io.idgraph.control.catalog.Change;
import io.idgraph.control.catalog.TenantRecord;
import io.idgraph.control.placement.Observations.Effort;
import io.idgraph.control.placement.Observations.Relief;
import java.util.List;
import java.util.function.ToDoubleFunction;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** 2,400 tenants of Zipf sizes on 18 machines. The 24 largest are spread. */
class LoadBalanceTest {
    private final PaperCluster cluster = new PaperCluster();
    private final Efforts efforts = new Efforts();
    private long now;

    @BeforeEach
    void createTenants() {
        cluster.addNodes(18, 2).settle();
        cluster.addTenants(2_400);
        for (int rank = 0; rank < 24; rank++) {
            cluster.catalog.apply(new Change.TenantAsked("t" + rank, 0, 0, rank < 2 ? 8 : 4));
        }
        cluster.settle();
    }

    @Test
    void eachNodeLeadsOneShardAndDoesItsShareOfTheWork() {
        assertThat(cluster.leadersByNode().values()).hasSize(18).containsOnly(1.0);
        cluster.setZipfTotals(2e9, 270_000);
        double before = busiestOverAverage();

        run(60, _ -> 160_000);

        System.out.printf(
                "The busiest node had %.2f times the average work, and after %d moves %.2f%n",
                before, cluster.tenantMoves - 24, busiestOverAverage());
        assertThat(cluster.catalog.openShards()).hasSize(18);
        assertThat(busiestOverAverage()).isLessThan(1.2);
        assertThat(cluster.leadersByNode().values()).allMatch(count -> count <= 2);
    }

    @Test
    void tenantsThatAreOnlyReadAreMovedApart() {
        List<String> neighbours = cluster.catalog.tenants().stream()
                .map(TenantRecord::entry)
                .filter(tenant -> tenant.wantedShards().equals(List.of(1)))
                .map(TenantEntry::name)
                .limit(3)
                .toList();
        neighbours.forEach(name -> cluster.tenantLookups.put(name, 12_000.0));

        cluster.settle();

        assertThat(neighbours)
                .extracting(name -> cluster.leaders.get(cluster.tenant(name).home()))
                .doesNotHaveDuplicates();
    }

    @Test
    void aMachineOfHalfTheSpeedIsRelievedAndThenLeftAlone() {
        cluster.setZipfTotals(2e9, 270_000);
        ToDoubleFunction<String> workPerCore = node -> node.equals("n7") ? 100_000 : 200_000;

        run(120, workPerCore);
        int moves = moves();
        var busy = cluster.workByNode().entrySet().stream()
                .mapToDouble(node -> node.getValue() / workPerCore.applyAsDouble(node.getKey()))
                .summaryStatistics();
        System.out.printf(
                "The busiest node is %.2f times as busy as the average, after %d moves%n",
                busy.getMax() / busy.getAverage(), moves - 24);
        assertThat(busy.getMax() / busy.getAverage()).isLessThan(1.45);

        run(30, workPerCore);
        assertThat(moves() - moves).isLessThan(5);
    }

    @Test
    void wildEstimatesMoveNothingWhileNoNodeIsBusy() {
        cluster.setZipfTotals(2e9, 270_000);
        cluster.noise = 0.9;
        int moves = moves();

        run(30, _ -> 400_000);

        assertThat(moves()).isEqualTo(moves);
    }

    @Test
    void nothingMovesBetweenNodesThatAreAllBusy() {
        cluster.setZipfTotals(2e9, 270_000);
        cluster.noise = 0.9;
        int moves = moves();

        for (String hottest : cluster.health.keySet()) {
            cluster.health
                    .keySet()
                    .forEach(node -> cluster.efforts.put(node, new Effort(0.75, 1, false, Relief.NONE, 0)));
            cluster.efforts.put(hottest, new Effort(1, 0.5, true, Relief.NONE, 0));
            cluster.round();
        }

        assertThat(moves()).isEqualTo(moves);
    }

    @Test
    void aStarvedMachineIsRelievedAlthoughItHasFallenBehind() {
        cluster.health.put("n7", Health.RECOVERING);
        cluster.efforts.put("n7", new Effort(1, 1, false, Relief.REPLICAS, 30));
        assertThat(cluster.byNode(_ -> 1)).containsKey("n7");

        cluster.settle();

        assertThat(cluster.byNode(_ -> 1)).doesNotContainKey("n7");
    }

    /** Rounds of five seconds, in which each node's loop is as busy as its work makes it. */
    private void run(int rounds, ToDoubleFunction<String> workPerCore) {
        for (int round = 0; round < rounds; round++) {
            now += 5_000;
            cluster.workByNode()
                    .forEach((node, work) -> efforts.take(node, work / workPerCore.applyAsDouble(node), now));
            cluster.efforts.putAll(efforts.all(now));
            cluster.round();
            efforts.rest(now);
        }
    }

    private int moves() {
        return cluster.tenantMoves + cluster.replicaMoves + cluster.handovers;
    }

    private double busiestOverAverage() {
        var work =
                cluster.workByNode().values().stream().mapToDouble(rate -> rate).summaryStatistics();
        return work.getMax() / work.getAverage();
    }
}
