package io.idgraph.cluster;

import static io.idgraph.cluster.TestCluster.link;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cluster.api.IdentityService;
import io.idgraph.cluster.api.Query;
import io.idgraph.cluster.state.Address;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.control.catalog.Change;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.Method;
import io.idgraph.rpc.ServiceException;
import io.idgraph.simulated.Drive;
import io.idgraph.simulated.Machine;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A tenant is recovered onto newer nodes, and a backup from before is restored while those keep their data. */
class LateSuccessorTest extends GrownClusterFixture {
    private final TenantEntry restored = tenantWithHistory(1);
    private final int otherOldShard = restored.home() % 4 + 1;
    private final List<Drive.Image> backups = backUp();
    private final int newShard = grow();
    private final List<String> acknowledged = new ArrayList<>();
    private int sent;

    @Test
    void aRestoredTenantThatWasWrittenToStays() {
        TenantEntry successor = recoverOnto(List.of(newShard));
        restoreWithoutNewcomers(backups);
        write(restored, "cookie:since");

        startLate();

        assertNameLeadsTo(restored, "cookie:since");
        assertThat(cluster.node("n3").loads().stream()
                        .flatMap(shard -> shard.tenants().stream())
                        .filter(part -> part.tenant() == successor.id()))
                .isNotEmpty()
                .allMatch(part -> part.homeMoves() < 0);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 250, 500, 750, 1_000, 1_250, 1_500, 2_000, 3_000, 4_000, 6_000})
    void noWriteIsLostWhileTheNewerNodesStart(int firstWriteMillis) {
        recoverOnto(List.of(newShard));
        restoreWithoutNewcomers(backups);

        NEWCOMERS.forEach(cluster::start);
        cluster.world.runFor(firstWriteMillis);
        for (int i = 0; i < 200; i++) {
            send("n0");
            cluster.world.runFor(50);
        }

        assertNothingAcknowledgedIsLost();
    }

    @Test
    void norIsOneThatWasAddressedBeforeTheNamePassedOn() {
        recoverOnto(List.of(newShard));
        restoreWithoutNewcomers(backups);
        startLate();

        var batch = EventBatch.of(List.of(link(1, "cookie:late")));
        assertThat(cluster.failureOf("n0", service -> service.write(restored, "", batch)))
                .isEqualTo(Failure.SET_ASIDE);
    }

    @Test
    void theNameNeverLeadsBackWhileTheSuccessorRuns() {
        TenantEntry successor = recoverOnto(List.of(newShard));
        List<CompletableFuture<Boolean>> reads = new ArrayList<>();
        IdentityService newer = cluster.service("n3");
        var query = Query.resolve(TestCluster.identifiers("cookie:recovered0"), true);

        restoreFounders(backups);
        for (int step = 0; step < 3_000; step++) {
            if (step % 5 == 0) {
                send(step % 10 == 0 ? "n0" : "n3");
            }
            reads.add(newer.tenant("t")
                    .thenCompose(tenant -> newer.read(tenant, query, IdentityService.LATEST))
                    .thenApply(answer -> answer.profiles().getFirst() != null));
            cluster.world.runFor(10);
            TenantEntry cached = cluster.administration("n3").cachedTenant("t");
            assertThat(cached == null || cached.id() == successor.id()).isTrue();
        }

        assertNothingAcknowledgedIsLost();
        assertNameLeadsTo(successor, "cookie:recovered0");
        assertThat(reads).allMatch(CompletableFuture::join);
    }

    @Test
    void aRestoredTenantStaysIfItsSuccessorLostSlicesToTheRestore() {
        recoverOnto(List.of(newShard, otherOldShard));
        restoreWithoutNewcomers(backups);

        startLate();

        assertNameLeadsTo(restored, "cookie:kept");
    }

    @Test
    void otherwiseTheSuccessorGoesOn() {
        TenantEntry successor = recoverOnto(List.of(newShard));
        restoreWithoutNewcomers(backups);

        startLate();

        assertNameLeadsTo(successor, "cookie:recovered0");
    }

    @Test
    void aSuccessorThatTheRestoreHasErasedIsNotWaitedFor() {
        recoverOnto(List.of(otherOldShard));
        restoreWithoutNewcomers(backups);

        NEWCOMERS.forEach(cluster::start);
        cluster.world.runFor(5_000);

        assertNameLeadsTo(restored, "cookie:kept");
    }

    @Test
    void oneWhoseShardNeverReturnsIsNotWaitedForLong() {
        recoverOnto(List.of(newShard));
        restoreWithoutNewcomers(backups);

        cluster.start("n3");
        cluster.world.runFor(40_000);

        assertNameLeadsTo(restored, "cookie:kept");
    }

    @Test
    void oneWhoseShardIsListedIsWaitedForAndSaysSo() {
        List<Drive.Image> listing = backUp();
        TenantEntry successor = recoverOnto(List.of(newShard));
        List<String> down = List.of("n4", "n5");
        down.forEach(node -> cluster.world.machine(node).kill());
        restoreFounders(listing);
        cluster.world.runFor(30_000);
        var batch = EventBatch.of(List.of(link(1, "cookie:early")));
        assertThat(cluster.failureOf("n0", service -> service.write(restored, "", batch)))
                .isEqualTo(Failure.UNAVAILABLE);
        assertThat(view().problems().toString()).contains("Start n4, n5");

        acceptLoss(down);
        cluster.world.runFor(50_000);

        assertThat(cluster.failureOf("n0", service -> service.tenant("t"))).isEqualTo(Failure.UNAVAILABLE);
        assertThat(view().problems().toString()).contains("tenant_waiting", "shard " + newShard);

        down.forEach(cluster::start);
        cluster.world.runFor(20_000);
        assertNameLeadsTo(successor, "cookie:recovered0");
    }

    @Test
    void aRestoredTenantWhoseSliceWasFreedIsSetAside() {
        cluster.wish(new Change.ReplicasWanted(restored.home(), List.of("n0", "n1", "n2")));
        cluster.wish(restored, restored.home(), List.of(restored.home(), newShard));
        cluster.world.runFor(20_000);
        List<Drive.Image> spread = backUp();
        recoverOnto(List.of(restored.home()));
        restoreFounders(spread);
        cluster.world.runFor(40_000);

        assertThat(cluster.failureOf("n0", service -> service.describe(restored)))
                .isEqualTo(Failure.SET_ASIDE);
        cluster.recover(restored, false);
        assertThat(idOf(tenantVia("n0"), "cookie:kept")).isNotNull();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theSuccessorGoesOnIfOnlyTheControlGroupIsRestored(boolean hadStandIn) {
        cluster.moveHome(restored, newShard, List.of(newShard));
        if (hadStandIn) {
            cluster.wish(new Change.StandInAsked(restored.id(), 0));
        }
        cluster.world.runFor(5_000);
        List<Drive.Image> control = backUp();
        TenantEntry successor = recoverOnto(List.of(newShard));

        restoreFounders(control);
        cluster.world.runFor(30_000);

        assertNameLeadsTo(successor, "cookie:recovered0");
    }

    @Test
    void aStandInThatWasRestoredUnfinishedDoesNotTakeTheName() {
        cluster.wish(new Change.ReplicasWanted(restored.home(), List.of("n0", "n1", "n2")));
        cluster.wish(new Change.StandInAsked(restored.id(), 0));
        cluster.world.runFor(20_000);
        List<Drive.Image> unfinished = backUp();
        recoverOnto(List.of(restored.home()));

        restoreFounders(unfinished);
        cluster.world.runFor(20_000);

        assertNameLeadsTo(restored, "cookie:kept");
    }

    @Test
    void aTenantStaysIfOnlyItsShardsAreRestoredFromBeforeItsRecovery() {
        restoreNewcomersFromBeforeRecovery();
        cluster.world.runFor(40_000);

        assertThat(cluster.failureOf("n0", service -> service.tenant("t").thenCompose(service::describe)))
                .isNotEqualTo(Failure.UNKNOWN_TENANT);
    }

    @Test
    void aRestoredTenantIsNeverUnknownToNodesThatKeptTheirData() {
        recoverOnto(List.of(restored.home()));
        IdentityService newer = cluster.service("n3");
        var batch = EventBatch.of(List.of(link(1, "cookie:since")));
        List<Failure> failures = new ArrayList<>();

        restoreFounders(backups);
        for (int step = 0; step < 3_000; step++) {
            Futures.detach(newer.tenant("t")
                    .thenCompose(tenant -> newer.write(tenant, "", batch))
                    .whenComplete((_, thrown) -> {
                        if (thrown != null) {
                            failures.add(ServiceException.of(thrown).failure());
                        }
                    }));
            cluster.world.runFor(10);
        }

        assertThat(failures).doesNotContain(Failure.UNKNOWN_TENANT);
    }

    private void restoreNewcomersFromBeforeRecovery() {
        cluster.moveHome(restored, newShard, List.of(newShard));
        cluster.world.runFor(5_000);
        List<Machine> machines = NEWCOMERS.stream().map(cluster.world::machine).toList();
        List<Drive.Image> before =
                machines.stream().map(machine -> machine.drive().copy()).toList();
        recoverOnto(List.of(newShard));
        for (int i = 0; i < before.size(); i++) {
            machines.get(i).kill();
            machines.get(i).drive().restore(before.get(i), false);
        }
        NEWCOMERS.forEach(cluster::start);
    }

    private TenantEntry recoverOnto(List<Integer> slices) {
        var request =
                new Address(tenantVia("n1").home(), restored.id()).request().i64(restored.seed());
        new FaultyPeer(cluster.world).send(view().nodes().stream().map(node -> node.id()), Method.STOP_HOME, request);
        cluster.awaitSetAside(true);
        cluster.recover(restored, false);
        TenantEntry successor = tenantVia("n1");
        cluster.moveHome(successor, slices.getFirst(), slices);
        IntStream.range(0, 20).forEach(i -> write(successor, "cookie:recovered" + i));
        cluster.world.runFor(10_000);
        return successor;
    }

    private void startLate() {
        NEWCOMERS.forEach(cluster::start);
        cluster.world.runFor(30_000);
    }

    private void send(String node) {
        String identifier = "cookie:sent" + sent++;
        IdentityService service = cluster.service(node);
        var batch = EventBatch.of(List.of(link(1, identifier)));
        Futures.onSuccess(
                service.tenant("t").thenCompose(tenant -> service.write(tenant, "", batch)),
                _ -> acknowledged.add(identifier));
    }

    private void assertNothingAcknowledgedIsLost() {
        cluster.world.runFor(30_000);
        TenantEntry tenant = tenantVia("n0");
        assertThat(acknowledged).isNotEmpty().allMatch(identifier -> idOf(tenant, identifier) != null);
    }

    private void assertNameLeadsTo(TenantEntry tenant, String identifier) {
        for (String node : List.of("n0", "n3")) {
            assertThat(tenantVia(node).id()).isEqualTo(tenant.id());
            assertThat(idOf(node, tenant, identifier)).isNotNull();
        }
        write(tenant, "cookie:last");
    }

    private TenantEntry tenantVia(String node) {
        return cluster.call(node, service -> service.tenant("t"));
    }
}
