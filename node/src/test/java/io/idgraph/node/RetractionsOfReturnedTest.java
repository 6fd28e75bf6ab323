package io.idgraph.node;

import static io.idgraph.node.TestCluster.link;
import static io.idgraph.node.TestCluster.operator;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.policy.PolicyChange;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The pairs that were retracted after an erased end came back. */
class RetractionsOfReturnedTest extends PurgeFixture {
    private static final String CLINIC = "device:clinic";
    private static final List<Identifier> PAIR = List.of(Identifier.of(LOGIN), Identifier.of(CLINIC));

    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void theyAreListed(int partitions) {
        assertThat(retractionsIn(tenantWithRetraction(partitions))).containsExactly(PAIR);
    }

    @Test
    void alsoAfterSomebodyElseIsErased() {
        TenantEntry shop = tenantWithRetraction(1);
        long his = cluster.write("n0", shop, operator(Op.ERASE, "his", 10, "login:bob"))
                .position(0);
        within(Duration.ofMinutes(2), () -> fixture.describe(shop).purgedTo() >= his);
        assertThat(retractionsIn(shop)).containsExactly(PAIR);
    }

    private TenantEntry tenantWithRetraction(int partitions) {
        TenantEntry shop = tenantWithAda(partitions);
        cluster.call("n0", service -> service.putTenant(shop.name(), PolicyChange.NONE.withPurgeAfter(0)));
        awaitPurge(
                shop,
                cluster.write("n0", shop, operator(Op.ERASE, "hers", 10, LOGIN)).position(0));
        long now = cluster.world.machine("n0").wallMillis();
        cluster.write("n0", shop, link(now, LOGIN, CLINIC), operator(Op.UNLINK, "new", now + 1, LOGIN, CLINIC));
        return shop;
    }

    private List<List<Identifier>> retractionsIn(TenantEntry shop) {
        long position = fixture.describe(shop).position();
        return cluster.call("n0", service -> service.retractions(shop, List.of(Identifier.of(LOGIN)), 0, position))
                .pairs();
    }
}
