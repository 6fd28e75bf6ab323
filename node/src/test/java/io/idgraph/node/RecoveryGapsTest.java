package io.idgraph.node;

import static io.idgraph.cluster.api.IdentityService.LATEST;
import static io.idgraph.node.TestCluster.link;
import static io.idgraph.node.TestCluster.operator;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cluster.api.RecoveryRequest;
import io.idgraph.cluster.state.Address;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.rpc.Method;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What a tenant's log does not keep, and who misses it. */
class RecoveryGapsTest {
    private static final int EVENTS_KEPT = 100;

    private final TestCluster cluster = new TestCluster(NodeSettings.defaults().withEventsKept(EVENTS_KEPT));
    private final TenantEntry tenant = cluster.put("t", 1);

    @Test
    void aTenantThatHasOutgrownItsLogCanBeRecovered() {
        assertRecoveredWithoutItsLog();
    }

    private void assertRecoveredWithoutItsLog() {
        overflowTheLog(tenant);
        setAside();

        assertThat(cluster.failureOf("n0", service -> service.recover(tenant, RecoveryRequest.EXACT)))
                .isNull();
    }

    @Test
    void soCanOneThatIsSpread() {
        cluster.put("t", 4);
        cluster.world.runFor(10_000);

        assertRecoveredWithoutItsLog();
    }

    @Test
    void recoveryMakesARepairThatWasStillOwed() {
        limitProfilesTo(3);
        cluster.write(
                "n0",
                tenant,
                link(1, "cookie:a", "cookie:b"),
                link(1, "cookie:c", "cookie:d"),
                link(1, "cookie:a", "cookie:c"));
        cluster.write("n0", tenant, operator(Op.UNLINK, "u", 2, "cookie:a", "cookie:b"));
        setAside();
        assertThat(cluster.log("n0", tenant, 0, 100)).last().asString().contains("UNLINK");

        cluster.recover(tenant, false);
        cluster.world.runFor(10_000);

        TenantEntry recovered = cluster.call("n0", service -> service.tenant(tenant.name()));
        assertThat(cluster.call("n0", service -> service.describe(recovered))
                        .counts()
                        .held())
                .isZero();
    }

    @Test
    void aBusyNeighbourLeavesAQuietTenantItsChanges() {
        TenantEntry neighbour = IntStream.range(0, 20)
                .mapToObj(i -> cluster.put("neighbour" + i, 1))
                .filter(other -> other.home() == tenant.home())
                .findFirst()
                .orElseThrow();
        cluster.write("n0", tenant, link(1, "cookie:a", "cookie:b"));

        overflowTheLog(neighbour);

        assertThat(cluster.failureOf("n0", service -> service.changes(tenant, 0, 10)))
                .isNull();
    }

    @Test
    void recoveryDoesNotRepairASplitAgain() {
        limitProfilesTo(2);
        cluster.write(
                "n0",
                tenant,
                link(1, "cookie:a", "cookie:b"),
                link(1, "cookie:c", "cookie:d"),
                link(1, "cookie:a", "cookie:c"),
                operator(Op.UNLINK, "u", 2, "cookie:a", "cookie:b"));
        cluster.world.runFor(10_000);
        limitProfilesTo(10);
        cluster.world.runFor(10_000);
        var before = cluster.resolve("n0", tenant, LATEST, "cookie:a").profiles();
        setAside();

        cluster.recover(tenant, false);
        cluster.world.runFor(10_000);

        TenantEntry recovered = cluster.call("n0", service -> service.tenant(tenant.name()));
        assertThat(cluster.resolve("n0", recovered, LATEST, "cookie:a").profiles())
                .isEqualTo(before);
    }

    private void limitProfilesTo(int size) {
        var change = new PolicyChange(size, null, null, null, null, null);
        cluster.call("n0", service -> service.putTenant(tenant.name(), change));
    }

    private void overflowTheLog(TenantEntry busy) {
        for (int first = 0; first < 4_000; first += 1_000) {
            cluster.write(
                    "n0",
                    busy,
                    IntStream.range(first, first + 1_000)
                            .mapToObj(i -> link(1, "login:" + i, "cookie:" + "long-".repeat(90) + i))
                            .toArray(Event[]::new));
        }
    }

    private void setAside() {
        new FaultyPeer(cluster.world)
                .send(
                        Method.STOP_HOME,
                        new Address(tenant.home(), tenant.id()).request().i64(tenant.seed()));
        cluster.awaitSetAside(true);
    }
}
