package io.idgraph.control;

import static io.idgraph.control.BareCluster.count;
import static io.idgraph.control.BareCluster.replicasOn;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.control.api.Administration;
import io.idgraph.control.api.ClusterView;
import io.idgraph.control.api.ClusterView.State;
import io.idgraph.control.api.ShardLoad;
import io.idgraph.control.api.ShardLoad.TenantLoad;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.control.catalog.ShardEntry;
import io.idgraph.rpc.Failure;
import io.idgraph.simulated.Drive;
import io.idgraph.simulated.World;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Nodes come, go and fail. */
class MembershipTest {
    private final BareCluster cluster = new BareCluster(2);
    private final World world = cluster.world;

    @Test
    void threeNodesGrowToSixAndBalance() {
        cluster.up(3).up(6);
        world.runFor(60_000);
        ClusterView view = cluster.ask("n5", Administration::cluster);

        assertThat(view.shards()).hasSize(6).allMatch(shard -> shard.leader() != null);
        assertThat(view.nodes()).allSatisfy(node -> {
            assertThat(replicasOn(view, node.id())).isEqualTo(3);
            assertThat(view.shards())
                    .filteredOn(shard -> shard.leader().equals(node.id()))
                    .hasSizeLessThanOrEqualTo(2);
        });
        world.runFor(60_000);
        assertThat(cluster.ask("n5", Administration::cluster)).isEqualTo(view);
    }

    @Test
    void aLostControlLeaderIsShownDownAtOnceAndRebuiltAfterAMinute() {
        cluster.up(5);
        world.runFor(30_000);
        String lost = cluster.ask("n4", Administration::cluster).controlLeader();
        world.machine(lost).losePower();
        cluster.awaitView("n4", 6_000, view -> count(view, State.DOWN) == 1);
        world.runFor(45_000);
        assertThat(replicasOn(cluster.ask("n4", Administration::cluster), lost)).isEqualTo(3);

        cluster.awaitView("n4", 40_000, view -> replicasOn(view, lost) == 0);
        world.runFor(5_000);
        List<String> control = cluster.control("n4").directory().nodesOf(ShardEntry.CONTROL_GROUP);
        assertThat(control).hasSize(3).doesNotContain(lost);
        world.machine(control.getFirst()).kill();
        assertThat(cluster.ensureTenant("n4", "after-two-losses", 1).name()).isEqualTo("after-two-losses");
    }

    @Test
    void aDecommissionedNodeStaysOutOnABackupFromBeforeThat() {
        cluster.up(4);
        world.runFor(100);
        assertStaysOutOnABackupFromNow();
    }

    @Test
    void alsoOnOneFromTheMomentWhenItWasFirstReady() {
        cluster.up(4);
        assertStaysOutOnABackupFromNow();
    }

    private void assertStaysOutOnABackupFromNow() {
        Runnable restore = cluster.backUp(List.of("n3"), false);
        cluster.up(4).ask("n0", admin -> admin.decommission("n3"));
        cluster.awaitView("n0", 60_000, view -> view.nodes().size() == 3);

        restore.run();
        cluster.start("n3");
        world.runFor(20_000);

        assertThat(cluster.ask("n0", Administration::cluster).nodes()).hasSize(3);
    }

    @Test
    void aDecommissionedNodeStaysOutOnACopyOfItsDisk() {
        cluster.up(4).ask("n0", admin -> admin.decommission("n3"));
        cluster.awaitView("n0", 60_000, view -> view.nodes().size() == 3);
        cluster.backUp(List.of("n3"), false).run();

        cluster.start("n3");
        cluster.world.runFor(10_000);

        assertThat(cluster.ask("n0", Administration::cluster).nodes()).hasSize(3);
    }

    @Test
    void aNodeThatJoinedAgainIsAMemberAfterARestoreFromBeforeThat() {
        List<String> founders = List.of("n0", "n1", "n2");
        cluster.up(4).ask("n0", admin -> admin.decommission("n3"));
        cluster.awaitView("n0", 60_000, view -> view.nodes().size() == 3);
        world.runFor(30_000);
        Runnable restore = cluster.backUp(founders, false);
        world.machine("n3").kill();
        world.machine("n3").drive().wipe();
        cluster.up(4).awaitView("n0", 60_000, view -> replicasOn(view, "n3") == 3);
        world.runFor(30_000);
        world.machine("n3").kill();

        restore.run();
        List.of("n0", "n1", "n2", "n3").forEach(cluster::start);
        world.runFor(60_000);

        assertThat(cluster.ask("n0", Administration::cluster).nodes()).hasSize(4);
    }

    @Test
    void anIdWhoseFirstDiskNeverWorkedMayJoinAgain() {
        Drive drive = retireWithoutDisk();
        world.machine("n3").kill();
        drive.mend();
        drive.wipe();

        cluster.start("n3");
        world.runFor(20_000);

        assertThat(cluster.ask("n0", Administration::cluster).nodes()).hasSize(4);
        cluster.awaitView("n0", 60_000, view -> replicasOn(view, "n3") == 3);
        cluster.ask("n0", admin -> admin.decommission("n3"));
        cluster.awaitView("n0", 60_000, view -> view.nodes().size() == 3);
        world.runFor(20_000);
        assertThat(cluster.ask("n0", Administration::cluster).nodes()).hasSize(3);
    }

