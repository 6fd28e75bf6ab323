package io.idgraph.node;

import static io.idgraph.node.TestCluster.CALL_MILLIS;
import static io.idgraph.node.TestCluster.link;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.result.Outcomes;
import io.idgraph.graph.result.Status;
import io.idgraph.rpc.Method;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MultiTenantWritesTest {
    private static final int TENANTS = 40;

    private final TestCluster cluster = new TestCluster(NodeSettings.defaults());
    private final List<TenantEntry> tenants =
            IntStream.range(0, TENANTS).mapToObj(i -> cluster.put("t" + i, 1)).toList();
    private final List<Method> requests = new ArrayList<>();

    @BeforeEach
    void watchRequests() {
        cluster.world.runFor(2_000);
        cluster.world.network().setFilter(sent -> {
            var call = new SentCall(sent);
            if (call.isRequest()) {
                requests.add(call.method());
            }
            return true;
        });
    }

    @Test
    void tenantsThatWriteTogetherShareACallToEachShard() {
        List<CompletableFuture<Outcomes>> writes =
                tenants.stream().map(tenant -> write(tenant, "")).toList();

        assertThat(writes)
                .allMatch(write -> cluster.world.await(write, CALL_MILLIS).position(0) == 2);

        assertThat(Collections.frequency(requests, Method.WRITE_EVENTS)).isBetween(1, (int)
                tenants.stream().map(TenantEntry::home).distinct().count());
    }

    @Test
    void aPartThatCannotBeSavedFailsAlone() {
        List<CompletableFuture<Outcomes>> writes = tenants.stream()
                .map(tenant -> write(tenant, tenant.id() % 2 == 0 ? "" : "GB"))
                .toList();
        cluster.world.runFor(1_000);

        for (int i = 0; i < TENANTS; i++) {
            TenantEntry tenant = tenants.get(i);
            boolean hadItsSpelling = tenant.id() % 2 == 0;
            assertThat(writes.get(i).state()).isEqualTo(hadItsSpelling ? Future.State.SUCCESS : Future.State.FAILED);
            assertThat(cluster.call("n0", service -> service.describe(tenant)).position())
                    .isEqualTo(hadItsSpelling ? 2 : 1);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void aTenantsWritesThatCoincideShareACallAndKeepTheirOwnResults(int partitions) {
        TenantEntry tenant = cluster.put("busy", partitions);
        cluster.world.runFor(5_000);
        String gateway = cluster.leaderOfHome(tenant).equals("n0") ? "n1" : "n0";
        String spelling = cluster.call(gateway, service -> service.spelling(tenant));
        long before = cluster.call(gateway, service -> service.describe(tenant)).position();

        List<CompletableFuture<Outcomes>> writes = Stream.of("login:a", "login:b", "login:a")
                .map(login -> cluster.service(gateway)
                        .write(tenant, spelling, EventBatch.of(List.of(link(1, login), link(1, login, "device:d")))))
                .toList();

        List<Outcomes> results = writes.stream()
                .map(write -> cluster.world.await(write, CALL_MILLIS))
                .toList();
        assertThat(results).extracting(each -> each.position(1) - before).containsExactly(2L, 4L, 6L);
        assertThat(results)
                .extracting(each -> each.status(1))
                .containsExactly(Status.APPLIED, Status.HELD, Status.APPLIED);
        assertThat(results.get(1).held(1)).hasSize(1);
        assertThat(requests).filteredOn(method -> method == Method.WRITE_EVENTS).hasSize(1);
    }

    private CompletableFuture<Outcomes> write(TenantEntry tenant, String spelling) {
        return cluster.service("n0").write(tenant, spelling, EventBatch.of(List.of(link(1, "cookie:1"))));
    }
}
