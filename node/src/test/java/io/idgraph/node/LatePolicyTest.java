package io.idgraph.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.event.Origin;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.TimeLimit;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A change of policy never undoes one that was sent after it. */
class LatePolicyTest {
    private final TestCluster cluster = new TestCluster(NodeSettings.defaults());
    private final TenantEntry tenant = cluster.put("shop", 1);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theHomeRefusesIt(boolean homeMoves) {
        cluster.world.runFor(2_000);
        PolicyChange early = sentNow(5, 0);
        cluster.world.runFor(1_000);
        assertThat(put("n0", sentNow(1, 0))).isNull();
        if (homeMoves) {
            cluster.moveHome(tenant, tenant.home() % 4 + 1, List.of(tenant.home()));
        }

        assertThat(put("n1", early)).isEqualTo(Failure.UNAVAILABLE);
        assertThat(hours()).isEqualTo(1);
    }

    @Test
    void itsSenderHearsWhyAtOnce() {
        cluster.world.runFor(2_000);
        PolicyChange early = sentNow(5, 0);
        cluster.world.runFor(1_000);
        put("n0", sentNow(1, 0));

        var refused = cluster.service("n1").putTenant("shop", early);
        cluster.world.runFor(1_000);

        assertThat(refused).isCompletedExceptionally();
        assertThat(refused.exceptionNow()).hasMessageContaining("sent later");
    }

    @Test
    void aClockThatIsAheadHoldsUpNoChangeThatComesInTime() {
        cluster.world.runFor(2_000);
        assertThat(put("n0", sentNow(1, 3_000))).isNull();

        assertThat(put("n1", sentNow(5, 0))).isNull();
        assertThat(hours()).isEqualTo(5);
    }

    @Test
    void butOneThatItsClientHasDatedHoweverYoung() {
        cluster.world.runFor(2_000);
        PolicyChange early = sentNow(5, -20);
        assertThat(put("n0", sentNow(1, 0))).isNull();
        TimeLimit dated = new TimeLimit() {
            @Override
            public long millisLeft() {
                return 7_000;
            }

            @Override
            public boolean isDated() {
                return true;
            }
        };

        assertThat(cluster.failureOf("n1", service -> service.within(dated).putTenant("shop", early)))
                .isEqualTo(Failure.UNAVAILABLE);
        assertThat(hours()).isEqualTo(1);
    }

    @Test
    void andOneWhoseClientHasHungUpHoweverYoung() {
        cluster.world.runFor(2_000);
        PolicyChange early = sentNow(5, -100);
        assertThat(put("n0", sentNow(1, 0))).isNull();
        var hasHungUp = new AtomicBoolean();
        TimeLimit call = () -> hasHungUp.get() ? -1 : 7_000;
        Futures.detach(cluster.service("n1").within(call).putTenant("shop", early));
        hasHungUp.set(true);
        cluster.world.runFor(2_000);
        assertThat(hours()).isEqualTo(1);
    }

    @Test
    void oneThatWaitedBehindACutUndoesNoDeletion() {
        cluster.world.runFor(2_000);
        cluster.world.network().isolate(List.of("n2"));
        cluster.world.runFor(3_000);
        Futures.detach(cluster.service("n2").putTenant("shop", sentNow(5, 0)));
        cluster.world.runFor(500);
        Futures.detach(cluster.service("n0").deleteTenant("shop"));
        cluster.world.runFor(500);
        cluster.world.network().heal();
        cluster.world.runFor(10_000);
        assertThat(cluster.administration("n0").cachedTenant("shop")).isNull();
    }

    @Test
    void norDoesOneThatReachesItsNodeAfterTheDeletion() {
        cluster.world.runFor(2_000);
        PolicyChange early = sentNow(5, 0);
        cluster.world.runFor(500);
        cluster.call("n0", service -> service.deleteTenant("shop"));
        cluster.world.runFor(500);
        assertThat(put("n1", early)).isEqualTo(Failure.UNAVAILABLE);
    }

    @Test
    void butASlowOneThatWasSentAfterItMakesASuccessor() {
        cluster.world.runFor(2_000);
        cluster.call("n0", service -> service.deleteTenant("shop"));
        PolicyChange slow = sentNow(5, 0);
        cluster.world.runFor(1_000);

        assertThat(put("n1", slow)).isNull();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLateDeletionPassesNoChangeOfPolicy(boolean makesSuccessor) {
        cluster.world.runFor(3_000);
        if (makesSuccessor) {
            cluster.call("n0", service -> service.deleteTenant("shop"));
        }
        assertThat(put("n0", sentNow(1, 0))).isNull();
        cluster.world.runFor(1_000);

        assertThat(deleteSentAgo(2_000)).isEqualTo(Failure.UNAVAILABLE);
        cluster.world.runFor(10_000);
        assertThat(cluster.call("n0", service -> service.tenant("shop").thenCompose(service::describe))
                        .policy()
                        .purgeAfterHours())
                .isEqualTo(1);

        assertThat(deleteSentAgo(2_000)).isNull();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void neitherReachesASuccessorThatWasRestored(boolean isDeletion) {
        var fixture = new RestoreFixture(cluster);
        fixture.loneSnapshot(tenant);
        long sent = cluster.world.millis();
        PolicyChange early = sentNow(5, 0);
        cluster.world.runFor(500);
        cluster.call("n0", service -> service.deleteTenant("shop"));
        fixture.restore(RestoreFixture.lone("shop", null, 0));

        long age = cluster.world.millis() - sent;
        assertThat(age).isLessThan(5_000);
        assertThat(isDeletion ? deleteSentAgo(age) : put("n1", early)).isEqualTo(Failure.UNAVAILABLE);

        assertThat(fixture.describe(fixture.find("shop")).policy().purgeAfterHours())
                .isEqualTo(168);
    }

    private Failure deleteSentAgo(long millis) {
        TimeLimit call = new TimeLimit() {
            @Override
            public long millisLeft() {
                return 7_000 - millis;
            }

            @Override
            public long ageMillis() {
                return millis;
            }
        };
        return cluster.failureOf("n1", service -> service.within(call).deleteTenant("shop"));
    }

    private PolicyChange sentNow(int hours, long aheadMillis) {
        long now = cluster.world.machine("n0").wallMillis() + aheadMillis;
        return PolicyChange.NONE.withPurgeAfter(hours).from(new Origin(Origin.CLUSTER_ADMIN, now));
    }

    private Failure put(String node, PolicyChange change) {
        return cluster.failureOf(node, service -> service.putTenant("shop", change));
    }

    private int hours() {
        return cluster.call("n0", service -> service.describe(tenant)).policy().purgeAfterHours();
    }
}
