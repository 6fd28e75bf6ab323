package io.idgraph.node;

import static io.idgraph.node.TestCluster.link;
import static io.idgraph.node.TestCluster.operator;
import static org.assertj.core.api.Assertions.assertThat;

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

    private final TestCluster cluster = new TestCluster(NodeSettings.defaults());
    private long linkFreeAt;

    @ParameterizedTest
    @CsvSource({"LINK, 1", "UNLINK, 1", "LINK, 2"})
    void theBusyTenantIsRefusedAtOnceAndItsNeighbourNeverWaits(Op op, int partitions) {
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
        boolean hasCaughtUp = false;
        for (int i = 0; i < 3_000 && !hasCaughtUp; i++) {
            Futures.whenDone(cluster.service(leader).write(busy, "", batch), (_, error) -> {
                if (error != null) {
                    failures.add(error.failure());
                }
            });
            if (i % 10 == 0) {
                long began = cluster.world.millis();
                cluster.write(leader, quiet, link(1, "cookie:" + i));
                assertThat(cluster.world.millis() - began).isLessThan(400);
            }
            cluster.world.runFor(100);
            hasCaughtUp = !failures.isEmpty()
                    && cluster.node(slow).replicas().group(busy.home()).stalenessMillis() < 8_000;
        }

        assertThat(failures).containsExactly(Failure.OVERLOADED);
        assertThat(hasCaughtUp).isTrue();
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
