package io.idgraph.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.idgraph.control.api.KeyHash;
import io.idgraph.control.api.KeyScope;
import io.idgraph.rpc.ServiceException;
import io.idgraph.simulated.Machine;
import io.idgraph.simulated.NetworkConditions;
import io.idgraph.simulated.World;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClockZonesTest {
    private static final long HOUR = 3_600_000;

    private final BareCluster cluster = new BareCluster(1);
    private final World world = cluster.world;

    @ParameterizedTest
    @ValueSource(longs = {HOUR, -HOUR, 900, -900})
    void oneMachineOfThreeIsOutvotedHoweverManyNodesItRuns(long step) {
        cluster.zoneOf = node -> "machine " + "abcaabbcc".charAt(node.charAt(1) - '0');
        cluster.up(9);
        for (String zone : List.of("machine a", "machine b", "machine c")) {
            Map<Boolean, List<Machine>> byIsWrong = world.machines().stream()
                    .collect(Collectors.partitioningBy(
                            machine -> cluster.zoneOf.apply(machine.name()).equals(zone)));
            byIsWrong.get(true).forEach(machine -> machine.jumpWallClock(step));
            world.runFor(10_000);

            assertAllKeepTimeOf(byIsWrong.get(false).getFirst());
            byIsWrong.get(true).forEach(machine -> machine.jumpWallClock(-step));
            world.runFor(5_000);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"aaa", "aab", "aabb", "abc"})
    void oneNodeIsOutvotedWhateverTheZones(String zones) {
        cluster.zoneOf = node -> "" + zones.charAt(node.charAt(1) - '0');
        cluster.up(zones.length());
        world.machine("n2").jumpWallClock(HOUR);
        world.runFor(10_000);

        assertAllKeepTimeOf(world.machine("n0"));
    }

    @ParameterizedTest
    @ValueSource(longs = {-900, -100, 100, 900})
    void aClockThatIsLessThanASecondOffStampsNothing(long step) {
        cluster.up(3);
        world.machine("n1").jumpWallClock(step);
        assertAllKeepTimeOf(world.machine("n0"));
        world.runFor(10_000);

        assertAllKeepTimeOf(world.machine("n0"));
    }

    @Test
    void aZoneThatIsTurnedOffBlocksNoVote() {
        cluster.zoneOf = node -> "" + "aaabb".charAt(node.charAt(1) - '0');
        cluster.up(5);
        List<Machine> wrong = List.of(world.machine("n3"), world.machine("n4"));
        wrong.forEach(machine -> machine.jumpWallClock(HOUR));
        world.runFor(10_000);
        assertThatThrownBy(() -> cluster.control("n0").health().nowMillis()).isInstanceOf(ServiceException.class);

        wrong.forEach(Machine::kill);
        world.runFor(15_000);

        assertAllKeepTimeOf(world.machine("n0"));
    }

    @Test
    void wrongNeighboursAreOutvotedByTheWholeCluster() {
        cluster.up(7);
        List<String> wrong = List.of("n0", "n1", "n2");
        for (String node : wrong) {
            world.machine(node).kill();
            world.machine(node).jumpWallClock(HOUR);
        }
        wrong.forEach(cluster::start);
        world.runFor(20_000);

        assertAllKeepTimeOf(world.machine("n6"));
    }

    @Test
    void wrongClocksThatHearOnlyEachOtherDateNothing() {
        cluster.up(5);
        world.machines().forEach(Machine::kill);
        for (String node : List.of("n0", "n1")) {
            world.machine(node).jumpWallClock(HOUR);
            cluster.start(node);
        }
        world.runFor(20_000);

        assertThat(cluster.control("n0").health().sureMillis()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3, 5})
    void aNodeThatHasJustBecomeReadyIsSureOfTheTime(int restarted) {
        cluster.up(restarted < 5 ? 3 : 5);
        world.machines().forEach(Machine::kill);
        List<String> nodes =
                IntStream.range(0, restarted).mapToObj(i -> "n" + i).toList();
        for (String node : nodes) {
            cluster.start(node);
            world.runFor(node.equals(nodes.getLast()) ? 0 : 130);
        }

        assertThat(world.runUntil(
                        () -> nodes.stream()
                                .map(node -> cluster.control(node).health())
                                .anyMatch(health ->
                                        health.isReady() && health.sureMillis().isEmpty()),
                        20_000))
                .isFalse();
        assertThat(nodes).allMatch(node -> cluster.control(node).health().isReady());
    }

    /** The clocks are polled again every ten minutes. */
    @Test
    void answersThatComeTooLateUndoNoVerdict() {
        cluster.up(3);
        world.runFor(590_000);
        world.network().setConditions(new NetworkConditions(300_000, 300_000, 0, 0, 1, 1));

        assertThat(world.runUntil(
                        () -> cluster.control("n0").health().sureMillis().isEmpty(), 30_000))
                .isFalse();
    }

    @Test
    void aKeyIsMadeThoughNoClocksAgree() {
        cluster.up(3).ensureTenant("n0", "shop", 1);
        world.machine("n1").jumpWallClock(HOUR);
        world.machine("n2").jumpWallClock(-HOUR);
        world.runFor(10_000);

        assertThat(cluster.failureOf("n0", admin -> admin.createKey("shop", KeyHash.of("a key"), KeyScope.READ, "")))
                .isNull();
    }

    private void assertAllKeepTimeOf(Machine right) {
        for (Machine machine :
                world.machines().stream().filter(Machine::isRunning).toList()) {
            assertThat(cluster.control(machine.name()).health().nowMillis() - right.wallMillis())
                    .as(machine.name())
                    .isBetween(-20L, 20L);
        }
    }
}
