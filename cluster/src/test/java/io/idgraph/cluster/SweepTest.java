package io.idgraph.cluster;

import static io.idgraph.cluster.TestCluster.link;
import static io.idgraph.cluster.TestCluster.operator;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cluster.api.Query;
import io.idgraph.cluster.api.TenantInfo;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.graph.result.Counts;
import io.idgraph.graph.result.Outcomes;
import io.idgraph.graph.result.Status;
import io.idgraph.simulated.Machine;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SweepTest {
    private static final long DAY = TimeUnit.DAYS.toMillis(1);
    private static final int PEOPLE = 4500;

    private final TestCluster cluster = new TestCluster(NodeSettings.defaults());
    private final long now = cluster.node("n0").health().nowMillis();

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void aSweepOutlastsItsLeaderAndNoRedeliveryBringsAnythingBack(int partitions) {
        TenantEntry tenant = cluster.put("shop", partitions);
        Event[] visits = IntStream.range(0, PEOPLE)
                .mapToObj(i -> link(now - 40 * DAY, "login:" + i, "cookie:old" + i))
                .toArray(Event[]::new);
        cluster.write("n0", tenant, visits);
        Outcomes last = cluster.write(
                "n0", tenant, link(now - 40 * DAY, "cookie:lone"), link(now - 20 * DAY, "login:0", "cookie:new"));
        String loneId = cluster.resolve("n0", tenant, last.position(1), "cookie:lone")
                .profiles()
                .getFirst()
                .id();

        expireCookiesAfter(30);
        awaitIdentifiers(tenant, "n0", 2 * PEOPLE + 1);
        assertThat(counts(tenant, "n0").identifiers()).isGreaterThan(PEOPLE + 1);
        String leader = cluster.leaderOfHome(tenant);
        String other = leader.equals("n0") ? "n1" : "n0";
        cluster.world.machine(leader).kill();
        awaitIdentifiers(tenant, other, PEOPLE + 1);

        Outcomes again = cluster.write(other, tenant, visits[1], link(now - 40 * DAY, "cookie:lone"));
        assertThat(List.of(again.status(0), again.status(1))).containsExactly(Status.APPLIED, Status.EXPIRED);
        assertThat(counts(tenant, other)).isEqualTo(new Counts(PEOPLE + 1, PEOPLE, 0));
        assertThat(cluster.call(other, service -> service.read(tenant, Query.profile(loneId, false), again.position(1)))
                        .gone())
                .isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void anErasedEndsHeldPairsAreHiddenAtOnce(int partitions) {
        TenantEntry tenant = cluster.put("shop", partitions);
        cluster.write(
                "n0",
                tenant,
                link(now, "login:a", "cookie:shared"),
                link(now, "login:b", "cookie:shared"),
                link(now, "login:c", "cookie:shared"));

        long position = cluster.write("n0", tenant, operator(Op.ERASE, "e1", now, "login:b"))
                .position(0);

        assertThat(cluster.call("n1", service -> service.read(tenant, Query.held(null, null, 10), position))
                        .held())
                .map(hold -> hold.pair().a().toString())
                .containsExactly("login:c");
        assertThat(counts(tenant, "n1")).isEqualTo(new Counts(3, 2, 1));
    }

    @Test
    void aLeaderThatIsStillRunningItsLogDoesNotSweepByAnEarlierPolicy() {
        TenantEntry tenant = cluster.put("shop", 1);
        Event[] visits = IntStream.range(0, PEOPLE)
                .mapToObj(i -> link(now - 40 * DAY, "login:" + i, "cookie:old" + i))
                .toArray(Event[]::new);
        cluster.write("n0", tenant, visits);
        expireCookiesAfter(30);
        awaitIdentifiers(tenant, "n0", 2 * PEOPLE - 1);
        for (int i = 0; i < 3; i++) {
            cluster.write("n0", tenant, visits);
        }
        long kept = expireCookiesAfter(null).position();

        cluster.nodeMachines().forEach(Machine::kill);
        cluster.nodeMachines().forEach(machine -> machine.setTaskMicros(5_000));
        cluster.startStopped();
        cluster.world.runFor(5_000);

        assertThat(cluster.log("n0", tenant, kept, 10)).isEmpty();
    }

    private TenantInfo expireCookiesAfter(Integer days) {
        var change = PolicyChange.NONE.withForgetting(Collections.singletonMap("cookie", days), null);
        return cluster.call("n0", service -> service.putTenant("shop", change));
    }

    private void awaitIdentifiers(TenantEntry tenant, String node, long atMost) {
        for (int tries = 0; tries < 10_000 && counts(tenant, node).identifiers() > atMost; tries++) {
            cluster.world.runUntil(() -> false, 1);
        }
        assertThat(counts(tenant, node).identifiers()).isLessThanOrEqualTo(atMost);
    }

    private Counts counts(TenantEntry tenant, String node) {
        return cluster.call(node, service -> service.describe(tenant)).counts();
    }
}
