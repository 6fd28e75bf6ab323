package io.idgraph.node;

import static io.idgraph.node.TestCluster.link;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cluster.api.Query;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.answer.HeldPage;
import io.idgraph.graph.event.EventBatch;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class HeldPagesTest {
    private static final int WRITERS = 8;

    private final TestCluster cluster = new TestCluster(NodeSettings.defaults());
    private int written;

    @Test
    void aSpreadTenantThatIsWrittenAllTheTimeShowsEachPageAtItsPosition() {
        TenantEntry tenant = cluster.put("t", 4);
        cluster.world.runFor(10_000);
        long start = cluster.call("n0", service -> service.describe(tenant)).position();
        for (int i = 0; i < WRITERS; i++) {
            var _ = keepHolding(tenant);
        }

        for (int i = 0; i < 40; i++) {
            cluster.world.runFor(i == 0 ? 50 : i % 7);
            HeldPage page = cluster.call("n1", service -> service.read(tenant, Query.held(null, null, 10_000), start));

            assertThat(page.cursor()).isNull();
            assertThat(page.held()).isNotEmpty().hasSize((int) (page.asOf() - start));
        }
    }

    /** Each event leaves one more held pair. */
    private CompletableFuture<Void> keepHolding(TenantEntry tenant) {
        written++;
        var batch = EventBatch.of(List.of(link(1, "login:a" + written, "login:b" + written)));
        return cluster.service("n0").write(tenant, "", batch).thenCompose(_ -> keepHolding(tenant));
    }
}
