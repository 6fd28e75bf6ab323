package io.idgraph.cluster;

import static io.idgraph.cluster.TestCluster.link;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.control.api.TenantEntry;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MoveConsentTest {
    private final TestCluster cluster = new TestCluster(TestCluster.TINY);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void nothingIsMovedToAShardThatDoesNotAnswer(boolean onlyTheHome) {
        TenantEntry tenant = cluster.put("shop", 1);
        int dead = tenant.home() % 4 + 1;
        cluster.write("n0", tenant, link(1, "login:ada", "cookie:laptop"));
        cluster.starve(_ -> true, group -> group == dead);
        cluster.world.runFor(5_000);

        cluster.wish(tenant, dead, List.of(onlyTheHome ? tenant.home() : dead));
        cluster.world.runFor(5_000);

        for (int i = 0; i < 20; i++) {
            cluster.write("n1", tenant, link(2, "login:" + i, "cookie:" + i));
        }
        cluster.starve(_ -> false, _ -> false);
        assertThat(cluster.world.runUntil(
                        () -> cluster.administration("n0").cachedTenant("shop").home() == dead, 120_000))
                .isTrue();
    }
}
