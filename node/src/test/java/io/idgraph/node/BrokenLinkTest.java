package io.idgraph.node;

import static io.idgraph.node.TestCluster.link;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.result.Status;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BrokenLinkTest {
    @ParameterizedTest
    @CsvSource({"n0, n1, 1", "n0, n2, 1", "n1, n2, 1", "n0, n1, 4", "n0, n2, 4", "n1, n2, 4"})
    void everyNodeTakesWritesWhileTwoCannotReachEachOther(String one, String other, int partitions) {
        var cluster = new TestCluster(TestCluster.TINY);
        TenantEntry tenant = cluster.put("shop", partitions);
        cluster.world.runFor(30_000);
        cluster.world.network().cut(one, other);

        for (int i = 0; i < 30; i++) {
            String node = List.of("n0", "n1", "n2").get(i % 3);
            assertThat(cluster.write(node, tenant, link(i, "login:a", "cookie:c" + i))
                            .status(0))
                    .isEqualTo(Status.APPLIED);
            cluster.world.runFor(500);
        }
    }
}
