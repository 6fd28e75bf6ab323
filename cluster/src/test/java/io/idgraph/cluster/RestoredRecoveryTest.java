package io.idgraph.cluster;

import static io.idgraph.cluster.TestCluster.link;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cluster.api.IdentityService;
import io.idgraph.cluster.api.RecoveryProgress;
import io.idgraph.cluster.api.RecoveryRequest;
import io.idgraph.cluster.state.Address;
import io.idgraph.control.api.ShardLoad.TenantLoad;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.control.catalog.Change;
import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.policy.PolicyChange;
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
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** A backup is taken at some stage of a recovery, and restored on the control group's nodes, the home's, or both. */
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
    void whatTheBackupHeldIsKept(Stage stage, List<String> nodes, int partitions) {
        recoverWithBackups(partitions);

        List<Failure> failures = restoreUnderWrites(stage, nodes);

        assertThat(failures).doesNotContain(Failure.UNKNOWN_TENANT);
        recoverIfSetAside();
        assertHasAllItHad();
        if (nodes.equals(FOUNDERS)) {
            assertThat(idOf(listed(), "cookie:recovered")).isNotNull();
        }
    }

    @Test
    void theControlGroupMayBeRestoredTwice() {
        recoverWithBackups(1);

        restoreUnderWrites(Stage.SET_ASIDE, FOUNDERS);
        restoreUnderWrites(Stage.SET_ASIDE, FOUNDERS);

        assertHasAllItHad();
        assertThat(idOf(listed(), "cookie:recovered")).isNotNull();
    }

    @Test
    void aLaterBackupOfTheShardsBringsTheRecoveredTenantBack() {
        recoverWithBackups(1);
        backUp(Stage.NAMED);

        restoreUnderWrites(Stage.SERVING, NEWCOMERS);
        assertThat(listed().id()).isEqualTo(original.id());
        assertThat(restoreUnderWrites(Stage.NAMED, NEWCOMERS)).doesNotContain(Failure.UNKNOWN_TENANT);

        assertThat(idOf(listed(), "cookie:recovered")).isNotNull();
    }

    @ParameterizedTest
    @EnumSource(names = {"SERVING", "HALF_REPLAYED"})
    void whatNoLongerHasTheNameIsFreed(Stage stage) {
        recoverWithBackups(1);
        restoreUnderWrites(stage, NEWCOMERS);
        recoverIfSetAside();
        cluster.world.runFor(15_000);

        assertThat(homesOnNewcomers()).extracting(TenantLoad::tenant).containsExactly(listed().id());
    }

    @Test
    void aRecoveryThatNoDirectoryKnowsOfIsNotBegunAfresh() {
        recoverWithBackups(1);
        TenantEntry recovered = listed();
        restoreUnderWrites(Stage.HALF_REPLAYED, FOUNDERS, () -> NEWCOMERS.forEach(this::loseDirectory));

        cluster.failureOf(
                "n1", service -> service.recover(listed(), new RecoveryRequest(true, false, false, PolicyChange.NONE)));

        assertThat(listed().id()).isEqualTo(recovered.id());
        assertThat(idOf(listed(), "cookie:recovered")).isNotNull();
    }

    @Test
    void aHalfReplayedTenantWhosePredecessorWasFreedElsewhereIsSetAside() {
        cluster.wish(new Change.ReplicasWanted(original.home(), FOUNDERS));
        cluster.world.runFor(20_000);
        fill(1);
        setAside();
        cluster.wish(original, home, List.of(home));
        recoverAndWrite();

        List<Failure> failures = restoreUnderWrites(Stage.HALF_REPLAYED, NEWCOMERS);

        assertThat(failures).contains(Failure.SET_ASIDE).doesNotContain(Failure.UNKNOWN_TENANT);
        assertThat(acknowledgedSince).isEmpty();
        assertThat(view().problems().toString()).contains("holds only part of it");
    }

    @Test
    void norDoesItPassForRecoveredIfTheControlGroupGoesBackWithIt() {
        cluster.wish(new Change.ReplicasWanted(original.home(), FOUNDERS));
        cluster.moveHome(original, home, List.of(home));
        fill(1);
        setAside();
        cluster.wish(original, original.home(), List.of(original.home()));
        recoverAndWrite();

        restoreUnderWrites(Stage.HALF_REPLAYED, FOUNDERS);

        assertThat(cluster.failureOf("n1", service -> service.recover(listed(), RecoveryRequest.EXACT)))
                .isEqualTo(Failure.CONFLICT);
    }

    @Test
    void aHalfReplayedTenantGivesWayToItsLaterHome() {
        cluster.wish(new Change.ReplicasWanted(original.home(), FOUNDERS));
        recoverWithBackups(1);
        TenantEntry recovered = listed();
        cluster.moveHome(recovered, original.home(), List.of(original.home()));

        restoreUnderWrites(Stage.HALF_REPLAYED, NEWCOMERS);

        assertThat(homesOnNewcomers()).isEmpty();
        assertHasAllItHad();
        cluster.moveHome(recovered, home, List.of(home));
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
        backUpOnce(Stage.HALF_REPLAYED, () -> standInPosition() > 0);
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
        return Stream.of("n0", "n3")
                .flatMap(node -> cluster.node(node).loads().stream())
                .flatMap(shard -> shard.tenants().stream())
                .filter(part -> part.tenant() != original.id())
                .mapToLong(TenantLoad::events)
                .max()
                .orElse(0);
    }

    private List<TenantLoad> homesOnNewcomers() {
        return cluster.node("n3").loads().stream()
                .filter(shard -> shard.shard() == home)
                .flatMap(shard -> shard.tenants().stream())
                .filter(part -> part.homeMoves() >= 0)
                .toList();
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

    private List<Failure> restoreUnderWrites(Stage stage, List<String> nodes) {
        return restoreUnderWrites(stage, nodes, () -> {});
    }

    /** Gives the failures of writes that are sent meanwhile. */
    private List<Failure> restoreUnderWrites(Stage stage, List<String> nodes, Runnable whileDown) {
        for (String node : nodes) {
            cluster.world.machine(node).kill();
            cluster.world.machine(node).drive().restore(backups.get(stage).get(node), false);
        }
        whileDown.run();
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
            if (step == 150 && nodes.equals(NEWCOMERS)) {
                acceptLoss(List.of()); // For the shards of which a founder has the only copy.
            }
        }
        cluster.world.runFor(10_000);
        acknowledgedSince = acknowledged;
        return failures;
    }

    private void loseDirectory(String node) {
        cluster.world.machine(node).kill();
        cluster.world.machine(node).drive().corrupt("directory", 0);
    }

    private void recoverIfSetAside() {
        if (cluster.failureOf("n1", service -> service.tenant("t").thenCompose(service::describe)) != null) {
            cluster.recover(listed(), false);
        }
    }

    private void assertHasAllItHad() {
        TenantEntry tenant = listed();
        assertThat(List.of("cookie:kept", "cookie:c0", "cookie:c" + (EVENTS - 1)))
                .allMatch(identifier -> idOf(tenant, identifier) != null);
        assertThat(acknowledgedSince).allMatch(identifier -> idOf(tenant, identifier) != null);
        write(tenant, "cookie:last");
    }

    private TenantEntry listed() {
        return cluster.call("n1", service -> service.tenant("t"));
    }
}
