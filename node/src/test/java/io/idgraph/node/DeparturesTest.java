package io.idgraph.node;

import static io.idgraph.node.TestCluster.link;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cluster.api.ShardWrite;
import io.idgraph.cluster.shard.ShardSettings;
import io.idgraph.control.api.ControlSettings;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.platform.GroupCommit;
import io.idgraph.replication.ReplicationSettings;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.Method;
import io.idgraph.simulated.NetworkConditions;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** When a busy gateway sends collectors' writes for a whole tenant that another node leads. Times are simulated. */
class DeparturesTest {
    private static final int TICK_MILLIS = 96;
    private static final int MILLIS_PER_REQUEST = 10;
    private static final int MILLIS_COUNTED = 50 * TICK_MILLIS;

    private final TestCluster cluster = new TestCluster(
            new NodeSettings(
                    ReplicationSettings.defaults(),
                    ControlSettings.defaults(),
                    ShardSettings.defaults(),
                    new GroupCommit.Settings(10, 2)),
            4L << 30,
            3,
            _ -> 1);

    private final Set<Long> momentsOfCalls = new HashSet<>();
    private final List<Long> waits = new ArrayList<>();
    private final TenantEntry tenant;
    private final String leader;
    private final String gateway;
    private int requests;

    DeparturesTest() {
        tenant = cluster.put("shop", 1);
        cluster.world.runFor(20_000);
        leader = cluster.leaderOfHome(tenant);
        gateway = leader.equals("n0") ? "n1" : "n0";
        cluster.world.network().setConditions(new NetworkConditions(100, 500, 0, 0, 0, 0));
        cluster.world.network().setFilter(message -> {
            if (new SentCall(message).isRequestFor(Method.WRITE_EVENTS)) {
                momentsOfCalls.add(cluster.world.millis());
            }
            return true;
        });
    }

    @Test
    void mostOfATicksCallsLeaveTogetherAndWaitNoLonger() {
        setGatewayBehind(0);

        sendSteadily();

        // Of a tick's ten, one or two come too late to be held.
        assertThat(momentsOfCalls).hasSizeLessThan(4 * MILLIS_COUNTED / TICK_MILLIS);
        assertThat(waits).allMatch(wait -> wait < TICK_MILLIS + 30);
    }

    @ParameterizedTest
    @CsvSource({"20, 0", "40, 0", "-60, 0", "-30, 30"})
    void aClockThatDriftsEndsTheHoldingOrAddsUnderHalfATick(int millisBehind, int millisAdded) {
        setGatewayBehind(0);
        sendSteadily();
        setGatewayBehind(millisBehind);

        sendSteadily();

        assertThat(waits).allMatch(wait -> wait < TICK_MILLIS + 30 + millisAdded);
    }

    @Test
    void sendersThatWaitForTheirAnswersAreNotPacedByTheTick() {
        setGatewayBehind(0);

        for (long end = cluster.world.millis() + MILLIS_COUNTED; cluster.world.millis() < end; ) {
            cluster.world.await(Futures.all(List.of(send(), send())), 1_000);
        }

        assertThat(requests / 2).isGreaterThan(3 * MILLIS_COUNTED / TICK_MILLIS);
    }

    private void setGatewayBehind(int millis) {
        long wanted = cluster.world.machine(leader).wallMillis() - millis;
        cluster.world
                .machine(gateway)
                .jumpWallClock(wanted - cluster.world.machine(gateway).wallMillis());
    }

    /** Only the calls and waits of its steady part are kept. */
    private void sendSteadily() {
        sendFor(3_000);
        momentsOfCalls.clear();
        waits.clear();
        sendFor(MILLIS_COUNTED);
        assertThat(waits).hasSizeGreaterThan(MILLIS_COUNTED / MILLIS_PER_REQUEST * 9 / 10);
    }

    private void sendFor(int millis) {
        for (int left = millis; left > 0; left -= MILLIS_PER_REQUEST) {
            long began = cluster.world.millis();
            var _ = send().thenRun(() -> waits.add(cluster.world.millis() - began));
            cluster.world.runFor(MILLIS_PER_REQUEST);
        }
    }

    private CompletableFuture<Void> send() {
        var batch = EventBatch.of(List.of(link(1, "login:person" + requests % 100, "cookie:browser" + requests++)));
        var write = new ShardWrite(ShardWrite.shardOf(tenant), 1, batch.byteSize());
        write.add(tenant, "", batch);
        cluster.service(gateway).writeTogether(write, 2_000);
        return write.done();
    }
}
