package io.idgraph.node;

import static io.idgraph.node.TestCluster.link;
import static io.idgraph.node.TestCluster.operator;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cluster.api.IdentityService;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.table.Stash;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** With tiny settings, a small star's block is an epoch whose writes leave the heap, and meet many checkpoints. */
class LargeEpochTest {
    private static final String HUB = "device:" + "hub-".repeat(20);
    private static final List<String> COOKIES = IntStream.range(0, 300)
            .mapToObj(i -> "cookie:" + "long-".repeat(20) + i)
            .toList();

    private final TestCluster cluster = new TestCluster(TestCluster.TINY);

    @Test
    void itsWritesAreFreedThoughNoEpochFollows() {
        TenantEntry tenant = cluster.put("t", 4);
        cluster.world.runFor(10_000);
        cluster.write(
                "n0",
                tenant,
                COOKIES.stream().map(cookie -> link(1, HUB, cookie)).toArray(Event[]::new));
        cluster.world.runFor(10_000);
        long before = Stash.bytesInProcess();

        cluster.write("n0", tenant, operator(Op.BLOCK, "b", 2, HUB));
        cluster.world.runFor(20_000);

        assertThat(Stash.bytesInProcess()).isLessThanOrEqualTo(before);
    }

    @ParameterizedTest
    @ValueSource(ints = {10, 40, 150, 400, 1000})
    void itReachesEverySliceThoughAllNodesAreKilledMeanwhile(int killedAfterMillis) {
        TenantEntry tenant = cluster.put("t", 4);
        cluster.world.runFor(10_000);
        cluster.write(
                "n0",
                tenant,
                COOKIES.stream().map(cookie -> link(1, HUB, cookie)).toArray(Event[]::new));
        Event block = operator(Op.BLOCK, "b", 2, HUB);

        cluster.service("n0").write(tenant, "", EventBatch.of(List.of(block)));
        cluster.world.runFor(killedAfterMillis);
        cluster.nodeMachines().forEach(machine -> machine.kill());
        cluster.startStopped();
        cluster.world.runFor(20_000);
        cluster.write("n1", tenant, block);

        assertThat(cluster.resolve("n2", tenant, IdentityService.LATEST, COOKIES.toArray(String[]::new))
                        .profiles())
                .hasSameSizeAs(COOKIES)
                .allMatch(profile -> profile.size() == 1);
    }
}