    @Test
    void butNotBecauseThatDiskBeginsToWork() {
        retireWithoutDisk().mend();
        world.runFor(20_000);
        assertThat(cluster.ask("n0", Administration::cluster).nodes()).hasSize(3);

        world.machine("n3").kill();
        cluster.start("n3");
        world.runFor(20_000);
        assertThat(cluster.ask("n0", Administration::cluster).nodes()).hasSize(3);
    }

    private Drive retireWithoutDisk() {
        cluster.up(3);
        Drive drive = world.addMachine("n3").drive();
        drive.failSyncs(1);
        cluster.start("n3");
        cluster.awaitView("n0", 60_000, view -> view.nodes().size() == 4);
        cluster.ask("n0", admin -> admin.decommission("n3"));
        cluster.awaitView("n0", 60_000, view -> view.nodes().size() == 3);
        return drive;
    }

    @Test
    void allFoundersCanBeDecommissionedButNeverBelowThreeNodes() {
        TenantEntry shop = cluster.up(6).ensureTenant("n0", "shop", 1);
        List<String> founders = List.of("n0", "n1", "n2");
        founders.forEach(node -> cluster.ask("n4", admin -> admin.decommission(node)));
        assertThat(cluster.failureOf("n4", admin -> admin.decommission("n3"))).isEqualTo(Failure.CONFLICT);
        cluster.awaitView("n4", 90_000, view -> view.nodes().size() == 3);
        world.runFor(30_000);

        assertThat(founders)
                .allSatisfy(node -> assertThat(cluster.groupsOn(node)).isEmpty());
        assertThat(cluster.ask("n4", Administration::cluster).nodes()).hasSize(3);
        founders.forEach(node -> world.machine(node).kill());
        assertThat(cluster.ask("n4", Administration::tenants)).containsExactly(shop);
    }

    @Test
    void aRetiredNodeMayJoinAgainWithAnEmptyDisk() {
        cluster.up(4).ask("n0", admin -> admin.decommission("n3"));
        cluster.awaitView("n0", 60_000, view -> view.nodes().size() == 3);
        world.machine("n3").kill();
        world.machine("n3").drive().wipe();
        cluster.up(4).awaitView("n0", 60_000, view -> replicasOn(view, "n3") == 3);
    }

    @Test
    void alsoIfItRestartsBeforeItHasJoined() {
        cluster.up(4).ask("n0", admin -> admin.decommission("n3"));
        cluster.awaitView("n0", 60_000, view -> view.nodes().size() == 3);
        List.of("n0", "n2", "n3").forEach(node -> world.machine(node).kill());
        world.machine("n3").drive().wipe();
        cluster.start("n3");
        world.runFor(10_000);
        assertThat(world.machine("n3").drive().fileNames()).contains("directory");
        world.machine("n3").kill();

        cluster.up(4).awaitView("n0", 60_000, view -> replicasOn(view, "n3") == 3);
    }

    @Test
    void aFounderThatNeverStartsIsReplaced() {
        world.addMachine("n3");
        List.of("n0", "n1", "n3").forEach(cluster::start);
        // Their disks may be snapshots from before a founding that only n2 remembers.
        assertThat(world.runUntil(cluster.control("n3").health()::isReady, 10_000))
                .isFalse();
        cluster.control("n0").administration().vouch(List.of("n0", "n1"));
        assertThat(world.runUntil(cluster.control("n3").health()::isReady, 20_000))
                .isTrue();
        world.runFor(90_000);

        assertThat(cluster.control("n3").directory().nodesOf(ShardEntry.CONTROL_GROUP))
                .containsExactly("n0", "n1", "n3");
    }

    @Test
    void aWipedNodeGetsItsReplicasBack() {
        cluster.up(3);
        world.machine("n2").kill();
        world.machine("n2").drive().wipe();
        world.runFor(3_000);
        cluster.up(3);

        assertThat(cluster.groupsOn("n2")).hasSize(5);
    }

    @Test
    void loadReportsWidenATenantAndRecordItsNewestHome() {
        TenantEntry shop = cluster.up(6).ensureTenant("n0", "shop", 1);
        int newHome = shop.home() % 4 + 1;
        long bytes = 1_600L << 20;
        cluster.loads.add(new ShardLoad(
                shop.home(), bytes, List.of(new TenantLoad(shop.id(), bytes, 0, 0, List.of(shop.home())))));
        world.runFor(30_000);
        assertThat(cluster.control("n5").directory().cachedTenant(shop.id()).wantedShards())
                .hasSize(6);

        cluster.loads.add(new ShardLoad(newHome, 0, List.of(new TenantLoad(shop.id(), 0, 1, 0, List.of(shop.home())))));
        world.runFor(20_000);
        assertThat(cluster.control("n5").directory().cachedTenant(shop.id()).home())
                .isEqualTo(newHome);
    }

    @Test
    void aSeedReplaysTheSameRun() {
        var again = new BareCluster(2).up(5);
        assertThat(cluster.up(5).world.traceHash()).isEqualTo(again.world.traceHash());
    }
}
