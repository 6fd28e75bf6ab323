package io.idgraph.node;

import static io.idgraph.node.TestCluster.link;
import static io.idgraph.node.TestCluster.operator;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.result.Outcomes;
import io.idgraph.platform.Network;
import io.idgraph.replication.model.Envelope;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RetryStormTest {
    private static final int CALLS = 1_000;

    @Test
    void callsToAShardWithoutALeaderRetryFewAtATimeAndAllGoOnOnceItHasOne() {
        var cluster = new TestCluster(NodeSettings.defaults());
        TenantEntry tenant = cluster.put("shop", 1);
        cluster.write("n0", tenant, link(1, "login:a"));
        var requests = new AtomicInteger();
        cluster.world.network().setFilter(sent -> {
            requests.addAndGet(new SentCall(sent).isRequest() ? 1 : 0);
            return sent.lane() == Network.Lane.CALLS
                    || Envelope.decode(sent.bytes()).group() != tenant.home();
        });
        cluster.world.runFor(3_000);

        List<CompletableFuture<Outcomes>> writes = IntStream.range(0, CALLS)
                .mapToObj(i -> EventBatch.of(List.of(operator(Op.UNLINK, "u" + i, 2, "login:a", "cookie:" + i))))
                .map(batch -> cluster.service("n0").write(tenant, "", batch))
                .toList();
        cluster.world.runFor(500);
        requests.set(0);
        cluster.world.runFor(2_000);
        assertThat(requests).hasValueLessThan(2 * CALLS);

        cluster.world.network().setFilter(_ -> true);
        cluster.world.runFor(3_000);
        assertThat(writes).allMatch(write -> write.state() == Future.State.SUCCESS);
    }
}
