package io.idgraph.node;

import static io.idgraph.node.TestCluster.link;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cluster.history.HistoryRequest;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.event.Event;
import io.idgraph.simulated.Machine;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A cold file is lost while the blocks still have its records, and a later file exists. */
class RecentColdFileTest {
    private final TestCluster cluster = new TestCluster(NodeSettings.defaults().withLogOf(256_000));
    private final TenantEntry shop = cluster.put("shop", 1);
    private int cookies;

    @Test
    void itIsFetchedFromThePeers() {
        String name = "cold-changes-" + shop.home() + "-";
        while (!cluster.nodeMachines().stream()
                .allMatch(machine -> machine.drive().fileNames().contains(name + 2))) {
            assertThat(cookies).as("cookies without a second cold file").isLessThan(100_000);
            write();
        }
        for (Machine machine : cluster.nodeMachines()) {
            machine.kill();
            machine.drive().corrupt(name + 1, 10);
            cluster.startStopped();
            cluster.world.runFor(10_000);
        }
        for (int filed = cookies; cookies < 2 * filed; ) {
            write();
        }

        assertThat(cluster.call("n0", service -> service.historyStarts(shop)).after(HistoryRequest.Feed.CHANGES))
                .isZero();
        assertThat(cluster.call("n0", service -> service.changes(shop, 0, 1)).size())
                .isOne();
    }

    private void write() {
        cluster.write(
                "n0",
                shop,
                Stream.generate(() -> link(3, "cookie:" + cookies++ + "~".repeat(480)))
                        .limit(200)
                        .toArray(Event[]::new));
        cluster.world.runFor(100);
    }
}
