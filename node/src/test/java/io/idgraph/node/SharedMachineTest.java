package io.idgraph.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.idgraph.control.api.StallReport;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.rpc.Failure;
import io.idgraph.simulated.Machine;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What follows from a node's loops having one machine. */
class SharedMachineTest {
    private static final long AMPLE = 4L << 30;

    @Test
    void aMachineHasOneVoiceOnTheTimeHoweverManyLoopsItRuns() {
        var cluster = new TestCluster(NodeSettings.defaults(), AMPLE, 3, node -> node.equals("n0") ? 6 : 1);
        cluster.world.machine("n0").jumpWallClock(3_600_000);
        cluster.world.runFor(10_000);

        for (String loop : List.of("n0", "n0~1", "n0~5", "n1", "n2")) {
            assertThat(cluster.node(loop).health().nowMillis())
                    .as(loop)
                    .isCloseTo(cluster.world.machine("n1").wallMillis(), within(100L));
        }
    }

    @Test
    void loopsThatHearOnlyEachOtherAreCutOff() {
        var cluster = new TestCluster(NodeSettings.defaults(), AMPLE, 3, _ -> 3);
        cluster.world.network().isolate(List.of("n0"));
        cluster.world.runFor(1_500);

        assertThat(cluster.world.runUntil(
                        () -> Stream.of("n0", "n0~1", "n0~2")
                                .anyMatch(loop -> !cluster.node(loop).health().isCutOff()),
                        10_000))
                .isFalse();
    }

    @Test
    void aBrokenLinkIsPassedThroughAThirdMachineAndNotASiblingLoop() {
        var cluster = new TestCluster(NodeSettings.defaults(), AMPLE, 3, _ -> 3);
        List<TenantEntry> tenants =
                IntStream.range(0, 9).mapToObj(i -> cluster.put("t" + i, 1)).toList();
        cluster.world.runFor(20_000);
        cluster.world.network().cut("n0", "n1");

        for (String loop : List.of("n0", "n0~1", "n0~2", "n1", "n1~1", "n1~2")) {
            tenants.forEach(tenant -> assertThat(cluster.write(loop, tenant, TestCluster.link(1, "login:a", "cookie:b"))
                            .count())
                    .isOne());
        }
    }

    @Test
    void afterAPowerLossOneWordForEachNodeReopensAllItsLoops() {
        var cluster = new TestCluster(NodeSettings.defaults(), AMPLE, 3, _ -> 3);
        List<TenantEntry> tenants =
                IntStream.range(0, 9).mapToObj(i -> cluster.put("t" + i, 1)).toList();
        cluster.nodeMachines().forEach(Machine::losePower);
        cluster.start("n0");
        cluster.start("n1");
        cluster.world.runFor(15_000);
        StallReport report = cluster.world.await(cluster.administration("n0~1").stalls(), TestCluster.CALL_MILLIS);
        assertThat(report.stalls())
                .isNotEmpty()
                .allMatch(stall -> stall.explanation().matches("[^~]*idgraph vouch (n0 n1|n1 n0)"));

        cluster.world.await(cluster.administration("n0~1").vouch(List.of("n0", "n1")), TestCluster.CALL_MILLIS);
        cluster.world.runFor(10_000);

        tenants.forEach(tenant -> assertThat(cluster.write("n1~2", tenant, TestCluster.link(1, "login:a", "cookie:b"))
                        .count())
                .isOne());
    }

    @Test
    void oneLoopMayFillTheMemoryAndAllTogetherStayWithinIt() {
        long memory = 24 << 20;
        var cluster = new TestCluster(NodeSettings.defaults(), memory, 3, _ -> 3);
        List<TenantEntry> others =
                IntStream.range(0, 8).mapToObj(i -> cluster.put("t" + i, 1)).toList();
        fill(cluster, cluster.put("large", 1));
        assertThat(heldByLoops(cluster).max().orElseThrow()).isGreaterThan(memory / 2);

        others.forEach(tenant -> fill(cluster, tenant));
        assertThat(heldByLoops(cluster).sum()).isLessThan(memory * 85 / 100);
    }

    private static LongStream heldByLoops(TestCluster cluster) {
        return Stream.of("n0", "n0~1", "n0~2").mapToLong(cluster::graphBytes);
    }

    private static void fill(TestCluster cluster, TenantEntry tenant) {
        for (int round = 0; round < 1_000; round++) {
            String prefix = "Z_".repeat(40) + round + "_";
            EventBatch batch = EventBatch.of(IntStream.range(0, 1_000)
                    .mapToObj(i -> TestCluster.link(1, "login:" + prefix + i, "cookie:" + prefix + i))
                    .toList());
            if (cluster.failureOf("n0", service -> service.write(tenant, "", batch)) == Failure.OVERLOADED) {
                cluster.world.runFor(1_000);
                return;
            }
            cluster.world.runFor(100);
        }
        throw new AssertionError(tenant.name() + " was never refused");
    }
}
