package io.idgraph.node;

import static io.idgraph.node.TestCluster.link;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cluster.history.LogEntry;
import io.idgraph.cluster.shard.ShardSettings;
import io.idgraph.control.api.ControlSettings;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.platform.GroupCommit;
import io.idgraph.replication.ReplicationSettings;
import io.idgraph.rpc.Futures;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RepairOrderTest {
    /** Any write keeps the beat on, which spaces a spread tenant's epochs. */
    private final TestCluster cluster = new TestCluster(new NodeSettings(
            ReplicationSettings.defaults(),
            ControlSettings.defaults(),
            ShardSettings.defaults(),
            new GroupCommit.Settings(10, 1)));

    @Test
    void noRepairIsLoggedAfterRepairsWereSwitchedOff() {
        TenantEntry tenant = cluster.put("t", 2);
        cluster.world.runFor(5_000);
        for (int round = 0; round < 40; round++) {
            String hub = "device:kiosk" + round;
            setRepair(true);
            cluster.write(
                    "n0",
                    tenant,
                    IntStream.range(0, 30)
                            .mapToObj(i -> link(1, hub, "login:" + hub + i))
                            .toArray(Event[]::new));
            for (long end = cluster.world.millis() + 5L * round;
                    cluster.world.millis() < end;
                    cluster.world.runFor(5)) {
                Futures.detach(cluster.service("n1").write(tenant, "", EventBatch.of(List.of(link(1, "cookie:a")))));
            }
            long off = setRepair(false);
            cluster.world.runFor(200);

            assertThat(cluster.log("n0", tenant, off, 1000)).noneMatch(RepairOrderTest::isBlock);
        }
        assertThat(cluster.log("n0", tenant, 0, 10_000)).anyMatch(RepairOrderTest::isBlock);
    }

    private static boolean isBlock(LogEntry entry) {
        return entry instanceof LogEntry.OfEvent saved && saved.event().op() == Op.BLOCK;
    }

    private long setRepair(boolean on) {
        cluster.call("n0", service -> service.putTenant("t", new PolicyChange(null, null, null, on, null, null)));
        TenantEntry tenant = cluster.call("n0", service -> service.tenant("t"));
        return cluster.log("n0", tenant, 0, 10_000).stream()
                .filter(LogEntry.OfPolicy.class::isInstance)
                .toList()
                .getLast()
                .position();
    }
}
