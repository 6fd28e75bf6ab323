package io.idgraph.control.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.control.api.TenantEntry;
import io.idgraph.control.catalog.Change;
import io.idgraph.control.catalog.TenantRecord;
import io.idgraph.control.placement.Observations.Effort;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** 2,400 tenants of Zipf sizes on 18 machines. The 24 largest are spread. */
class LoadBalanceTest {
    private final PaperCluster cluster = new PaperCluster();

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
        cluster.health.keySet().forEach(node -> cluster.efforts.put(node, new Effort(0.6, 1)));
        double before = busiestOverAverage();

        int rounds = cluster.settle();

        System.out.printf(
                "The busiest node had %.2f times the average work, and after %d moves in %d rounds %.2f%n",
                before, cluster.tenantMoves - 24, rounds, busiestOverAverage());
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
        var efforts = new Efforts();
        DoubleSummaryStatistics busy = null;
        int movesBefore = 0;
        for (int round = 0; round < 90; round++) {
            busy = new DoubleSummaryStatistics();
            for (var node : cluster.workByNode().entrySet()) {
                double share = node.getValue() / (node.getKey().equals("n7") ? 100_000 : 200_000);
                efforts.take(node.getKey(), share, 5_000L * round);
                busy.accept(share);
            }
            cluster.efforts.putAll(efforts.all());
            cluster.round();
            movesBefore = round < 60 ? cluster.tenantMoves + cluster.replicaMoves : movesBefore;
        }

        assertThat(busy.getMax() / busy.getAverage()).isLessThan(1.45);
        assertThat(cluster.tenantMoves + cluster.replicaMoves - movesBefore).isLessThan(5);
        System.out.printf(
                "After 90 rounds, the busiest node is %.2f times as busy as the average; %d moves%n",
                busy.getMax() / busy.getAverage(), movesBefore - 24);
    }

    private double busiestOverAverage() {
        var work =
                cluster.workByNode().values().stream().mapToDouble(rate -> rate).summaryStatistics();
        return work.getMax() / work.getAverage();
    }
}
