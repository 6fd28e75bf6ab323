package io.idgraph.node;

import static io.idgraph.node.TestCluster.link;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.idgraph.cluster.api.RecoveryRequest;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.event.Event;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Method;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A home goes back to just after it has started a slice, and that slice has gone on. The log has expired. */
class NewSliceAheadTest extends LossFixture {
    NewSliceAheadTest() {
        super(NodeSettings.defaults().withEventsKept(100));
    }

    @Test
    void theRecordsDoNotPassForAPrefix() {
        TenantEntry tenant = tenantWithHistory(1);
        String filler = "cookie:" + "long-".repeat(90);
        Event[] events =
                IntStream.range(0, 600).mapToObj(i -> link(1, filler + i % 20)).toArray(Event[]::new);
        for (int round = 0; round < 8; round++) {
            cluster.write("n1", tenant, events);
            cluster.world.runFor(2_000);
        }
        assertThat(cluster.failureOf("n1", service -> service.log(tenant, 0, 1)))
                .isEqualTo(Failure.GONE);
        int slice = tenant.home() % 4 + 1;
        // The home then runs no epoch after the one that starts the slice.
        var isStarted = new AtomicBoolean();
        cluster.world.network().setFilter(sent -> {
            boolean isWriteSet = new SentCall(sent).isRequestFor(Method.DELIVER_WRITE_SET);
            isStarted.compareAndSet(false, isWriteSet);
            return !isWriteSet;
        });
        cluster.wish(tenant, tenant.home(), List.of(tenant.home(), slice));
        assertThat(cluster.world.runUntil(isStarted::get, 10_000)).isTrue();
        cluster.world.runFor(1_000);
        cluster.starve("n0", shard -> shard == tenant.home());
        cluster.world.runFor(10_000);
        IntStream.range(0, 20).forEach(i -> write(tenant, "cookie:lost" + i));
        goBackToStarvedNode();
        cluster.awaitSetAside(true);

        assertThatThrownBy(() -> cluster.recover(tenant, RecoveryRequest.WITH_LOSS))
                .hasMessageContaining("no exact prefix");
    }
}
