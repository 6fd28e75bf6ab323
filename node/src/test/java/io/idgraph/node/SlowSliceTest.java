package io.idgraph.node;

import static io.idgraph.node.TestCluster.link;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cluster.api.IdentityService;
import io.idgraph.cluster.shard.ShardSettings;
import io.idgraph.control.api.ControlSettings;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.platform.GroupCommit;
import io.idgraph.replication.ReplicationSettings;
import io.idgraph.rpc.Futures;
import io.idgraph.simulated.Machine;
import io.idgraph.simulated.NetworkConditions;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A busy spread tenant, one of whose slices is led by a machine that its host mostly withholds. Times are simulated. */
class SlowSliceTest {
    private static final int MILLIS_PER_WRITE = 5;
    private static final int WRITES = 1_200;
    private static final int WRITES_PER_CYCLE = 50;
    private static final int WRITES_WHILE_PAUSED = 44;

    private TestCluster cluster;
    private int events;

    @ParameterizedTest
    @ValueSource(ints = {4, 16})
    void itsWritesKeepTheirWait(int slices) {
        var settings = new NodeSettings(
                ReplicationSettings.defaults(),
                ControlSettings.defaults(),
                ShardSettings.defaults(),
                new GroupCommit.Settings(10, 1));
        cluster = new TestCluster(settings, 4L << 30, 9);
        cluster.world.runFor(20_000);
        TenantEntry tenant = cluster.put("t", slices);
        cluster.world.runFor(30_000);
        cluster.world.network().setConditions(new NetworkConditions(1_000, 2_000, 0, 0, 0, 0));
        var info = cluster.call("n0", service -> service.describe(tenant));
        String gateway = leaderOf(info.home());
        List<String> ofHome =
                cluster.node(gateway).replicas().group(info.home()).members();
        Machine slow = cluster.world.machine(info.shards().stream()
                .map(this::leaderOf)
                .filter(node -> !ofHome.contains(node))
                .findFirst()
                .orElseThrow());
        write(gateway, tenant, _ -> {});

        List<Long> waits = write(gateway, tenant, write -> {
            if (write % WRITES_PER_CYCLE == 0) {
                slow.pause();
            } else if (write % WRITES_PER_CYCLE == WRITES_WHILE_PAUSED) {
                slow.resume();
            }
        });

        assertThat(waits).allMatch(wait -> wait < 250);
        String[] cookies = IntStream.range(events - 500, events)
                .mapToObj(i -> "cookie:browser" + i)
                .toArray(String[]::new);
        assertThat(cluster.resolve(gateway, tenant, IdentityService.LATEST, cookies)
                        .profiles())
                .doesNotContainNull();
    }

    private List<Long> write(String gateway, TenantEntry tenant, IntConsumer beforeEach) {
        List<CompletableFuture<Long>> waits = new ArrayList<>();
        for (int write = 0; write < WRITES; write++) {
            beforeEach.accept(write);
            long began = cluster.world.millis();
            var batch = EventBatch.of(IntStream.range(events, events + 5)
                    .mapToObj(i -> link(1, "login:person" + i % 3_000, "cookie:browser" + i))
                    .toList());
            events += batch.count();
            waits.add(cluster.service(gateway).write(tenant, "", batch).thenApply(_ -> cluster.world.millis() - began));
            cluster.world.runFor(MILLIS_PER_WRITE);
        }
        cluster.world.await(Futures.all(waits), TestCluster.CALL_MILLIS);
        return waits.stream().map(CompletableFuture::join).toList();
    }

    private String leaderOf(int shard) {
        return cluster.nodeMachines().stream()
                .map(Machine::name)
                .filter(node -> {
                    var group = cluster.node(node).replicas().group(shard);
                    return group != null && group.isLeader();
                })
                .findFirst()
                .orElseThrow();
    }
}
