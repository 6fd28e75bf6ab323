package io.idgraph.node;

import static io.idgraph.node.TestCluster.CALL_MILLIS;
import static io.idgraph.node.TestCluster.link;
import static io.idgraph.node.TestCluster.operator;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cluster.api.TenantInfo;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.graph.result.Outcomes;
import io.idgraph.graph.result.Status;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Method;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A gateway sends a request again when it hears nothing, and any copy may arrive at any later time. */
class RetriedRequestTest {
    private final TestCluster cluster = new TestCluster(TestCluster.TINY);
    private TenantEntry tenant;
    private String leader;
    private String gateway;

    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void aWriteWhoseAnswerDiedWithTheLeaderGetsItsFirstResults(int partitions) {
        create(partitions);
        cluster.write(gateway, tenant, link(1, "login:a", "cookie:1", "cookie:2"));
        loseFirstAnswerTo(Method.WRITE_EVENTS);

        var written = startWrite(link(2, "login:a", "cookie:1"), operator(Op.UNLINK, "u", 3, "login:a", "cookie:1"));
        cluster.world.runFor(200);
        assertThat(position(leader)).isEqualTo(4);
        cluster.world.machine(leader).kill();
        Outcomes outcomes = cluster.world.await(written, CALL_MILLIS);

        assertThat(List.of(outcomes.status(0), outcomes.status(1))).containsOnly(Status.APPLIED);
        assertThat(outcomes.stillConnected(1)).isTrue();
        assertThat(outcomes.position(1)).isEqualTo(4);
        assertThat(position(gateway)).isEqualTo(4);
    }

    @Test
    void aWriteOfManyEpochsCarriesOnWhereTheOldLeaderStopped() {
        create(4);
        var written = startWrite(
                IntStream.range(0, 600).mapToObj(i -> link(1, "cookie:" + i)).toArray(Event[]::new));
        cluster.world.runFor(50);
        assertThat(position(leader)).isBetween(2L, 500L);
        cluster.world.machine(leader).kill();
        Outcomes outcomes = cluster.world.await(written, CALL_MILLIS);

        assertThat(IntStream.range(0, 600)).allMatch(i -> outcomes.position(i) == i + 2);
        assertThat(position(gateway)).isEqualTo(601);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void aLateCopyOfAWriteIsNotLogged(int partitions) {
        create(partitions);
        List<ByteWriter> copies = tap(Method.WRITE_EVENTS, true);
        cluster.write(gateway, tenant, link(1, "cookie:1"));
        cluster.write(gateway, tenant, link(1, "cookie:2"));

        deliver(Method.WRITE_EVENTS, copies);

        assertThat(position(gateway)).isEqualTo(3);
    }

    @Test
    void aLateCopyOfAWholeTenantsRetractionIsNotLogged() {
        create(1);
        List<ByteWriter> copies = tap(Method.WRITE_EVENTS, true);
        cluster.write(gateway, tenant, operator(Op.UNLINK, "u1", 1, "login:a", "cookie:1"));
        cluster.write(gateway, tenant, operator(Op.UNLINK, "u2", 1, "login:a", "cookie:2"));

        deliver(Method.WRITE_EVENTS, copies);

        assertThat(position(gateway)).isEqualTo(3);
    }

    @Test
    void aPutWhoseAnswerDiedWithTheLeaderIsLoggedOnce() {
        create(1);
        loseFirstAnswerTo(Method.CHANGE_POLICY);
        var put = cluster.service(gateway).putTenant("shop", maxProfileSize(5));
        cluster.world.runFor(200);
        assertThat(position(leader)).isEqualTo(2);
        cluster.world.machine(leader).kill();

        assertThat(cluster.world.await(put, CALL_MILLIS).position()).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aLateCopyOfAPutDoesNotUndoALaterPut(boolean firstArrives) {
        create(1);
        List<ByteWriter> copies = tap(Method.CHANGE_POLICY, firstArrives);
        assertThat(cluster.failureOf(gateway, service -> service.putTenant("shop", maxProfileSize(5))))
                .isEqualTo(firstArrives ? null : Failure.UNAVAILABLE);
        cluster.call(leader, service -> service.putTenant("shop", maxProfileSize(9)));

        deliver(Method.CHANGE_POLICY, copies);

        assertThat(describe(gateway).policy().maxProfileSize()).isEqualTo(9);
    }

    @Test
    void racingPutsAllSucceedOnce() {
        create(1);
        List<CompletableFuture<TenantInfo>> puts = IntStream.range(0, 60)
                .mapToObj(i -> cluster.service("n" + i % 3).putTenant("shop", maxProfileSize(1 + i)))
                .toList();

        puts.forEach(put -> cluster.world.await(put, CALL_MILLIS));

        assertThat(position(gateway)).isEqualTo(61);
    }

    @Test
    void aRefusedPutDoesNotSpreadTheTenant() {
        create(1);
        cluster.write(gateway, tenant, link(1, "cookie:1"));
        var change = new PolicyChange(null, null, null, null, "US", 4);

        assertThat(cluster.failureOf(gateway, service -> service.putTenant("shop", change)))
                .isEqualTo(Failure.CONFLICT);

        cluster.world.runFor(10_000);
        assertThat(describe(gateway).shards()).hasSize(1);
    }

    @Test
    void aSavedPutSpreadsTheTenantThoughItsGatewayDies() {
        create(1);
        loseFirstAnswerTo(Method.CHANGE_POLICY);
        cluster.service(gateway).putTenant("shop", new PolicyChange(null, null, null, null, null, 4));
        cluster.world.runFor(200);
        cluster.world.machine(gateway).kill();

        cluster.world.runFor(10_000);
        assertThat(describe(leader).shards()).hasSize(4);
    }

    private void create(int partitions) {
        tenant = cluster.put("shop", partitions);
        cluster.world.runFor(5_000);
        leader = cluster.leaderOfHome(tenant);
        gateway = leader.equals("n0") ? "n1" : "n0";
    }

    private CompletableFuture<Outcomes> startWrite(Event... events) {
        return cluster.service(gateway).write(tenant, "", EventBatch.of(List.of(events)));
    }

    private void loseFirstAnswerTo(Method method) {
        List<Long> calls = new ArrayList<>();
        cluster.world.network().setFilter(sent -> {
            var call = new SentCall(sent);
            if (call.isRequestFor(method)) {
                calls.add(call.id());
                return true;
            }
            return calls.isEmpty() || !call.isCall() || call.id() != calls.getFirst();
        });
    }

    /** Collects the body of each such request. */
    private List<ByteWriter> tap(Method method, boolean letThrough) {
        List<ByteWriter> bodies = new ArrayList<>();
        cluster.world.network().setFilter(sent -> {
            var call = new SentCall(sent);
            if (call.isRequestFor(method)) {
                bodies.add(call.body());
            }
            return letThrough || !call.isRequestFor(method);
        });
        return bodies;
    }

    private void deliver(Method method, List<ByteWriter> copies) {
        assertThat(copies).isNotEmpty();
        cluster.world.network().setFilter(_ -> true);
        var sender = new FaultyPeer(cluster.world);
        copies.forEach(copy -> sender.send(method, copy));
        cluster.world.runFor(1_000);
    }

    private TenantInfo describe(String node) {
        return cluster.call(node, service -> service.describe(tenant));
    }

    private long position(String node) {
        return describe(node).position();
    }

    private static PolicyChange maxProfileSize(int size) {
        return new PolicyChange(size, null, null, null, null, null);
    }
}
