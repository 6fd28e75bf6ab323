package io.idgraph.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.control.api.ClusterView;
import io.idgraph.control.api.ControlSettings;
import io.idgraph.rpc.Futures;
import io.idgraph.simulated.Drive;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FailedDiskTest {
    private static final long REBUILD_MILLIS = ControlSettings.defaults().rebuildAfterMillis() + 60_000;

    private final BareCluster cluster = new BareCluster(1).up(3);
    private final Drive drive = cluster.world.machine("n2").drive();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itsNodeIsNamedAndRebuiltLikeADeadOne(boolean hangs) {
        if (hangs) {
            drive.setSyncMicros(Integer.MAX_VALUE - 2, Integer.MAX_VALUE - 1);
        } else {
            drive.failSyncs(1);
        }
        Futures.detach(cluster.control("n0").directory().ensureTenant("shop", cluster.deadline("n0")));
        cluster.world.runFor(20_000);

        assertThat(cluster.control("n2").health().whyNotReady()).contains("disk");
        awaitProblem("disk_failed");

        cluster.world.addMachine("n3");
        cluster.start("n3");
        cluster.awaitView("n0", REBUILD_MILLIS, view -> BareCluster.replicasOn(view, "n2") == 0);
    }

    @Test
    void aNodeIsUpAgainOnceItsDiskWorks() {
        drive.failSyncs(1);
        cluster.ensureTenant("n0", "shop", 1);
        cluster.awaitView("n0", REBUILD_MILLIS, view -> BareCluster.count(view, ClusterView.State.DOWN) == 1);

        drive.mend();

        cluster.awaitView(
                "n0", 10_000, view -> view.problems().isEmpty() && BareCluster.count(view, ClusterView.State.UP) == 3);
    }

    @Test
    void nodesStayReadyWhileEveryDiskHangs() {
        cluster.world
                .machines()
                .forEach(machine -> machine.drive().setSyncMicros(Integer.MAX_VALUE - 2, Integer.MAX_VALUE - 1));
        cluster.world.runFor(30_000);

        assertThat(cluster.world.machines()).allSatisfy(machine -> {
            assertThat(cluster.problemsOf(machine.name())).contains("disk_failed");
            assertThat(cluster.control(machine.name()).health().whyNotReady()).isNull();
        });
    }

    @Test
    void aFullDiskIsNamed() {
        drive.fill(0);

        awaitProblem("disk_full");
    }

    @Test
    void soIsOneThatFailsNowAndThenUntilItWorks() {
        drive.failSyncs(0.1);
        for (int i = 0; i < 100; i++) {
            cluster.ensureTenant("n0", "shop" + i, 1);
            cluster.world.runFor(200);
        }
        awaitProblem("disk_flaky");

        drive.mend();
        cluster.awaitView("n0", 35_000, view -> view.problems().isEmpty());
    }

    @Test
    void nobodyIsToldToEmptyTwoFailedDisks() {
        drive.failSyncs(1);
        cluster.world.machine("n1").drive().failSyncs(1);
        cluster.world.runFor(60_000);

        assertThat(cluster.problemsOf("n2")).contains("disk_failed", "empty one only if every other node is up");
        assertThat(cluster.problemsOf("n0")).contains("stalled_shard", "or repair their disks");
    }

    private void awaitProblem(String kind) {
        cluster.awaitView(
                "n0",
                10_000,
                view -> view.problems().stream()
                        .anyMatch(listed -> listed.node().equals("n2")
                                && listed.problem().kind().equals(kind)));
    }
}
