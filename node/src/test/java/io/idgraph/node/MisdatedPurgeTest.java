package io.idgraph.node;

import static io.idgraph.node.TestCluster.link;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.policy.PolicyChange;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A shard's log is pruned strictly from its start, so an object that is dated ahead keeps all later ones. */
class MisdatedPurgeTest extends PurgeFixture {
    @Test
    void aPurgeWaitsForOldLogObjectsBehindOneThatIsDatedAhead() {
        TenantEntry shop = fixture.tenant("shop", 1);
        TenantEntry neighbour = fixture.tenant("neighbour", 1);
        int home = fixture.describe(shop).home();
        cluster.moveHome(neighbour, home, List.of(home));
        archiveFor(Duration.ofMinutes(1));
        jumpClocks(4);
        cluster.write("n0", neighbour, link(1, "cookie:ahead"));
        cluster.world.runFor(15_000);
        jumpClocks(-4);

        cluster.call("n0", service -> service.putTenant("shop", PolicyChange.NONE.withPurgeAfter(0)));
        cluster.write("n0", shop, link(2, LOGIN, EMAIL, COOKIE));
        cluster.world.runFor(15_000);
        long erasure = cluster.write("n0", shop, TestCluster.operator(Op.ERASE, "request", 10, EMAIL))
                .position(0);
        awaitPurge(shop, erasure);
        fixture.snapshotAll();
        jumpClocks(1);
        fixture.snapshotAll();
        cluster.world.runFor(Duration.ofMinutes(6).toMillis());

        assertThat(ada.inArchive()).isNotEmpty().allMatch(name -> name.contains("/log/"));
        assertThat(fixture.describe(shop).archivePurgedTo()).isZero();
        jumpClocks(4);
        within(Duration.ofMinutes(6), () -> fixture.describe(shop).archivePurgedTo() == erasure);
        assertThat(ada.inArchive()).isEmpty();
    }

    private void jumpClocks(int hours) {
        cluster.nodeMachines()
                .forEach(
                        machine -> machine.jumpWallClock(Duration.ofHours(hours).toMillis()));
        cluster.world.runFor(10_000);
    }
}
