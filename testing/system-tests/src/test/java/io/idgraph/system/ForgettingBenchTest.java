package io.idgraph.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

@Tag("long")
@ExtendWith(SharedCluster.class)
class ForgettingBenchTest {
    @Test
    void everyPersonIsErasedWhole() {
        SharedCluster.newTenant("leavers0", Map.of("partitions", 3));
        SharedCluster.newTenant("leavers1", Map.of());

        assertThat(bench("erasures --rate 100 --tenants 2 --tenant-prefix leavers"))
                .contains("\"erasures\":200,", "\"correct\":true");
    }

    @Test
    void churnGivesTheSizesOverTime() {
        assertThat(bench("churn --rate 400")).contains("\"node_graph_mib\":[", "\"correct\":true");
    }

    private static String bench(String traffic) {
        return Run.onSharedCluster(("bench --seconds 2 --traffic " + traffic).split(" ", -1))
                .succeeded()
                .out();
    }
}
