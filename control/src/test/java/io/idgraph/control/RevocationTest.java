package io.idgraph.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.control.api.KeyHash;
import io.idgraph.control.api.KeyScope;
import io.idgraph.simulated.NetworkConditions;
import java.util.List;
import org.junit.jupiter.api.Test;

class RevocationTest {
    private static final List<String> NODES = List.of("n0", "n1", "n2", "n3", "n4");

    @Test
    void lostMessagesDoNotLeaveARevokedKeyWorking() {
        BareCluster cluster = new BareCluster(1).up(NODES.size());
        cluster.ensureTenant("n0", "shop", 1);
        for (int i = 0; i < 100; i++) {
            KeyHash key = KeyHash.of("key " + i);
            cluster.world.network().setConditions(NetworkConditions.HEALTHY);
            cluster.ask("n1", admin -> admin.createKey("shop", key, KeyScope.READ, ""));
            cluster.world.runFor(1500);
            cluster.world.network().setConditions(NetworkConditions.FLAKY);

            cluster.ask("n3", admin -> admin.revokeKey("shop", key.id()));

            assertThat(NODES)
                    .allMatch(node -> cluster.control(node).administration().cachedKey(key) == null);
        }
    }
}
