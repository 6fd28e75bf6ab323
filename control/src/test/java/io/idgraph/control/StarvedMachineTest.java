package io.idgraph.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.control.api.Administration;
import io.idgraph.control.api.ClusterView;
import io.idgraph.control.catalog.ShardEntry;
import io.idgraph.simulated.Machine;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class StarvedMachineTest {
    private static final int STARVED_TASK_MICROS = 200;

    private BareCluster cluster;
    private String node;

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void itLosesItsLeadershipsAndThenItsReplicasAndGetsWorkAgainOnceItIsWell(long seed) {
        start(seed, 6);
        long replicas = replicas();

        starve(node);
        cluster.awaitView("n0", 25_000, view -> leads(view) == 0);
        assertThat(replicas()).isEqualTo(replicas);
        cluster.awaitView("n0", 30_000, view -> BareCluster.replicasOn(view, node) < replicas);
        cluster.world.runFor(10_000);
        assertThat(replicas()).isEqualTo(replicas - 1);
        cluster.awaitView("n0", 90_000, view -> BareCluster.replicasOn(view, node) == 0);
        cluster.world.runFor(30_000);
        assertNothingMovesFor(150);

        feed();
        assertNothingMovesFor(600);
        cluster.awaitView("n0", 2_400_000, view -> BareCluster.replicasOn(view, node) >= 2);
    }

    @Test
    @ExpectedToFail(value = "its starvation is remembered for 45 minutes", withExceptions = AssertionError.class)
    void anEmptiedMachineIsRefilledWithinTwoMinutesOfBeingFed() {
        start(1, 6);
        starve(node);
        cluster.world.runFor(300_000);
        if (replicas() > 0) {
            throw new IllegalStateException("it was not emptied");
        }

        feed();

        cluster.awaitView("n0", 120_000, view -> BareCluster.replicasOn(view, node) >= 2);
    }

    @Test
    void oneThatIsStarvedOnlyWhileItLeadsKeepsItsReplicasAndIsTriedRarely() {
        start(1, 3);
        long replicas = replicas();

        List<Integer> trials = secondsOfTrials(3_600);

        assertThat(trials.getFirst()).isBetween(480, 600);
        assertThat(trials).hasSize(4);
        for (int i = 1; i < trials.size(); i++) {
            assertThat(trials.get(i) - trials.get(i - 1)).isGreaterThan(600);
        }
        assertThat(replicas()).isEqualTo(replicas);
    }

    @Test
    @ExpectedToFail(value = "each trial is forgotten in the same time", withExceptions = AssertionError.class)
    void andEverMoreRarely() {
        start(1, 3);

        List<Integer> trials = secondsOfTrials(3_600);

        assertThat(trials.get(2) - trials.get(1)).isGreaterThan(2 * (trials.get(1) - trials.get(0)));
    }

    @Test
    void noReplicaMovesIfLosingItsLeadershipsIsEnough() {
        start(1, 6);
        starve(node);
        cluster.awaitView("n0", 25_000, view -> leads(view) == 0);

        feed();

        long replicas = replicas();
        cluster.world.runFor(50_000);
        assertThat(replicas()).isEqualTo(replicas);
    }

    @Test
    void aNewControlLeaderDoesNotFillTheMachineThatWasEmptied() {
        start(1, 6);
        node = "n4";
        starve(node);
        cluster.awaitView("n0", 180_000, view -> BareCluster.replicasOn(view, node) == 0);
        feed();
        cluster.world.runFor(30_000);

        String leader = view().controlLeader();
        cluster.replicas(leader).group(ShardEntry.CONTROL_GROUP).transferLeadership(leader.equals("n0") ? "n1" : "n0");
        cluster.world.runFor(120_000);

        assertThat(view().controlLeader()).isNotEqualTo(leader);
        assertThat(replicas()).isZero();
    }

    @Test
    void hiccupsMoveNothing() {
        start(1, 6);
        for (int i = 0; i < 8; i++) {
            starve(node);
            assertNothingMovesFor(7);
            feed();
            assertNothingMovesFor(11);
        }
    }

    @Test
    void noMachineIsEmptiedWhileAllAreStarved() {
        start(1, 6);
        List<List<String>> replicas = placesOfReplicas();

        view().nodes().forEach(each -> starve(each.id()));
        cluster.world.runFor(30_000);

        assertNothingMovesFor(120);
        assertThat(placesOfReplicas()).isEqualTo(replicas);
    }

    /** Starves the machine whenever it leads. */
    private List<Integer> secondsOfTrials(int seconds) {
        List<Integer> trials = new ArrayList<>();
        boolean led = true;
        for (int second = 0; second < seconds; second++) {
            boolean leads = leads(view()) > 0;
            if (leads && !led) {
                trials.add(second);
            }
            led = leads;
            if (leads) {
                starve(node);
            } else {
                feed();
            }
            cluster.world.runFor(1_000);
        }
        return trials;
    }

    private void start(long seed, int nodes) {
        cluster = new BareCluster(seed).up(nodes);
        cluster.world.runFor(60_000);
        node = view().shards().getFirst().leader();
    }

    private void starve(String name) {
        cluster.world.machine(name).setTaskMicros(STARVED_TASK_MICROS);
    }

    private void feed() {
        cluster.world.machine(node).setTaskMicros(Machine.USUAL_TASK_MICROS);
    }

    private void assertNothingMovesFor(int seconds) {
        List<ClusterView.Shard> shards = view().shards();
        for (int second = 0; second < seconds; second++) {
            cluster.world.runFor(1_000);
            assertThat(view().shards()).isEqualTo(shards);
        }
    }

    private List<List<String>> placesOfReplicas() {
        return view().shards().stream().map(ClusterView.Shard::replicas).toList();
    }

    private long replicas() {
        return BareCluster.replicasOn(view(), node);
    }

    private long leads(ClusterView view) {
        return view.shards().stream()
                .filter(shard -> node.equals(shard.leader()))
                .count();
    }

    private ClusterView view() {
        return cluster.ask("n0", Administration::cluster);
    }
}
