package io.idgraph.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.simulated.Machine;
import io.idgraph.simulated.World;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClockStepsTest {
    private static final long HOUR = 3_600_000;
    private static final List<String> NODES = List.of("n0", "n1", "n2");

    private final BareCluster cluster = new BareCluster(1).up(3);
    private final World world = cluster.world;

    @ParameterizedTest
    @ValueSource(longs = {HOUR, -HOUR, 15_000, -15_000})
    void everyTimeThatTheWrongClocksGaveStaysInDoubtAfterARestart(long step) {
        world.runFor(5_000);
        long latest = world.machine("n0").wallMillis() + Math.max(0, step);
        for (Machine machine : world.machines()) {
            machine.jumpWallClock(step);
            world.runFor(2_000);
        }
        world.runFor(10_000);
        world.machines().forEach(Machine::kill);
        NODES.forEach(cluster::start);
        cluster.awaitServing(NODES);

        assertThat(inDoubtUntil()).allSatisfy(until -> assertThat(until).isBetween(latest + 2_000, latest + 10_000));
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 40_000})
    void soDoThoseOfClocksThatWereSetBackWhileTheirNodesWereDown(long step) {
        world.runFor(5_000);
        long dated = cluster.control("n0").health().sureMillis().orElseThrow();
        world.runFor(1_000);
        world.machines().forEach(Machine::kill);
        world.machines().forEach(machine -> machine.jumpWallClock(-step));
        NODES.forEach(cluster::start);
        cluster.awaitServing(NODES);
        world.runFor(5_000);

        assertThat(inDoubtUntil())
                .allSatisfy(until -> assertThat(until >= dated).isEqualTo(step > 0));
    }

    @Test
    void noneIsInDoubtForOneWrongClockOrAPause() {
        world.runFor(5_000);
        world.machine("n1").jumpWallClock(HOUR);
        world.runFor(10_000);
        world.machine("n1").jumpWallClock(-HOUR);
        world.machine("n2").pause();
        world.runFor(60_000);
        world.machine("n2").resume();
        world.runFor(10_000);

        assertThat(inDoubtUntil()).containsOnly(0L);
    }

    private List<Long> inDoubtUntil() {
        return NODES.stream()
                .map(node -> cluster.control(node).administration().timesInDoubtUntil())
                .toList();
    }
}
