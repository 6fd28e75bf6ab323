package io.idgraph.node;

import static io.idgraph.node.TestCluster.CALL_MILLIS;
import static io.idgraph.node.TestCluster.link;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cluster.api.IdentityService;
import io.idgraph.control.Control;
import io.idgraph.control.api.CensusView;
import io.idgraph.control.api.StallReport;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.control.identity.RestoreMark;
import io.idgraph.replication.Stall;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.TimeLimit;
import io.idgraph.simulated.Drive;
import io.idgraph.simulated.Machine;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** A simulated cluster, and the ways in which its disks are lost or go back. */
abstract class LossFixture {
    static final String ARCHIVE = "/archive";

    private static final long STATUS_MILLIS = 100;

    final TestCluster cluster;
    private boolean hasOperator;

    LossFixture() {
        this(TestCluster.TINY);
    }

    LossFixture(NodeSettings settings) {
        this(new TestCluster(settings));
    }

    LossFixture(TestCluster cluster) {
        this.cluster = cluster;
    }

    static List<String> others(String node) {
        return Stream.of("n0", "n1", "n2").filter(other -> !other.equals(node)).toList();
    }

    void rebootOn(List<Drive.Image> snapshots) {
        for (int i = 0; i < snapshots.size(); i++) {
            cluster.nodeMachines().get(i).losePower();
            cluster.nodeMachines().get(i).drive().restore(snapshots.get(i), true);
        }
        cluster.startStopped();
    }

    /** Once the groups have their leaders, and with them their doubts. */
    void vouchForAll() {
        cluster.world.runFor(5_000);
        vouch("n0", "n1", "n2");
    }

    void vouch(String... nodes) {
        cluster.call("n0", _ -> cluster.administration("n0").vouch(List.of(nodes)));
        cluster.world.runFor(2_000);
    }

    void goBackToStarvedNode() {
        cluster.world.runFor(1000);
        cluster.nodeMachines().forEach(Machine::kill);
        cluster.starve("n0", _ -> false);
        loseTwoDisksAndAccept();
    }

    TenantEntry tenantWithHistory(int partitions) {
        TenantEntry tenant = cluster.put("t", partitions);
        cluster.world.runFor(10_000);
        assertThat(cluster.call("n0", service -> service.describe(tenant)).shards())
                .hasSize(partitions);
        write(tenant, "cookie:kept");
        cluster.world.runFor(1000);
        return tenant;
    }

    void assertFeedsAreGone(TenantEntry tenant, long after) {
        assertThat(cluster.failureOf("n1", service -> service.changes(tenant, after, 10)))
                .isEqualTo(Failure.GONE);
        assertThat(cluster.failureOf("n1", service -> service.log(tenant, after, 10)))
                .isEqualTo(Failure.GONE);
    }

    void loseTwoDisksAndAccept() {
        loseDisksAndAccept(others("n0"));
        cluster.startStopped();
        forgoArchiveIfAsked();
    }

    /** The control group goes with them, so the cluster is restored from the disks that are left. */
    void loseDisksAndAccept(List<String> nodes) {
        for (Machine machine : cluster.nodeMachines()) {
            machine.kill();
            if (nodes.contains(machine.name())) {
                machine.drive().wipe();
            } else {
                mark(machine.name(), true);
            }
        }
        cluster.startStoppedWithoutWaiting();
        cluster.world.runFor(10_000);
        String survivor = others(nodes.getFirst()).stream()
                .filter(node -> !nodes.contains(node))
                .findFirst()
                .orElseThrow();
        StallReport waiting =
                cluster.world.await(cluster.administration(survivor).stalls(), CALL_MILLIS);
        assertThat(waiting.stalls()).singleElement().extracting(Stall::absent).isEqualTo(nodes);
        cluster.world.await(cluster.administration(survivor).acceptLoss(nodes), CALL_MILLIS);
    }

    /** The test's operator then also runs {@code backup off}, as soon as the restored cluster asks for that. */
    void mark(String node, boolean keepsKeys) {
        markOnly(node, keepsKeys);
        if (!hasOperator) {
            hasOperator = true;
            watchForRestore();
        }
    }

    private void watchForRestore() {
        cluster.world.schedule(STATUS_MILLIS, () -> {
            cluster.nodeMachines().stream()
                    .filter(Machine::isRunning)
                    .map(machine -> cluster.node(machine.name()))
                    .filter(node -> node.problems().toString().contains("restore_needs_archive"))
                    .findFirst()
                    .ifPresent(node -> Futures.detach(forgoArchive(node)));
            watchForRestore();
        });
    }

    private static CompletableFuture<Void> forgoArchive(Node node) {
        return node.backups()
                .status(TimeLimit.NONE)
                .thenCompose(status -> status.setting().hasArchive()
                        ? CompletableFuture.completedFuture(null)
                        : node.backups().turnOff(TimeLimit.NONE));
    }

    private void markOnly(String node, boolean keepsKeys) {
        Machine machine = cluster.world.machine(node);
        machine.kill();
        cluster.world.await(
                Control.markRestored(machine.start().disk(), new RestoreMark("word", keepsKeys, 0), 1), CALL_MILLIS);
        machine.kill();
    }

    void setArchive() {
        cluster.world.await(
                cluster.node("n0").backups().set(ARCHIVE, OptionalLong.empty(), TimeLimit.NONE), CALL_MILLIS);
    }

    List<Drive.Image> backUp() {
        return cluster.nodeMachines().stream()
                .map(machine -> machine.drive().copy())
                .toList();
    }

    void restore(List<Drive.Image> backups) {
        markAndStart(backups);
        forgoArchiveIfAsked();
    }

    /** The step that follows a cold restore of a cluster without an archive. */
    void forgoArchiveIfAsked() {
        cluster.call("n0", _ -> forgoArchive(cluster.node("n0")));
    }

    /** Without that step. */
    void markAndStart(List<Drive.Image> backups) {
        for (int i = 0; i < backups.size(); i++) {
            cluster.nodeMachines().get(i).kill();
            cluster.nodeMachines().get(i).drive().restore(backups.get(i), false);
            markOnly(cluster.nodeMachines().get(i).name(), true);
        }
        cluster.startStopped();
    }

    long write(TenantEntry tenant, String identifier) {
        return cluster.write("n1", tenant, link(1, identifier)).position(0);
    }

    String idOf(TenantEntry tenant, String identifier) {
        return idOf("n1", tenant, identifier);
    }

    String idOf(String node, TenantEntry tenant, String identifier) {
        var profile = cluster.resolve(node, tenant, IdentityService.LATEST, identifier)
                .profiles()
                .getFirst();
        return profile == null ? null : profile.id();
    }

    CensusView census() {
        return cluster.world.await(cluster.administration("n1").census(), CALL_MILLIS);
    }

    /** And then for the shards to open. */
    void awaitCensus() {
        for (int seconds = 0; census().isOpen(); seconds++) {
            assertThat(seconds)
                    .as("seconds, with %s", cluster.node("n0").problems())
                    .isLessThan(60);
            cluster.world.runFor(1_000);
        }
        cluster.world.runFor(1_000);
    }
}
