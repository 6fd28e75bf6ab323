package io.idgraph.node;

import static io.idgraph.node.TestCluster.CALL_MILLIS;
import static io.idgraph.node.TestCluster.link;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cluster.api.ShardWrite;
import io.idgraph.control.api.Levels;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.rpc.Method;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Calls with a part for each of many tenants, whose leader is late with them, or goes. */
class ManyPartsTest {
    private static final int WRITES = 60;

    private int calls;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void openPartsGoAgainTogetherAndAreSavedOnce(long seed) {
        var cluster =
                new TestCluster(seed, NodeSettings.defaults(), _ -> 4L << 30, 3, _ -> 1, _ -> Levels.OF_THIS_RELEASE);
        List<TenantEntry> all =
                IntStream.range(0, 240).mapToObj(i -> cluster.put("t" + i, 1)).toList();
        int shard = all.getFirst().home();
        List<TenantEntry> tenants =
                all.stream().filter(tenant -> tenant.home() == shard).toList();
        String leader = cluster.lastingLeaderOfHome(all.getFirst());
        String gateway = leader.equals("n0") ? "n1" : "n0";
        cluster.world.network().setFilter(sent -> {
            calls += new SentCall(sent).isRequestFor(Method.WRITE_EVENTS) ? 1 : 0;
            return true;
        });

        List<ShardWrite> writes = new ArrayList<>();
        for (int i = 0; i < WRITES; i++) {
            var batch = EventBatch.of(List.of(link(1, "cookie:" + i)));
            var write = new ShardWrite(shard, tenants.size(), tenants.size() * batch.byteSize());
            tenants.forEach(tenant -> write.addQueued(tenant, "", batch));
            writes.add(write);
            cluster.service(gateway).writeTogether(write, 0);
            cluster.world.runFor(1);
            if (i == WRITES / 2 && seed % 2 == 0) {
                cluster.world.machine(leader).kill();
            }
        }
        writes.forEach(write -> cluster.world.await(write.done(), CALL_MILLIS));

        assertThat(calls).isLessThan(8 * WRITES);
        assertThat(writes)
                .allMatch(write -> IntStream.range(0, write.parts()).allMatch(part -> write.failure(part) == null));
        for (TenantEntry tenant : tenants) {
            assertThat(cluster.call(gateway, service -> service.describe(tenant))
                            .position())
                    .isEqualTo(1 + WRITES);
        }
    }
}
