package io.idgraph.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cluster.api.IdentityService;
import io.idgraph.cluster.api.Query;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.rpc.Futures;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The waits are in simulated time, so they count rounds and timeouts and not this machine's speed. */
class RollingRestartTest {

    private final TestCluster cluster = new TestCluster(NodeSettings.defaults());
    private final List<CompletableFuture<Long>> waits = new ArrayList<>();
    private final List<TenantEntry> tenants =
            List.of(cluster.put("a", 1), cluster.put("b", 1), cluster.put("c", 1), cluster.put("spread", 4));

    @Test
    void noRequestFailsOrWaitsForAnElection() {
        serve("n0", 1_000, 50);
        long calm = longestWait();

        for (int i = 0; i < 3; i++) {
            String node = "n" + i;
            String other = "n" + (i + 1) % 3;
            serve(other, 20, 2);
            cluster.node(node).leave();
            serve(other, 200, 10);
            assertThat(cluster.node(node).leadsAny()).isFalse();
            cluster.world.machine(node).kill();
            serve(other, 500, 50);
            cluster.startStoppedWithoutWaiting();
            serve(other, 6_500, 70);
            assertThat(cluster.node(node).isReady()).isTrue();
        }

        long restarting = longestWait();
        System.out.printf("The longest wait is %d ms when calm, and %d ms in a rolling restart%n", calm, restarting);
        assertThat(restarting).isLessThanOrEqualTo(calm + 100);
    }

    private void serve(String node, long millis, long gapMillis) {
        for (long end = cluster.world.millis() + millis;
                cluster.world.millis() < end;
                cluster.world.runFor(gapMillis)) {
            String login = "login:user" + waits.size();
            for (TenantEntry tenant : tenants) {
                time(cluster.service(node)
                        .write(
                                tenant,
                                "",
                                EventBatch.of(List.of(TestCluster.link(1, login, "cookie:of" + waits.size())))));
                time(cluster.service(node)
                        .read(
                                tenant,
                                Query.resolve(TestCluster.identifiers("login:user0"), true),
                                IdentityService.LATEST));
            }
        }
    }

    private void time(CompletableFuture<?> request) {
        long began = cluster.world.millis();
        waits.add(request.thenApply(_ -> cluster.world.millis() - began));
    }

    private long longestWait() {
        cluster.world.await(Futures.all(waits), TestCluster.CALL_MILLIS);
        return waits.stream().mapToLong(CompletableFuture::join).max().orElseThrow();
    }
}
