package io.idgraph.node;

import static io.idgraph.node.TestCluster.link;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.idgraph.cluster.api.IdentityService;
import io.idgraph.cluster.api.RecoveryProgress;
import io.idgraph.cluster.api.RecoveryRequest;
import io.idgraph.cluster.state.Address;
import io.idgraph.control.api.ShardLoad.TenantLoad;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.control.catalog.Change;
import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.Method;
import io.idgraph.rpc.ServiceException;
import io.idgraph.simulated.Drive;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A backup is taken at some stage of a recovery, and put back on the control group's nodes, the home's, or both. All nodes are then marked with one token. */
@Tag("long")
class RestoredRecoveryTest extends GrownClusterFixture {
    private static final List<String> FOUNDERS = List.of("n0", "n1", "n2");
    private static final List<String> ALL =
            Stream.concat(FOUNDERS.stream(), NEWCOMERS.stream()).toList();

    /** More than one page of a replay. */
    private static final int EVENTS = 6_000;

    private final TenantEntry original = tenantWithHistory(1);
    private final int home = grow();
    private final FaultyPeer peer = new FaultyPeer(cluster.world);
    private final Map<Stage, Map<String, Drive.Image>> backups = new HashMap<>();
    private List<String> acknowledgedSince = List.of();

    enum Stage {
        SERVING,
        SET_ASIDE,
        HALF_REPLAYED,
        REPLAYED,
        NAMED
    }

    static Stream<Arguments> restores() {
        return Stream.of(Stage.values())
                .flatMap(stage -> Stream.of(FOUNDERS, NEWCOMERS, ALL)
                        .flatMap(nodes -> Stream.of(1, 2).map(partitions -> Arguments.of(stage, nodes, partitions))));
    }

    @ParameterizedTest
    @MethodSource("restores")
    void halfAReplayIsNeverServedAndWhatTheDisksHoldIsKept(Stage stage, List<String> nodes, int partitions) {
        recoverWithBackups(partitions);
        TenantEntry recovered = listed();
        boolean recoveredGoesBack = view().shards().stream()
                .filter(shard -> shard.id() == recovered.home()
                        || recovered.wantedShards().contains(shard.id()))
                .anyMatch(shard -> nodes.containsAll(shard.replicas()));
        // The original's shard has freed it, and the successor's has gone back to before it was finished.
        boolean isStranded = recoveredGoesBack && !nodes.containsAll(NEWCOMERS) && stage != Stage.NAMED;

        List<Failure> failures = restoreUnderWrites(stage, nodes);

        assertThat(failures).doesNotContain(Failure.UNKNOWN_TENANT);
        assertThat(all()).extracting(TenantEntry::name).containsExactly("t");
        if (isStranded) {
            assertNeedsConsent(stage);
            return;
        }
        boolean wasSetAside = recoveredGoesBack && stage != Stage.SERVING && stage != Stage.NAMED;
        assertThat(acknowledgedSince.isEmpty()).isEqualTo(wasSetAside);
        if (wasSetAside) {
            cluster.recover(listed(), RecoveryRequest.EXACT);
        }
        assertHasAllItHad();
        assertThat(idOf(listed(), "cookie:recovered") == null).isEqualTo(recoveredGoesBack);
        cluster.world.runFor(15_000);
        assertThat(parts()).extracting(TenantLoad::tenant).containsOnly(listed().id());
    }

    @Test
    @ExpectedToFail(value = "the current disks have freed the original", withExceptions = CompletionException.class)
    void halfAReplayBesideCurrentDisksLosesNothing() {
        recoverWithBackups(1);
        cluster.moveHome(listed(), original.home(), List.of(original.home()));
        cluster.wish(new Change.ReplicasWanted(original.home(), FOUNDERS));
        cluster.world.runFor(10_000);
        restoreUnderWrites(Stage.HALF_REPLAYED, FOUNDERS);

        if (acknowledgedSince.isEmpty()) {
            cluster.recover(listed(), RecoveryRequest.EXACT);
        }

        assertHasAllItHad();
    }

    @Test
    void oneBackupMayBeRestoredTwice() {
        recoverWithBackups(1);

        restoreUnderWrites(Stage.SET_ASIDE, ALL);
        cluster.recover(listed(), RecoveryRequest.EXACT);
        restoreUnderWrites(Stage.SET_ASIDE, ALL);
        cluster.recover(listed(), RecoveryRequest.EXACT);

        assertHasAllItHad();
    }

    @Test
    void aLaterBackupBringsTheRecoveredTenantBack() {
        recoverWithBackups(1);
        backUp(Stage.NAMED);

        restoreUnderWrites(Stage.SERVING, ALL);
        assertThat(listed().id()).isEqualTo(original.id());
        assertThat(restoreUnderWrites(Stage.NAMED, ALL)).doesNotContain(Failure.UNKNOWN_TENANT);

        assertHasAllItHad();
        assertThat(idOf(listed(), "cookie:recovered")).isNotNull();
    }

    @Test
    void aTenantWhoseMoveTheRestoreHasUndoneIsNeverUnknown() {
        cluster.wish(new Change.ReplicasWanted(original.home(), NEWCOMERS));
        cluster.world.runFor(20_000);
        backUp(Stage.SERVING);
        cluster.moveHome(original, home, List.of(home));

        assertThat(restoreUnderWrites(Stage.SERVING, NEWCOMERS)).doesNotContain(Failure.UNKNOWN_TENANT);

        assertThat(idOf(listed(), "cookie:kept")).isNotNull();
    }

