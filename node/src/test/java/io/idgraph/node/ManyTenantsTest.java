package io.idgraph.node;

import static io.idgraph.node.TestCluster.link;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cluster.api.IdentityService;
import io.idgraph.control.api.ShardLoad;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Futures;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ManyTenantsTest {
    private static final PolicyChange NO_CHANGE = new PolicyChange(null, null, null, null, null, null);
    private static final int TENANTS = 5_000;
    private static final int SEQUENCERS_KEPT = 4 * 1_024;

    @Test
    void emptyTenantsFillANodeAndMoreAreThenRefused() {
        var cluster = new TestCluster(NodeSettings.defaults(), 2 << 20);
        int made = 0;
        Failure failure = null;
        while (failure == null && made < 1_000) {
            String name = "t" + made++;
            failure = cluster.failureOf("n0", service -> service.putTenant(name, NO_CHANGE));
        }
        TenantEntry first = cluster.call("n0", service -> service.tenant("t0"));

        assertThat(failure).isEqualTo(Failure.OVERLOADED);
        assertThat(cluster.failureOf("n0", service -> service.write(first, "", pair())))
                .isEqualTo(Failure.OVERLOADED);
        assertThat(cluster.failureOf("n0", service -> service.putTenant("t0", NO_CHANGE)))
                .isNull();
    }

    @Test
    void idleTenantsLoseTheirSequencersAndStillWriteAndMove() {
        var cluster = new TestCluster(NodeSettings.defaults());
        IdentityService service = cluster.service("n0");
        cluster.world.runFor(10_000);
        forAll(cluster, name -> service.putTenant(name, NO_CHANGE));
        cluster.world.runFor(5_000);
        assertThat(sequencers(cluster)).isEqualTo(SEQUENCERS_KEPT);

        forAll(cluster, name -> service.tenant(name).thenCompose(tenant -> service.write(tenant, "", pair())));
        assertThat(sequencers(cluster)).isEqualTo(TENANTS);
        cluster.world.runFor(65_000);
        assertThat(sequencers(cluster)).isEqualTo(SEQUENCERS_KEPT);

        for (int i = 0; i < TENANTS; i += 499) {
            TenantEntry tenant = cluster.administration("n0").cachedTenant("t" + i);
            int next = tenant.home() % 4 + 1;
            cluster.moveHome(tenant, next, List.of(next));
            cluster.write("n1", tenant, link(2, "login:ada", "cookie:later"));
            assertThat(cluster.resolve("n2", tenant, IdentityService.LATEST, "login:ada")
                            .profiles()
                            .getFirst()
                            .size())
                    .isEqualTo(3);
        }
    }

    @Test
    void reportsNameAFewOfThemAndTheLargestButCountAll() {
        var cluster = new TestCluster(NodeSettings.defaults());
        IdentityService service = cluster.service("n0");
        cluster.world.runFor(10_000);
        forAll(cluster, name -> service.putTenant(name, NO_CHANGE));
        assertThat(reports(cluster)).flatMap(ShardLoad::tenants).isEmpty();

        forAll(cluster, name -> service.tenant(name).thenCompose(tenant -> service.write(tenant, "", pair())));
        TenantEntry large = cluster.put("large", 1);
        cluster.write(
                "n0",
                large,
                IntStream.range(0, 1_000)
                        .mapToObj(i -> link(1, "login:user-" + i, "cookie:browser-" + i))
                        .toArray(Event[]::new));
        TenantEntry spread = cluster.put("spread", 2);
        cluster.world.runFor(20_000);

        assertThat(reports(cluster))
                .flatMap(ShardLoad::tenants)
                .map(ShardLoad.TenantLoad::tenant)
                .hasSizeLessThan(TENANTS / 2)
                .contains(large.id(), spread.id());
        assertThat(reports(cluster))
                .map(ShardLoad::size)
                .containsExactlyInAnyOrderElementsOf(
                        cluster.node("n0").loads().stream().map(ShardLoad::size).toList());
    }

    private static List<ShardLoad> reports(TestCluster cluster) {
        return Stream.of("n0", "n1", "n2")
                .map(cluster::node)
                .flatMap(node ->
                        node.reportedLoads(shard -> node.replicas().group(shard).isLeader()).stream())
                .toList();
    }

    private static void forAll(TestCluster cluster, Function<String, CompletableFuture<?>> call) {
        for (int from = 0; from < TENANTS; from += 500) {
            List<CompletableFuture<?>> calls = IntStream.range(from, from + 500)
                    .<CompletableFuture<?>>mapToObj(i -> call.apply("t" + i))
                    .toList();
            cluster.world.await(Futures.all(calls), TestCluster.CALL_MILLIS);
        }
    }

    private static int sequencers(TestCluster cluster) {
        return Stream.of("n0", "n1", "n2")
                .mapToInt(node -> cluster.node(node).sequencerCount())
                .sum();
    }

    private static EventBatch pair() {
        return EventBatch.of(List.of(link(1, "login:ada", "cookie:first")));
    }
}
