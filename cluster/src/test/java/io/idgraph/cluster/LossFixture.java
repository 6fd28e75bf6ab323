package io.idgraph.cluster;

import static io.idgraph.cluster.TestCluster.CALL_MILLIS;
import static io.idgraph.cluster.TestCluster.link;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cluster.api.IdentityService;
import io.idgraph.control.api.StallReport;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.replication.Stall;
import io.idgraph.rpc.Failure;
import io.idgraph.simulated.Drive;
import io.idgraph.simulated.Machine;
import java.util.List;
import java.util.stream.Stream;

/** A simulated cluster, and the ways in which its disks are lost or go back. */
abstract class LossFixture {
    final TestCluster cluster;

    LossFixture() {
        this(TestCluster.TINY);
    }

    LossFixture(NodeSettings settings) {
        cluster = new TestCluster(settings);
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
    }

    void loseDisksAndAccept(List<String> nodes) {
        for (String node : nodes) {
            cluster.world.machine(node).kill();
            cluster.world.machine(node).drive().wipe();
        }
        cluster.startStoppedWithoutWaiting();
        cluster.world.runFor(10_000);
        StallReport waiting = cluster.world.await(cluster.administration("n1").stalls(), CALL_MILLIS);
        assertThat(waiting.stalls()).hasSize(5).noneMatch(Stall::isReopening);

        StallReport accepted = cluster.world.await(cluster.administration("n1").acceptLoss(List.of()), CALL_MILLIS);

        assertThat(accepted.stalls()).hasSize(5).allMatch(Stall::isReopening);
    }

    List<Drive.Image> backUp() {
        return cluster.nodeMachines().stream()
                .map(machine -> machine.drive().copy())
                .toList();
    }

    void restore(List<Drive.Image> backups) {
        for (int i = 0; i < backups.size(); i++) {
            cluster.nodeMachines().get(i).kill();
            cluster.nodeMachines().get(i).drive().restore(backups.get(i), false);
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
}
