package io.idgraph.node;

import static io.idgraph.node.TestCluster.link;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cluster.api.IdentityService;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.rpc.Failure;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MoveConsentTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void nothingIsMovedToAShardThatDoesNotAnswer(boolean onlyTheHome) {
        var cluster = new TestCluster(TestCluster.TINY);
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

    @Test
    void aFullTenantMovesBetweenShardsThatShareItsNodes() {
        var cluster = new TestCluster(NodeSettings.defaults(), 8 << 20);
        TenantEntry tenant = cluster.put("shop", 1);
        int target = tenant.home() % 4 + 1;
        for (int part = 0; part < 2_000 && cluster.failureOf("n0", write(tenant, part)) == null; part++) {
            cluster.world.runFor(100);
        }
        cluster.world.runFor(1_000);
        long full = cluster.graphBytes("n0");
        assertThat(cluster.failureOf("n0", write(tenant, -1))).isEqualTo(Failure.OVERLOADED);

        cluster.moveHome(tenant, target, List.of(target));

        assertThat(cluster.node("n0").loads())
                .filteredOn(load -> load.shard() == target)
                .singleElement()
                .satisfies(load -> assertThat(load.bytes()).isGreaterThan(full * 9 / 10));
    }

    private static Function<IdentityService, CompletableFuture<?>> write(TenantEntry tenant, int part) {
        List<Event> events = IntStream.range(0, 50)
                .mapToObj(i -> link(1, "cookie:" + part + "-" + i + "-".repeat(400)))
                .toList();
        return service -> service.write(tenant, "", EventBatch.of(events));
    }
}
