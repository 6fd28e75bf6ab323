package io.idgraph.node;

import static io.idgraph.node.TestCluster.link;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cluster.api.IdentityService;
import io.idgraph.cluster.api.TenantInfo;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.graph.result.Outcomes;
import io.idgraph.graph.result.Status;
import io.idgraph.rpc.Method;
import io.idgraph.simulated.NetworkConditions;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A change that waits at the home for a slice must not enter the log once its sender has given up. */
class LateBehindSliceTest {
    private static final int HELD_MICROS = 2_500_000;
    private static final NetworkConditions HOLDING = new NetworkConditions(HELD_MICROS, HELD_MICROS, 0, 0, 1, 1);

    private final TestCluster cluster = new TestCluster(NodeSettings.defaults());
    private final TenantEntry tenant = cluster.put("t", 3);
    private final String leader = cluster.lastingLeaderOfHome(tenant);
    private final String gateway = leader.equals("n0") ? "n1" : "n0";

    @Test
    void aPutThatFailedStaysOutOfTheLog() {
        cluster.world.network().setFilter(sent -> {
            var call = new SentCall(sent);
            return !call.isRequestFor(Method.DELIVER_WRITE_SET) && !call.isRequestFor(Method.RELAY);
        });
        cluster.world.await(write(cluster.service(leader), "undelivered"), TestCluster.CALL_MILLIS);
        long position = describe().position();
        var put = cluster.service(gateway).putTenant("t", sizeCap(111));
        cluster.world.runFor(30_000);
        assertThat(put).isCompletedExceptionally();

        heal();

        assertThat(describe().position()).isEqualTo(position);
        cluster.call(gateway, service -> service.putTenant("t", sizeCap(222)));
        assertThat(describe().policy().maxProfileSize()).isEqualTo(222);
    }

    @Test
    void aPutThatStillHasTimeIsSaved() {
        stallDeliveries();
        var put = cluster.service(gateway).putTenant("t", sizeCap(111));
        cluster.world.runFor(2_000);
        assertThat(put).isNotDone();

        heal();

        assertThat(put).isCompleted();
        assertThat(describe().policy().maxProfileSize()).isEqualTo(111);
    }

    @Test
    void draftedEventsThatFailedStayOutOfTheLog() {
        long position = stallDeliveries();
        var late = write(within(1_000), "late");
        cluster.world.runFor(2_000);
        assertThat(late).isCompletedExceptionally();

        heal();

        assertThat(describe().position()).isEqualTo(position);
    }

    @Test
    void theRestOfTheirDraftIsSavedOnce() {
        stallDeliveries();
        // Holds the turn, so that the next three share a draft.
        var ahead = write(cluster.service(leader), "ahead");
        cluster.world.runFor(100);
        long position = describe().position() + 1;
        var before = write(cluster.service(leader), "before");
        var late = write(within(3_500), "late");
        var after = write(cluster.service(gateway), "after");
        cluster.world.runFor(3_600);
        assertThat(late).isCompletedExceptionally();
        assertThat(before).isNotDone();

        heal();

        assertThat(List.of(ahead, before, after)).allMatch(write -> write.state() == Future.State.SUCCESS);
        assertThat(describe().position()).isEqualTo(position + 2);
    }

    @Test
    void repeatsAroundALateWriteRaiseTheirOwnMarks() {
        for (String name : List.of("before", "late", "after")) {
            cluster.write(leader, tenant, link(1, "login:" + name, "cookie:" + name));
        }
        stallDeliveries();
        var _ = write(cluster.service(leader), "ahead");
        cluster.world.runFor(100);
        var _ = repeat(cluster.service(leader), "before", 10);
        var late = repeat(within(3_500), "late", 20);
        cluster.world.runFor(100);
        var _ = repeat(cluster.service(leader), "after", 30);
        cluster.world.runFor(3_500);
        assertThat(late).isCompletedExceptionally();

        heal();

        assertThat(List.of(relink("before", 10), relink("late", 20), relink("after", 30)))
                .containsExactly(Status.STALE, Status.APPLIED, Status.STALE);
    }

    @Test
    void writesThatRunOutInEveryDraftDoNotStarveOthers() {
        cluster.world.network().setConditions(new NetworkConditions(5_000, 5_000, 0, 0, 1, 1));
        CompletableFuture<Outcomes> patient = null;
        for (int i = 0; i < 2_000; i++) {
            var _ = write(cluster.service(leader).within(() -> 3), "hasty" + i);
            if (i == 100) {
                patient = write(cluster.service(leader), "patient");
            }
            cluster.world.runFor(1);
        }

        assertThat(patient).isCompleted();
    }

    /** Makes each delivery take seconds, leaves one under way, and returns the tenant's position. */
    private long stallDeliveries() {
        assertThat(describe().shards()).hasSize(3);
        cluster.world.network().setFilter(sent -> {
            boolean isHeld = new SentCall(sent).isRequestFor(Method.DELIVER_WRITE_SET);
            cluster.world.network().setConditions(isHeld ? HOLDING : NetworkConditions.HEALTHY);
            return true;
        });
        for (String name : List.of("a", "b")) {
            cluster.world.await(write(cluster.service(leader), name), TestCluster.CALL_MILLIS);
        }
        return describe().position();
    }

    private void heal() {
        cluster.world.network().setFilter(_ -> true);
        cluster.world.network().setConditions(NetworkConditions.HEALTHY);
        cluster.world.runFor(15_000);
    }

    /** Wide enough to touch every slice. */
    private CompletableFuture<Outcomes> write(IdentityService service, String name) {
        String[] cookies =
                IntStream.range(0, 12).mapToObj(i -> "cookie:" + name + "-" + i).toArray(String[]::new);
        return service.write(tenant, "", EventBatch.of(List.of(link(1, cookies))));
    }

    private CompletableFuture<Outcomes> repeat(IdentityService service, String name, long ts) {
        return service.write(tenant, "", EventBatch.of(List.of(link(ts, "login:" + name, "cookie:" + name))));
    }

    /** Retracts the pair, and sends a link that is stale if the pair's mark had reached its time. */
    private Status relink(String name, long ts) {
        String[] pair = {"login:" + name, "cookie:" + name};
        return cluster.write(leader, tenant, TestCluster.operator(Op.UNLINK, name, 2, pair), link(ts, pair))
                .status(1);
    }

    private TenantInfo describe() {
        return cluster.call(leader, service -> service.describe(tenant));
    }

    private IdentityService within(long millis) {
        long end = cluster.world.millis() + millis;
        return cluster.service(gateway).within(() -> end - cluster.world.millis());
    }

    private static PolicyChange sizeCap(int members) {
        return new PolicyChange(members, null, null, null, null, null);
    }
}
