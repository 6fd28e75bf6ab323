package io.idgraph.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.idgraph.control.api.Administration;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.control.catalog.Change;
import io.idgraph.control.catalog.ShardEntry;
import io.idgraph.replication.Group;
import io.idgraph.simulated.Machine;
import io.idgraph.wire.ByteWriter;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Every control leader has the same bugs, so one that stops its node stops three. */
class LeadersBugsTest {
    private final BareCluster cluster = new BareCluster(1).up(4);

    @Test
    void anUnreadableEntryIsRefusedAndTheGroupGoesOn() {
        Group leader = cluster.replicas(
                        cluster.ask("n0", Administration::cluster).controlLeader())
                .group(ShardEntry.CONTROL_GROUP);

        assertThat(leader.propose(new ByteWriter().u8(4).varint(1).u8(127).toBytes()))
                .isCompletedExceptionally();

        assertThat(cluster.ensureTenant("n0", "t", 1).name()).isEqualTo("t");
    }

    @Test
    void aPlannerThatThrowsIsListedUntilItWorksAgain() {
        TenantEntry tenant = cluster.ensureTenant("n0", "t", 1);
        int noShard = 999;

        cluster.wish(List.of(new Change.PlacementWanted(tenant.id(), noShard, List.of(noShard))));
        cluster.awaitView("n0", 40_000, view -> view.problems().toString().contains("planner_failed"));
        cluster.up(5).ensureTenant("n0", "other", 1);

        cluster.wish(List.of(new Change.PlacementWanted(tenant.id(), tenant.home(), List.of(tenant.home()))));
        cluster.awaitView("n0", 40_000, view -> view.problems().isEmpty());
        assertThat(cluster.world.machines()).allMatch(Machine::isRunning);
    }

    @Test
    @ExpectedToFail(value = "the catalog may be half changed", withExceptions = AssertionError.class)
    void anEntryThatCanBeReadButNotAppliedStopsNoNode() {
        var overflow = new Change.Leapt(0, 0, 0, Integer.MAX_VALUE);

        assertThatCode(() -> cluster.wish(List.of(overflow, overflow))).doesNotThrowAnyException();
    }
}
