package io.idgraph.node;

import static io.idgraph.node.TestCluster.link;
import static io.idgraph.node.TestCluster.operator;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cluster.api.IdentityService;
import io.idgraph.cluster.api.Query;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.platform.LoopIds;
import io.idgraph.rpc.Futures;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each tenant's links leave room for its own block, but all tenants count on the same room. */
@Tag("long")
class BlockRoomTest {
    private static final long MEMORY_BYTES = 40 << 20;
    private static final int COOKIES = 15_000;
    private static final String HUB = "device:" + "~".repeat(500);

    private TestCluster cluster;
    private int loops;

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void blocksThatReachSeveralLeadersAtOnceFitTogether(int loopsPerNode) {
        List<TenantEntry> tenants = withStars(loopsPerNode, 2);
        var block = EventBatch.of(List.of(operator(Op.BLOCK, "b", 2, HUB)));

        List<CompletableFuture<Boolean>> answers = tenants.stream()
                .map(tenant -> cluster.service("n0").write(tenant, "", block).handle((_, thrown) -> thrown == null))
                .toList();
        cluster.world.await(Futures.all(answers), TestCluster.CALL_MILLIS);
        cluster.world.runFor(3_000);
        cluster.failureOf("n0", service -> service.write(tenants.getFirst(), "", block));
        cluster.world.runFor(3_000);

        assertThat(tenants)
                .filteredOn(tenant -> sizeOfProfile(tenant, HUB) == 1)
                .hasSize(1);
        assertThat(graphBytes()).isLessThan(MEMORY_BYTES / 5 * 4);
    }

    @Test
    void anAutomaticBlockWaitsForRoomAndHoldsUpNoOther() {
        List<TenantEntry> tenants = withStars(1, 2);
        TenantEntry shop = tenants.getFirst();
        setRepair(shop.name(), true);
        var block = EventBatch.of(List.of(operator(Op.BLOCK, "b", 2, HUB)));

        Futures.detach(cluster.service("n0").write(tenants.getLast(), "", block));
        cluster.write(
                "n0", shop, Stream.concat(signIns(HUB), signIns("device:small")).toArray(Event[]::new));
        cluster.world.runFor(10_000);

        assertThat(graphBytes()).isLessThan(MEMORY_BYTES / 5 * 4);
        assertThat(sizeOfProfile(shop, "device:small")).isOne();

        cluster.call("n0", service -> service.deleteTenant(tenants.getLast().name()));
        cluster.world.runFor(15_000);
        assertThat(sizeOfProfile(shop, HUB)).isOne();
    }

    private static Stream<Event> signIns(String device) {
        return IntStream.range(0, 25).mapToObj(i -> link(1, device, "login:" + device.length() + "-" + i));
    }

    private List<TenantEntry> withStars(int loopsPerNode, int count) {
        loops = loopsPerNode;
        cluster = new TestCluster(NodeSettings.defaults(), MEMORY_BYTES, 3, _ -> loopsPerNode);
        cluster.world.runFor(15_000);
        return IntStream.range(0, count).mapToObj(i -> withStar("t" + i)).toList();
    }

    private TenantEntry withStar(String name) {
        TenantEntry tenant = cluster.put(name, 1);
        setRepair(name, false);
        for (int first = 0; first < COOKIES; first += 500) {
            Stream<Event> links = IntStream.range(first, first + 500).mapToObj(i -> link(1, HUB, "cookie:" + i));
            cluster.write("n0", tenant, links.toArray(Event[]::new));
            cluster.world.runFor(300);
        }
        return tenant;
    }

    private void setRepair(String tenant, boolean isOn) {
        var change = new PolicyChange(PolicyChange.PROFILE_SIZE_MAX, null, null, isOn, null, null);
        cluster.call("n0", service -> service.putTenant(tenant, change));
    }

    private int sizeOfProfile(TenantEntry tenant, String identifier) {
        var query = Query.resolve(TestCluster.identifiers(identifier), false);
        var profile = cluster.call("n0", service -> service.read(tenant, query, IdentityService.LATEST))
                .profiles()
                .getFirst();
        return profile.size();
    }

    private long graphBytes() {
        return IntStream.range(0, loops)
                .mapToLong(i -> cluster.graphBytes(LoopIds.of("n0", i)))
                .sum();
    }
}
