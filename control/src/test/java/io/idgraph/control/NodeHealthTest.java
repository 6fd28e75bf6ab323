package io.idgraph.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.idgraph.control.api.Administration;
import io.idgraph.control.api.ClusterView;
import io.idgraph.control.api.NodeHealth;
import io.idgraph.platform.Network;
import io.idgraph.replication.Group;
import io.idgraph.rpc.ServiceException;
import io.idgraph.simulated.Machine;
import io.idgraph.simulated.World;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NodeHealthTest {
    private static final long HOURS = 3 * 3_600_000;

    private final BareCluster cluster = new BareCluster(1).up(3);
    private final World world = cluster.world;

    @Test
    void aNodeThatLosesItsPeersSaysSoWithinASecondAndFailsWhatWaits() {
        world.network().isolate(List.of("n2"));
        var waiting = cluster.control("n2").directory().ensureTenant("shop", cluster.deadline("n2"));

        world.runFor(1_000);

        assertThat(waiting).isCompletedExceptionally();
        assertThat(health("n2").whyNotReady()).isEqualTo(NodeHealth.CUT_OFF);
        assertThat(world.runUntil(() -> !health("n0").isReady() || !health("n1").isReady(), 10_000))
                .isFalse();

        world.network().heal();
        assertThat(world.runUntil(health("n2")::isReady, 5_000)).isTrue();
    }

    @Test
    void aJoinerThatNobodyHasLetInIsNotReady() {
        world.addMachine("n3");
        world.network()
                .setFilter(sent -> sent.lane() != Network.Lane.REPLICATION
                        || List.of(sent.from(), sent.to()).contains("n3"));
        cluster.start("n3");

        assertThat(world.runUntil(health("n3")::isReady, 40_000)).isFalse();
        world.network().setFilter(_ -> true);
        assertThat(world.runUntil(health("n3")::isReady, 20_000)).isTrue();
    }

    @Test
    void aStartingNodeDoesNotCallItsDiskFull() {
        world.machine("n2").kill();
        cluster.start("n2");

        assertThat(cluster.replicas("n2").hasFullDisk()).isFalse();
    }

    @Test
    void aNodeThatOnlyHearsIsNotReady() {
        world.network().cutOneWay("n2", "n0");
        world.network().cutOneWay("n2", "n1");

        world.runFor(5_000);

        assertThat(health("n2").isReady()).isFalse();
    }

    @Test
    void aNodeIsNotListedAsUpBeforeItListens() {
        var listens = new AtomicBoolean();
        world.machine("n2").kill();
        cluster.start("n2");
        cluster.control("n2").startOnlyOnce(listens::get);

        world.runFor(20_000);
        cluster.awaitView("n0", 1_000, view -> BareCluster.count(view, ClusterView.State.RECOVERING) == 1);

        listens.set(true);
        cluster.awaitView("n0", 5_000, view -> BareCluster.count(view, ClusterView.State.UP) == 3);
    }

    @Test
    void aNodeThatIsHeldIsNeitherReadyNorListedAsUp() {
        var isCold = new AtomicBoolean(true);
        world.machine("n2").kill();
        cluster.start("n2");
        cluster.control("n2").holdWhile(() -> isCold.get() ? "cold" : null);

        world.runFor(20_000);
        assertThat(health("n2").whyNotReady()).isEqualTo("cold");
        cluster.awaitView("n0", 1_000, view -> BareCluster.count(view, ClusterView.State.RECOVERING) == 1);

        isCold.set(false);
        cluster.awaitView("n0", 5_000, view -> BareCluster.count(view, ClusterView.State.UP) == 3);
        assertThat(health("n2").isReady()).isTrue();
    }

    @Test
    void anEmptyNodeThatIsReadyIsStillRecoveringUntilItHasItsCopies() {
        world.runFor(10_000);
        world.machine("n2").kill();
        world.machine("n2").drive().wipe();
        world.network()
                .setFilter(
                        sent -> sent.lane() == Network.Lane.CALLS || !sent.to().equals("n2"));
        cluster.start("n2");

        assertThat(world.runUntil(() -> !health("n2").isRecovering(), 30_000)).isFalse();
        assertThat(health("n2").isReady()).isTrue();

        world.network().setFilter(_ -> true);
        assertThat(world.runUntil(() -> !health("n2").isRecovering(), 30_000)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10})
    void theNextDiskMayBeLostAsSoonAsANodeHasRecovered(long seed) {
        var rolled = new BareCluster(seed).up(3);
        rolled.world.runFor(10_000);

        for (Machine machine : rolled.world.machines()) {
            machine.kill();
            machine.drive().wipe();
            rolled.start(machine.name());
            NodeHealth health = rolled.control(machine.name()).health();
            assertThat(rolled.world.runUntil(() -> !health.isRecovering(), 30_000))
                    .isTrue();
        }

        rolled.world.runFor(10_000);
        assertThat(rolled.groupsOn("n2")).hasSize(5).allMatch(group -> group.leader() != null);
    }

    @Test
    void aRestartAloneIsNotReadyAndOnePeerIsEnough() {
        world.machines().forEach(Machine::kill);
        cluster.start("n0");
        assertThat(world.runUntil(health("n0")::isReady, 30_000)).isFalse();

        cluster.start("n1");

        assertThat(world.runUntil(() -> health("n0").isReady() && health("n1").isReady(), 5_000))
                .isTrue();
        assertThat(cluster.groupsOn("n1")).hasSize(5).allMatch(group -> group.id() == 0 || group.leader() != null);
    }

    @Test
    void aNodeThatLeavesIsNotReadyAndIsGivenNoLeadershipAgain() {
        world.runFor(10_000);
        assertThat(cluster.groupsOn("n1")).anyMatch(Group::isLeader);

        cluster.control("n1").leave();

        assertThat(health("n1").whyNotReady()).contains("stopping");
        world.runFor(200);
        assertThat(world.runUntil(() -> cluster.groupsOn("n1").stream().anyMatch(Group::isLeader), 30_000))
                .isFalse();
        assertThat(cluster.groupsOn("n0")).allMatch(group -> group.leader() != null);
    }

    @Test
    void aPausedNodeDoesNotBlameItsPeers() {
        world.machine("n2").pause();
        world.runFor(2_000);
        world.machine("n2").resume();

        assertThat(world.runUntil(health("n2")::isCutOff, 3_000)).isFalse();
    }

    @ParameterizedTest
    @ValueSource(longs = {-HOURS, HOURS, 2_000})
    void aNodeWhoseClockStepsGoesByItsPeersFromThatMoment(long step) {
        world.machine("n1").jumpWallClock(step);

        assertKeepTime("n0", "n1", "n2");
        world.runFor(10_000);
        assertKeepTime("n0", "n1", "n2");
        assertThat(cluster.ask("n0", Administration::cluster).problems())
                .singleElement()
                .asString()
                .contains("n1", "its clock is " + Math.abs(step) / 1_000 + " s " + (step < 0 ? "behind" : "ahead"));

        world.machine("n1").jumpWallClock(-step);
        assertKeepTime("n1");
        cluster.awaitView("n0", 2_000, view -> view.problems().isEmpty());
    }

    @Test
    void aNodeThatStartsWithAWrongClockBesideOnePeerTakesThatPeersWord() {
        world.machine("n1").kill();
        world.machine("n2").kill();
        world.machine("n1").jumpWallClock(-HOURS);
        cluster.start("n1");
        assertThatThrownBy(health("n1")::nowMillis).isInstanceOf(ServiceException.class);

        world.runFor(10_000);

        assertKeepTime("n0", "n1");
    }

    @Test
    void twoNodesThatDisagreeStampNothingUntilAThirdComes() {
        world.machines().forEach(Machine::kill);
        world.machine("n1").jumpWallClock(HOURS);
        cluster.start("n0");
        cluster.start("n1");
        world.runFor(10_000);

        assertThatThrownBy(health("n0")::nowMillis).isInstanceOf(ServiceException.class);
        assertThatThrownBy(health("n1")::nowMillis).isInstanceOf(ServiceException.class);
        assertThat(cluster.ask("n0", Administration::cluster).problems().toString())
                .contains("no majority");

        cluster.start("n2");
        world.runFor(2_000);
        assertKeepTime("n0", "n1", "n2");
    }

    @Test
    void clocksThatAreAllSetTogetherAreBelieved() {
        world.machines().forEach(machine -> machine.jumpWallClock(HOURS));

        world.runFor(1_000);

        assertKeepTime("n0", "n1", "n2");
    }

    /** The first node's clock is the right one. */
    private void assertKeepTime(String... nodes) {
        for (String node : nodes) {
            assertThat(health(node).nowMillis() - world.machine("n0").wallMillis())
                    .as(node)
                    .isBetween(-20L, 20L);
        }
    }

    private NodeHealth health(String node) {
        return cluster.control(node).health();
    }
}
