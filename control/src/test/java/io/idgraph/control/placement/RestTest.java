package io.idgraph.control.placement;

import static io.idgraph.control.placement.PaperCluster.GIB;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.control.catalog.Change;
import io.idgraph.control.catalog.ShardEntry;
import io.idgraph.control.placement.Observations.Effort;
import io.idgraph.control.placement.Observations.Relief;
import io.idgraph.platform.LoopIds;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cell of 16 machines with three loops, half full, on hosts that withhold their cores now and then. */
class RestTest {
    private static final int ROUND_SECONDS = 5;

    private final PaperCluster cluster = new PaperCluster();
    private final Efforts efforts = new Efforts();
    private long now;

    @BeforeEach
    void fill() {
        cluster.bytesPerLoop = 5 * GIB;
        cluster.addLargeNodes(16, 3).settle();
        cluster.addTenants(300);
        cluster.catalog.apply(new Change.TenantAsked("t0", 0, 0, 12));
        cluster.settle();
        cluster.setZipfTotals(33e9, 150_000);
        cluster.settle();
        run(120, _ -> false);
        cluster.replicaMoves = 0;
        cluster.handovers = 0;
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void burstsOnEveryMachineMoveFewLeadersAndHardlyAnyData(long seed) {
        var random = new SplittableRandom(seed);
        Map<String, Long> burstEnds = new HashMap<>();

        run(1_800, node -> {
            if (random.nextInt(100) == 0) {
                burstEnds.put(node, now + random.nextLong(10_000, 40_000));
            }
            return now < burstEnds.getOrDefault(node, 0L);
        });

        System.out.printf("%d handovers and %d moves of a replica%n", cluster.handovers, cluster.replicaMoves);
        assertThat(cluster.handovers).isLessThan(260);
        assertThat(cluster.replicaMoves).isLessThan(20);
    }

    @Test
    void aMachineThatWasEmptiedIsNotFilledAgainForHalfAnHour() {
        run(600, "n9"::equals);
        assertThat(replicasOn("n9")).isZero();

        run(1_800, _ -> false);
        assertThat(replicasOn("n9")).isZero();

        run(2_400, _ -> false);
        assertThat(replicasOn("n9")).isGreaterThan(3);
    }

    @Test
    void norIsItGivenTheDataOfAnotherThatHasBeenStarvedAsOften() {
        run(600, "n9"::equals);

        for (int burst = 0; burst < 20; burst++) {
            run(20, "n6"::equals);
            run(15, _ -> false);
            assertThat(replicasOn("n9")).isZero();
        }
    }

    @Test
    void aLostReplicaIsRebuiltOnAnotherMachineThanTheOneThatWasEmptied() {
        run(600, "n9"::equals);
        run(300, _ -> false);

        cluster.health.replaceAll((loop, health) -> LoopIds.nodeOf(loop).equals("n6") ? Health.GONE : health);
        run(60, _ -> false);

        assertThat(replicasOn("n6")).isZero();
        assertThat(replicasOn("n9")).isZero();
    }

    @Test
    void noReplicaMovesForAShortageThatIsOverSoonerThanItsCopy() {
        run(40, "n9"::equals);
        run(120, _ -> false);

        assertThat(cluster.handovers).isPositive();
        assertThat(cluster.replicaMoves).isZero();
    }

    @Test
    void aShardThatStarvesWhoeverLeadsItIsHandedOnEverMoreRarely() {
        int shard = cluster.tenant("t1").home();
        int changes = 0;
        for (int round = 0; round < 600 / ROUND_SECONDS; round++) {
            String leader = cluster.leaders.get(shard);
            run(ROUND_SECONDS, LoopIds.nodeOf(leader)::equals);
            changes += leader.equals(cluster.leaders.get(shard)) ? 0 : 1;
        }
        assertThat(changes).isBetween(1, 20);
    }

    @Test
    void aBusyHomeGetsItsShardAndLoopsToItselfAndKeepsThemOverNight() {
        int home = cluster.tenant("t0").home();
        List<String> loops = cluster.catalog.group(home).replicas();
        String leader = cluster.leaders.get(home);
        int slices = cluster.tenant("t0").wantedShards().size();

        for (double rate : List.of(225_000.0, 1_000.0)) {
            cluster.tenantRates.put("t0", rate);
            run(300, _ -> false);

            assertThat(cluster.tenant("t0").home()).isEqualTo(home);
            assertThat(cluster.tenant("t0").wantedShards()).hasSize(slices);
            assertThat(cluster.observe().bytesOf(home)).isZero();
            assertThat(cluster.catalog.group(home).replicas()).isEqualTo(loops);
            assertThat(cluster.leaders).containsEntry(home, leader);
            assertThat(loops).allMatch(loop -> cluster.byNode(_ -> 1).get(loop) == 1);
        }
    }

    @Test
    void aBusyTenantWithASliceOnEveryShardGetsOneMoreShard() {
        cluster.catalog.apply(new Change.TenantAsked("t0", 0, 0, 59));
        cluster.settle();

        cluster.tenantRates.put("t0", 225_000.0);
        cluster.settle();

        assertThat(cluster.tenant("t0").wantedShards())
                .hasSize(59)
                .doesNotContain(cluster.tenant("t0").home());
    }

    @Test
    void aSpreadTenantsHomeStaysWhereItIsWhenItsLoopsAreHot() {
        cluster.catalog.apply(new Change.TenantAsked("t7", 0, 0, 4));
        cluster.tenantRates.put("t7", 8_000.0);
        cluster.settle();
        int home = cluster.tenant("t7").home();

        for (int round = 0; round < 30; round++) {
            cluster.catalog
                    .group(home)
                    .replicas()
                    .forEach(loop -> cluster.efforts.put(loop, new Effort(0.9, 0.3, true, Relief.NONE, 0)));
            cluster.round();
        }

        assertThat(cluster.tenant("t7").home()).isEqualTo(home);
    }

    private void run(int seconds, Predicate<String> isStarved) {
        for (int round = 0; round < seconds / ROUND_SECONDS; round++) {
            now += ROUND_SECONDS * 1_000;
            for (String loop : cluster.health.keySet()) {
                efforts.take(loop, 0.5, now);
                if (LoopIds.isFirst(loop) && isStarved.test(loop)) {
                    efforts.noteStarved(loop, now);
                }
            }
            cluster.efforts.putAll(efforts.all(now));
            cluster.round();
            efforts.rest(now);
        }
    }

    private long replicasOn(String node) {
        return cluster.catalog.openShards().stream()
                .map(ShardEntry::replicas)
                .flatMap(List::stream)
                .filter(loop -> LoopIds.nodeOf(loop).equals(node))
                .count();
    }
}
