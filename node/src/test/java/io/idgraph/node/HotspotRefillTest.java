package io.idgraph.node;

import static io.idgraph.node.TestCluster.link;
import static io.idgraph.node.TestCluster.operator;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cluster.api.IdentityService;
import io.idgraph.cluster.api.Query;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.answer.Hotspots.LargeProfile;
import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.policy.PolicyChange;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HotspotRefillTest {
    private static final int QUIET = 5;
    private static final int LARGER = 65;

    private final TestCluster cluster = new TestCluster(NodeSettings.defaults());

    @ParameterizedTest
    @CsvSource({"1, 3", "4, 3", "4, 1030"})
    void quietProfilesAreListedOnceLargerOnesHaveSplit(int partitions, int size) {
        TenantEntry tenant = cluster.put("t", partitions);
        cluster.call("n0", service -> service.putTenant("t", new PolicyChange(2000, null, null, false, null, null)));
        cluster.world.runFor(10_000);
        IntStream.range(0, QUIET + LARGER)
                .forEach(star -> cluster.write("n0", tenant, star(star, star < QUIET ? size : size + 1)));

        IntStream.range(QUIET, QUIET + LARGER)
                .forEach(star -> cluster.write("n0", tenant, operator(Op.BLOCK, "b", 2, "device:" + star)));
        cluster.world.runFor(10_000);

        assertThat(cluster.call("n1", service -> service.read(tenant, Query.hotspots(), IdentityService.LATEST))
                        .largestProfiles())
                .extracting(LargeProfile::size)
                .hasSize(QUIET)
                .containsOnly(size);
    }

    private static Event[] star(int number, int size) {
        return IntStream.range(1, size)
                .mapToObj(i -> link(1, "device:" + number, "cookie:" + number + "/" + i))
                .toArray(Event[]::new);
    }
}
