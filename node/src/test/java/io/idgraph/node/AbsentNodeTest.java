package io.idgraph.node;

import static io.idgraph.node.TestCluster.link;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.platform.LoopIds;
import io.idgraph.rpc.Failure;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Node n2 has far less memory than its peers, and must hold whatever they take while it is away. */
class AbsentNodeTest {
    private static final long SMALL_BYTES = 20 << 20;

    private TestCluster cluster;
    private TenantEntry shop;
    private int batches;

    @ParameterizedTest
    @CsvSource({"true, 1", "false, 1", "true, 2", "false, 2"})
    void itIsNotFilledPastItsLimit(boolean isFullBefore, int loops) {
        start(loops);
        if (isFullBefore) {
            fill();
        }
        cluster.world.machine("n2").kill();
        cluster.world.runFor(5_000);

        fill();
        cluster.start("n2");
        fill();

        assertThat(bytesOnSmallNode(loops)).isBetween(SMALL_BYTES / 5, SMALL_BYTES / 5 * 4);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void norAfterItsPeersHaveRestarted(int loops) {
        start(loops);
        cluster.nodeMachines().forEach(machine -> machine.kill());
        cluster.start("n0");
        cluster.start("n1");
        cluster.world.runFor(15_000);
        fill();
        cluster.start("n2");
        fill();

        assertThat(bytesOnSmallNode(loops)).isBetween(SMALL_BYTES / 5, SMALL_BYTES / 5 * 4);
    }

    @Test
    void aNewLeaderKnowsThatItIsFull() {
        start(1);
        fill();
        cluster.world.machine("n2").kill();
        cluster.world.runFor(5_000);
        String leader = cluster.leaderOfHome(shop);
        String next = leader.equals("n0") ? "n1" : "n0";

        cluster.node(leader).replicas().group(shop.home()).transferLeadership(next);

        assertThat(cluster.world.runUntil(cluster.node(next).replicas().group(shop.home())::isLeader, 5_000))
                .isTrue();
        assertThat(write(shop)).isEqualTo(Failure.OVERLOADED);
    }

    @Test
    void roomThatIsMadeMeanwhileCanBeUsed() {
        start(1);
        TenantEntry neighbour = cluster.put("neighbour", 1);
        for (int i = 0; i < 60; i++) {
            assertThat(write(neighbour)).isNull();
        }
        fill();
        cluster.world.machine("n2").kill();
        cluster.world.runFor(5_000);
        assertThat(write(shop)).isEqualTo(Failure.OVERLOADED);

        cluster.call("n0", service -> service.deleteTenant("neighbour"));
        cluster.world.runFor(10_000);

        assertThat(write(shop)).isNull();
    }

    private long bytesOnSmallNode(int loops) {
        return IntStream.range(0, loops)
                .mapToLong(i -> cluster.graphBytes(LoopIds.of("n2", i)))
                .sum();
    }

    private void start(int loops) {
        cluster = new TestCluster(
                NodeSettings.defaults(), node -> node.equals("n2") ? SMALL_BYTES : 4 * SMALL_BYTES, 3, _ -> loops);
        shop = cluster.put("shop", 1);
    }

    /** Until it has been refused for four seconds. */
    private void fill() {
        for (int refused = 0; refused < 40; cluster.world.runFor(100)) {
            Failure failure = write(shop);
            assertThat(failure).isIn(null, Failure.OVERLOADED);
            refused = failure == null ? 0 : refused + 1;
        }
    }

    private Failure write(TenantEntry tenant) {
        int number = batches++;
        var batch = EventBatch.of(IntStream.range(0, 100)
                .mapToObj(i -> "cookie:" + number + "-" + i + "~".repeat(470))
                .map(cookie -> link(1, cookie + "a", cookie + "b"))
                .toList());
        return cluster.failureOf("n0", service -> service.write(tenant, "", batch));
    }
}
