package io.idgraph.cluster;

import static io.idgraph.cluster.TestCluster.CALL_MILLIS;
import static io.idgraph.cluster.TestCluster.link;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.result.Outcomes;
import io.idgraph.graph.result.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Collectors' requests wait for each other, on one shard and spread. Times are simulated. */
class LingerTest {
    private static final int GAP_MILLIS = 10;
    private static final int REQUESTS = 100;
    private static final int AT_ONCE_MILLIS = 40;

    private final TestCluster cluster = new TestCluster(NodeSettings.defaults());
    private int people;

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void steadyRequestsAreSavedTogetherAndKeepTheirOwnResults(int partitions) {
        TenantEntry tenant = settledTenant(partitions);
        flow(tenant);
        List<Long> answeredAt = new ArrayList<>();
        List<CompletableFuture<Outcomes>> writes = flow(tenant, answeredAt);

        List<Outcomes> results = writes.stream()
                .map(write -> cluster.world.await(write, CALL_MILLIS))
                .toList();
        long pauses = IntStream.range(1, REQUESTS)
                .filter(i -> answeredAt.get(i) - answeredAt.get(i - 1) > AT_ONCE_MILLIS)
                .count();
        assertThat(pauses).isBetween(7L, 11L);
        assertThat(results).extracting(each -> each.position(0)).doesNotHaveDuplicates();
        assertThat(results).allSatisfy(each -> {
            assertThat(each.count()).isEqualTo(2);
            assertThat(each.position(1)).isEqualTo(each.position(0) + 1);
            assertThat(each.status(0)).isEqualTo(Status.APPLIED);
            assertThat(each.held(1)).hasSize(1);
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void aLoneRequestDoesNotWait(int partitions) {
        TenantEntry tenant = settledTenant(partitions);
        for (int i = 0; i < 10; i++) {
            assertThat(millisToSave(tenant, true)).isLessThan(AT_ONCE_MILLIS);
            cluster.world.runFor(70);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void otherWritesDoNotWaitForCollectors(int partitions) {
        TenantEntry tenant = settledTenant(partitions);
        for (int i = 0; i < 3; i++) {
            flow(tenant);
            assertThat(millisToSave(tenant, false)).isLessThan(AT_ONCE_MILLIS);
        }
    }

    private TenantEntry settledTenant(int partitions) {
        TenantEntry tenant = cluster.put("t", partitions);
        cluster.world.runFor(5_000);
        return tenant;
    }

    private void flow(TenantEntry tenant) {
        flow(tenant, new ArrayList<>());
    }

    private List<CompletableFuture<Outcomes>> flow(TenantEntry tenant, List<Long> answeredAt) {
        List<CompletableFuture<Outcomes>> writes = new ArrayList<>();
        for (int i = 0; i < REQUESTS; i++) {
            writes.add(write(tenant, true).whenComplete((_, _) -> answeredAt.add(cluster.world.millis())));
            cluster.world.runFor(GAP_MILLIS);
        }
        return writes;
    }

    private long millisToSave(TenantEntry tenant, boolean mayLinger) {
        long began = cluster.world.millis();
        cluster.world.await(write(tenant, mayLinger), CALL_MILLIS);
        return cluster.world.millis() - began;
    }

    /** Its second event is held, since the device has a login already. */
    private CompletableFuture<Outcomes> write(TenantEntry tenant, boolean mayLinger) {
        int person = people++;
        var events = List.of(
                link(1, "login:a" + person, "device:d" + person), link(1, "login:b" + person, "device:d" + person));
        return cluster.service("n0").write(tenant, "", EventBatch.of(events), mayLinger);
    }
}
