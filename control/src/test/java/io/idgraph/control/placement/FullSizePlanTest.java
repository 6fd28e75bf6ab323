package io.idgraph.control.placement;

import static io.idgraph.control.placement.PaperCluster.GIB;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.control.api.TenantEntry;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** 2,400 tenants grow to 3 billion identifiers of 90 bytes and 3 million events a second, then machines fail. */
@Tag("long")
class FullSizePlanTest {
    private static final double BYTES = 3e9 * 90;
    private static final double EVENTS_PER_SECOND = 3e6;
    private static final int GROWTH_ROUNDS = 40;

    private final PaperCluster cluster = new PaperCluster();

    @ParameterizedTest
    @CsvSource({"200, 2", "400, 1", "1000, 1"})
    void theTargetFitsAndComesToRest(int nodes, int cores) {
        double roomBytes = 0.7 * cores * 4 * GIB;
        cluster.addNodes(nodes, cores, "a", "b", "c", "d", "e").settle();
        cluster.addTenants(2_400);
        double fullest = 0;
        for (int round = 1; round <= GROWTH_ROUNDS; round++) {
            cluster.setZipfTotals(BYTES * round / GROWTH_ROUNDS, EVENTS_PER_SECOND);
            fullest = Math.max(fullest, fullestNodeBytes());
            cluster.round();
        }
        cluster.settle();
        TenantEntry largest = cluster.tenant("t0");
        long spread = cluster.catalog.tenants().stream()
                .filter(tenant -> tenant.entry().wantedShards().size() > 1)
                .count();
        System.out.printf(
                "%d nodes: fullest %.0f%% of memory (%.0f%% at worst), %d spread tenants, %d slices in the largest;"
                        + " %d replica moves, %d tenant moves, %d handovers; cells of %s%n",
                nodes,
                70 * fullestNodeBytes() / roomBytes,
                70 * fullest / roomBytes,
                spread,
                largest.wantedShards().size(),
                cluster.replicaMoves,
                cluster.tenantMoves,
                cluster.handovers,
                cluster.cells().values().stream().map(List::size).sorted().toList());
        assertInCells();
        assertThat(fullest).isLessThan(roomBytes);
        assertThat(spread).isLessThan(30);
        assertThat(cluster.observe().bytesOf(largest.home())).isLessThan(GIB / 100);
        assertThat(cluster.orderingByNode().get(cluster.leaders.get(largest.home())))
                .isLessThan(1.02 * cluster.tenantRates.get("t0"));

        assertNoiseDiesDown();
        for (int node = 0; node < nodes; node += 10) {
            cluster.health.put("n" + node, Health.GONE);
        }
        cluster.settle();
        assertThat(cluster.bytesByNode()).hasSize(nodes - nodes / 10);
        assertThat(fullestNodeBytes()).isLessThan(roomBytes);
    }

    /** Noise may uncover a few moves that were nearly worthwhile, but must not keep things moving. */
    private void assertNoiseDiesDown() {
        cluster.noise = 0.1;
        movesIn(15);
        int late = movesIn(15);
        assertThat(late).isLessThan(cluster.catalog.openShards().size() / 50);
        cluster.noise = 0;
    }

    private void assertInCells() {
        assertThat(cluster.catalog.tenants())
                .allSatisfy(
                        tenant -> assertThat(cluster.cellsOf(tenant.entry())).hasSize(1));
    }

    private int movesIn(int rounds) {
        int before = cluster.replicaMoves + cluster.tenantMoves + cluster.handovers;
        for (int round = 0; round < rounds; round++) {
            cluster.round();
        }
        return cluster.replicaMoves + cluster.tenantMoves + cluster.handovers - before;
    }

    private double fullestNodeBytes() {
        return Collections.max(cluster.bytesByNode().values());
    }
}
