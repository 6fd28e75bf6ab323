package io.idgraph.node;

import static io.idgraph.node.TestCluster.link;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cluster.api.IdentityService;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.rpc.Method;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** An unknown identifier has no version, so a sweep could keep a spread tenant's lookups from finding one position. */
class SweptLookupsTest {
    private static final int NODES = 6;
    private static final int PEOPLE = 9_000;

    private final TestCluster cluster = new TestCluster(NodeSettings.defaults(), 4L << 30, NODES);

    @Test
    void batchesWithUnknownIdentifiersHoldUpNoWrites() {
        cluster.world.runFor(60_000);
        TenantEntry shop = cluster.put("shop", NODES);
        cluster.world.runFor(30_000);
        long now = cluster.world.machine("n0").wallMillis();
        cluster.call("n0", service -> service.write(shop, "", visits(0, PEOPLE, now - TimeUnit.DAYS.toMillis(40))));
        cluster.call(
                "n0",
                service -> service.putTenant(
                        "shop", PolicyChange.NONE.withExpiry(Collections.singletonMap("cookie", 30))));
        var pauses = new AtomicInteger();
        cluster.world.network().setFilter(sent -> {
            pauses.addAndGet(new SentCall(sent).isRequestFor(Method.READ_EXCLUSIVELY) ? 1 : 0);
            return true;
        });
        List<Identifier> asked = IntStream.range(0, 100)
                .mapToObj(n -> Identifier.of("cookie:c" + 500 * n))
                .toList();

        List<CompletableFuture<Long>> waits = new ArrayList<>();
        for (int i = 0; i < 2_000; i++) {
            long began = cluster.world.millis();
            IdentityService service = cluster.service("n" + i % NODES);
            var lookup = service.resolve(shop, asked, false, IdentityService.LATEST);
            var write = service.write(shop, "", visits(PEOPLE + 5 * i, 5, now));
            waits.add(lookup.thenCombine(write, (_, _) -> cluster.world.millis() - began));
            cluster.world.runFor(4);
        }

        assertThat(waits.stream().map(wait -> cluster.world.await(wait, 10_000)))
                .allMatch(millis -> millis < 100);
        assertThat(pauses).hasValueLessThan(waits.size() / 100);
        assertThat(cluster.call("n0", service -> service.describe(shop))
                        .counts()
                        .identifiers())
                .isEqualTo(PEOPLE + 10L * waits.size());
    }

    private static EventBatch visits(int first, int count, long ts) {
        return EventBatch.of(IntStream.range(first, first + count)
                .mapToObj(i -> link(ts, "login:" + i, "cookie:c" + i))
                .toList());
    }
}
