package io.idgraph.node;

import static io.idgraph.node.TestCluster.link;
import static io.idgraph.node.TestCluster.operator;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cluster.api.IdentityService;
import io.idgraph.control.api.KeyHash;
import io.idgraph.control.api.KeyScope;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.control.catalog.ShardEntry;
import io.idgraph.control.message.ControlRequest;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.Method;
import io.idgraph.simulated.NetworkConditions;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A kernel goes on sending over a link that was cut, and a proxy keeps what it has taken, long after the sender gave up. */
class LateCallsTest {
    private static final int LATE_MICROS = 20_000_000;
    private static final NetworkConditions HOLDING = new NetworkConditions(LATE_MICROS, LATE_MICROS, 0, 0, 1, 1);

    private final TestCluster cluster = new TestCluster(NodeSettings.defaults());
    private TenantEntry tenant;
    private String leader;
    private String gateway;
    private boolean isProposed;

    @ParameterizedTest
    @CsvSource({"1, BLOCK", "4, BLOCK", "1, LINK"})
    void anEventThatComesAfterItsTimeIsNotSaved(int partitions, Op op) {
        create(partitions);
        var late = op == Op.LINK ? link(1, "device:kiosk") : operator(op, "first", 1, "device:kiosk");

        failByDelay(() -> cluster.service(gateway).write(tenant, "", EventBatch.of(List.of(late))));
        cluster.write(leader, tenant, operator(Op.UNBLOCK, "second", 2, "device:kiosk"));
        cluster.world.runFor(20_000);

        assertThat(cluster.log(leader, tenant, 1, 10)).hasSize(1);
    }

    @Test
    void norIsAPolicy() {
        create(1);

        failByDelay(() -> cluster.service(gateway).putTenant("t", new PolicyChange(7, null, null, null, null, null)));
        cluster.world.runFor(20_000);

        assertThat(cluster.log(leader, tenant, 1, 10)).isEmpty();
    }

    @Test
    void norATenant() {
        create(1);

        failByDelay(() -> cluster.service(gateway).putTenant("new", PolicyChange.NONE));
        cluster.world.runFor(20_000);

        assertThat(cluster.administration(leader).cachedTenant("new")).isNull();
    }

    @Test
    void norAKey() {
        create(1);

        failByDelay(() -> cluster.administration(gateway).createKey("t", KeyHash.of("key"), KeyScope.ADMIN, ""));
        cluster.world.runFor(20_000);

        assertThat(cluster.world.await(cluster.administration(leader).keys("t"), TestCluster.CALL_MILLIS))
                .isEmpty();
    }

    @Test
    void norAnEventWhoseTimeEndsInTheLeadersQueue() {
        create(1);
        holdUpTheLeadersQueue();
        long end = cluster.world.millis() + 100;
        IdentityService hasty = cluster.service(gateway).within(() -> end - cluster.world.millis());

        var late = hasty.write(tenant, "", EventBatch.of(List.of(operator(Op.BLOCK, "b", 1, "device:kiosk"))));
        cluster.world.runFor(120);
        assertThat(late).isCompletedExceptionally();
        cluster.world.network().setFilter(_ -> true);
        cluster.world.runFor(5_000);

        assertThat(cluster.log(leader, tenant, 1, 10)).hasSize(1);
    }

    @Test
    @ExpectedToFail(value = "the gateway does not tell the leader", withExceptions = AssertionError.class)
    void norOneWhoseClientHangsUpMeanwhile() {
        create(1);
        holdUpTheLeadersQueue();
        var hasHungUp = new AtomicBoolean();
        IdentityService client = cluster.service(gateway).within(() -> hasHungUp.get() ? -1 : 7_000);

        Futures.detach(client.write(tenant, "", EventBatch.of(List.of(link(1, "device:kiosk")))));
        cluster.world.runFor(20);
        hasHungUp.set(true);
        cluster.world.runFor(100);
        cluster.world.network().setFilter(_ -> true);
        cluster.world.runFor(5_000);

        assertThat(cluster.log(leader, tenant, 1, 10)).hasSize(1);
    }

    @Test
    void lookupsThatADeadProcessReportsLateCountOnce() {
        create(1);
        cluster.node(gateway).metering().lookupCounter(tenant).accept(200);
        cluster.world.runFor(4_000);
        cluster.world.network().setFilter(sent -> {
            boolean isHeld = new SentCall(sent).isRequestFor(Method.REPORT_LOOKUP_RANGES);
            cluster.world.network().setConditions(isHeld ? HOLDING : NetworkConditions.HEALTHY);
            return true;
        });
        cluster.world.runFor(3_000);
        cluster.world.machine(gateway).kill();
        // A handshake would end the old connection, so the next process reaches the leader only by a detour.
        cluster.world
                .network()
                .setFilter(sent -> !sent.from().equals(gateway) || !sent.to().equals(leader));
        cluster.world.network().setConditions(NetworkConditions.HEALTHY);
        cluster.startStopped();

        cluster.node(gateway).metering().lookupCounter(tenant).accept(50);
        cluster.world.runFor(40_000);

        var usage = cluster.call(leader, _ -> cluster.node(leader).metering().usage(() -> TestCluster.CALL_MILLIS));
        assertThat(usage.byName(List.of(tenant)).get("t").lookups()).isEqualTo(250);
    }

    private void create(int partitions) {
        tenant = cluster.put("t", partitions);
        cluster.world.runFor(5_000);
        leader = cluster.lastingLeaderOfHome(tenant);
        gateway = Stream.of("n0", "n1", "n2")
                .filter(node -> !node.equals(leader)
                        && !cluster.node(node)
                                .replicas()
                                .group(ShardEntry.CONTROL_GROUP)
                                .isLeader())
                .findFirst()
                .orElseThrow();
    }

    /** A change of policy has the tenant to itself until the followers have it, so later writes wait. */
    private void holdUpTheLeadersQueue() {
        var policy = new PolicyChange(7, null, null, null, null, null);
        cluster.world.network().setFilter(sent -> {
            if (new SentCall(sent).isRequestFor(Method.CHANGE_POLICY)) {
                cluster.world.network().setFilter(later -> new SentCall(later).isCall());
                isProposed = true;
            }
            return true;
        });
        Futures.detach(cluster.service(gateway).putTenant("t", policy));
        assertThat(cluster.world.runUntil(() -> isProposed, 1_000)).isTrue();
        cluster.world.runFor(20);
    }

    /** Holds up each request that changes something, and nothing else. */
    private void failByDelay(Supplier<CompletableFuture<?>> change) {
        cluster.world.network().setFilter(sent -> {
            var call = new SentCall(sent);
            boolean isHeld = sent.from().equals(gateway) && call.isRequest() && changesSomething(call);
            cluster.world.network().setConditions(isHeld ? HOLDING : NetworkConditions.HEALTHY);
            return true;
        });
        CompletableFuture<?> result = change.get();
        cluster.world.runFor(8_000);
        assertThat(result).isCompletedExceptionally();
    }

    private static boolean changesSomething(SentCall call) {
        return switch (call.method()) {
            case WRITE_EVENTS, CHANGE_POLICY, RELAY -> true;
            case CONTROL, CONTROL_CHANGE ->
                List.of(ControlRequest.CREATE_KEY, ControlRequest.ENSURE_TENANTS)
                        .contains(call.body().reader().constant(ControlRequest.values()));
            default -> false;
        };
    }
}
