package io.idgraph.node;

import static io.idgraph.node.TestCluster.link;
import static io.idgraph.node.TestCluster.operator;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.control.api.Levels;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.Op;
import io.idgraph.platform.Network;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Futures;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One of three nodes receives entries at a fraction of the rate at which a busy tenant sends them. */
@Tag("long")
class PacedShardTest {
    private static final int SLOW_BYTES_PER_MILLI = 250;

    private TestCluster cluster;
    private long linkFreeAt;

    @ParameterizedTest
    @CsvSource({"LINK, 1, 3", "UNLINK, 1, 3", "LINK, 2, 3", "LINK, 1, 2", "UNLINK, 1, 2", "LINK, 2, 2"})
    void theBusyTenantIsRefusedAtOnceAndItsNeighbourNeverWaits(Op op, int partitions, int level) {
        cluster = new TestCluster(
                1, NodeSettings.defaults(), _ -> 4L << 30, 3, _ -> 1, _ -> new Levels(Levels.SECOND, level));
        TenantEntry busy = cluster.put("busy", partitions);
        TenantEntry created = cluster.put("quiet", 1);
        cluster.world.runFor(5_000);
        cluster.moveHome(created, busy.home(), List.of(busy.home()));
        TenantEntry quiet = cluster.call("n0", service -> service.tenant("quiet"));
        String leader = cluster.lastingLeaderOfHome(busy);
        String slow = leader.equals("n2") ? "n1" : "n2";
        slowDown(slow);
        var batch = EventBatch.of(IntStream.range(0, 100)
                .mapToObj(
                        i -> operator(op, "e" + i, 1, "login:" + i + "~".repeat(400), "cookie:" + i + "~".repeat(400)))
                .toList());

        Set<Failure> failures = new HashSet<>();
        Set<String> reasons = new HashSet<>();
        boolean hasCaughtUp = false;
        for (int i = 0; i < 3_000 && !hasCaughtUp; i++) {
            Futures.whenDone(cluster.service(leader).write(busy, "", batch), (_, error) -> {
                if (error != null) {
                    failures.add(error.failure());
                    reasons.add(error.getMessage());
                }
            });
            if (i % 10 == 0) {
                long began = cluster.world.millis();
                cluster.write(leader, quiet, link(1, "cookie:" + i));
                if (op == Op.LINK && partitions == 1) {
                    cluster.write(leader, busy, operator(Op.UNLINK, "urgent" + i, 1, "login:a", "cookie:a"));
                }
                assertThat(cluster.world.millis() - began).isLessThan(400);
            }
            cluster.world.runFor(100);
            hasCaughtUp = !failures.isEmpty()
                    && cluster.node(slow).replicas().group(busy.home()).stalenessMillis() < 8_000;
        }

        assertThat(failures).containsExactly(Failure.OVERLOADED);
        assertThat(hasCaughtUp).isTrue();
        assertThat(reasons.stream().anyMatch(reason -> reason.contains("is behind")))
                .as("whether the gateway has handed writes back, which takes the shard's grants")
                .isEqualTo(level > Levels.SECOND);
    }

    private void slowDown(String node) {
        cluster.world.network().setFilter(sent -> {
            if (!sent.to().equals(node) || sent.lane() != Network.Lane.REPLICATION || sent.bytes().length < 20_000) {
                return true;
            }
            boolean isFree = cluster.world.millis() >= linkFreeAt;
            linkFreeAt = isFree ? cluster.world.millis() + sent.bytes().length / SLOW_BYTES_PER_MILLI : linkFreeAt;
            return isFree;
        });
    }
}
