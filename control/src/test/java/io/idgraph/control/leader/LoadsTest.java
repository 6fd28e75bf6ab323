package io.idgraph.control.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.control.api.NodeMemory;
import io.idgraph.control.api.ShardLoad;
import io.idgraph.control.catalog.Catalog;
import io.idgraph.control.message.NodeLoad;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class LoadsTest {
    @Test
    void aLeapOfPositionsIsNotTakenForLoad() {
        var loads = new Loads(new Catalog());
        loads.take("a", atPosition(0), 0);
        loads.take("a", atPosition(5_000), 5_000);
        double rate = loads.tenants(5_000).get().get(1).eventsPerSecond();
        loads.take("a", atPosition(1L << 40), 10_000);

        assertThat(loads.tenants(10_000).get().get(1).eventsPerSecond())
                .isPositive()
                .isEqualTo(rate);
    }

    private static NodeLoad atPosition(long position) {
        var home = new ShardLoad.TenantLoad(1, 0, 0, position, List.of(1));
        return new NodeLoad(List.of(new ShardLoad(1, 0, List.of(home))), NodeMemory.EMPTY, 0, false, 0, Map.of());
    }
}