    private void recoverWithBackups(int partitions) {
        cluster.moveHome(original, home, List.of(home));
        fill(partitions);
        backUp(Stage.SERVING);
        setAside();
        recoverAndWrite();
    }

    private void fill(int partitions) {
        cluster.put("t", partitions);
        for (int first = 0; first < EVENTS; first += 100) {
            Event[] events = IntStream.range(first, first + 100)
                    .mapToObj(i -> link(1, "cookie:c" + i))
                    .toArray(Event[]::new);
            cluster.write("n1", original, events);
        }
        cluster.world.runFor(5_000);
    }

    private void setAside() {
        var request = new Address(listed().home(), original.id()).request().i64(original.seed());
        peer.send(ALL.stream(), Method.STOP_HOME, request);
        cluster.awaitSetAside(true);
        backUp(Stage.SET_ASIDE);
    }

    private void recoverAndWrite() {
        CompletableFuture<RecoveryProgress> recovery = recoverInBackground();
        backUpOnce(Stage.HALF_REPLAYED, () -> standInPosition() > 100);
        assertThat(standInPosition()).isLessThan(EVENTS);
        backUpOnce(Stage.REPLAYED, () -> standInPosition() > 2 * EVENTS);
        backUpOnce(Stage.NAMED, recovery::isDone);
        cluster.world.runFor(20_000);
        write(listed(), "cookie:recovered");
        cluster.world.runFor(2_000);
    }

    private CompletableFuture<RecoveryProgress> recoverInBackground() {
        return cluster.service("n1")
                .recover(original, RecoveryRequest.EXACT)
                .thenCompose(progress ->
                        progress.done() ? CompletableFuture.completedFuture(progress) : recoverInBackground());
    }

    private long standInPosition() {
        return ALL.stream()
                .flatMap(node -> cluster.node(node).loads().stream())
                .flatMap(shard -> shard.tenants().stream())
                .filter(part -> part.tenant() != original.id())
                .mapToLong(TenantLoad::events)
                .max()
                .orElse(0);
    }

    private void backUpOnce(Stage stage, BooleanSupplier isReached) {
        assertThat(cluster.world.runUntil(isReached, 60_000)).isTrue();
        backUp(stage);
    }

    private void backUp(Stage stage) {
        Map<String, Drive.Image> images = new HashMap<>();
        ALL.forEach(node -> images.put(node, cluster.world.machine(node).drive().copy()));
        backups.put(stage, images);
    }

    /** Gives the failures of writes that are sent meanwhile. */
    private List<Failure> restoreUnderWrites(Stage stage, List<String> nodes) {
        for (String node : nodes) {
            cluster.world.machine(node).kill();
            cluster.world.machine(node).drive().restore(backups.get(stage).get(node), false);
        }
        ALL.forEach(node -> mark(node, true));
        ALL.stream().filter(node -> !cluster.world.machine(node).isRunning()).forEach(cluster::start);
        List<Failure> failures = new ArrayList<>();
        List<String> acknowledged = new ArrayList<>();
        for (int step = 0; step < 400; step++) {
            IdentityService service = cluster.service(step % 2 == 0 ? "n0" : "n3");
            String identifier = "cookie:since" + step;
            var batch = EventBatch.of(List.of(link(1, identifier)));
            Futures.whenDone(
                    service.tenant("t").thenCompose(tenant -> service.write(tenant, "", batch)), (_, thrown) -> {
                        if (thrown == null) {
                            acknowledged.add(identifier);
                        } else {
                            failures.add(ServiceException.of(thrown).failure());
                        }
                    });
            cluster.world.runFor(100);
        }
        cluster.world.runFor(10_000);
        acknowledgedSince = acknowledged;
        return failures;
    }

    /** What the successor had replayed is a prefix, which the operator may settle for. */
    private void assertNeedsConsent(Stage stage) {
        boolean hasPrefix = stage == Stage.HALF_REPLAYED || stage == Stage.REPLAYED;
        assertThat(acknowledgedSince).isEmpty();
        assertThatThrownBy(() -> cluster.recover(listed(), RecoveryRequest.EXACT))
                .hasMessageContaining(hasPrefix ? "--yes" : "no exact prefix");
        if (stage == Stage.REPLAYED) {
            cluster.recover(listed(), RecoveryRequest.WITH_LOSS);
            assertHasAllItHad();
        }
    }

    private void assertHasAllItHad() {
        TenantEntry tenant = listed();
        assertThat(List.of("cookie:kept", "cookie:c0", "cookie:c" + (EVENTS - 1)))
                .allMatch(identifier -> idOf(tenant, identifier) != null);
        assertThat(acknowledgedSince).allMatch(identifier -> idOf(tenant, identifier) != null);
        write(tenant, "cookie:last");
    }

    private List<TenantLoad> parts() {
        return ALL.stream()
                .flatMap(node -> cluster.node(node).loads().stream())
                .flatMap(shard -> shard.tenants().stream())
                .filter(part -> part.size().bytes() > 0)
                .toList();
    }

    private List<TenantEntry> all() {
        return cluster.world.await(cluster.administration("n1").tenants(), TestCluster.CALL_MILLIS);
    }

    private TenantEntry listed() {
        return cluster.call("n1", service -> service.tenant("t"));
    }
}
