package io.idgraph.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.control.api.Administration;
import io.idgraph.control.api.KeyHash;
import io.idgraph.control.api.KeyScope;
import io.idgraph.control.catalog.ShardEntry;
import io.idgraph.rpc.Failure;
import io.idgraph.simulated.Machine;
import io.idgraph.simulated.NetworkConditions;
import io.idgraph.simulated.World;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Who takes keys while the control leader is out of reach. {@code -Dnodes=1000} runs the large cluster at full size. */
class KeyLeaseTest {
    private static final KeyHash KEY = KeyHash.of("a key");
    private static final long LEASE_MILLIS = 25_000;
    private static final int MANY = Integer.getInteger("nodes", 60);

    private BareCluster cluster;
    private World world;
    private List<String> nodes;

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5})
    void aMinorityStopsWithinTheLeaseSaysSoAndComesBack(int seed) {
        start(seed, 7);
        List<String> minority = others().subList(0, 2);
        world.runFor(seed * 1_000L);
        world.network().isolate(minority);
        world.runFor(15_000);
        assertThat(minority).allMatch(this::accepts);

        world.runFor(LEASE_MILLIS - 15_000);
        assertThat(world.runUntil(() -> minority.stream().anyMatch(this::accepts), 120_000))
                .isFalse();
        for (String node : minority) {
            long asked = world.millis();
            assertThat(cluster.failureOf(node, admin -> admin.key(KEY))).isEqualTo(Failure.UNAVAILABLE);
            assertThat(world.millis() - asked).isLessThan(10);
            assertThat(cluster.control(node).health().whyNotReady()).contains("most of the nodes");
            assertThat(cluster.ask(node, Administration::cluster).problems().toString())
                    .contains("minority");
        }

        world.network().heal();
        assertThat(world.runUntil(() -> nodes.stream().allMatch(this::accepts), 2_000))
                .isTrue();
        world.runFor(1_000);
        assertThat(nodes).allMatch(node -> cluster.control(node).health().isReady());
        assertThat(nodes).noneMatch(node -> cluster.problemsOf(node).contains("minority"));
    }

    @Test
    void halfOfTheNodesAreNoMajority() {
        start(1, 6);
        List<String> half = others().subList(0, 3);
        world.network().isolate(half);
        world.runFor(LEASE_MILLIS);
        assertThat(half).noneMatch(this::accepts);
    }

    /** Until it next looks at the time, it answers heartbeats as if it led. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5})
    void aDeposedLeaderThatWakesConfirmsNothing(int seed) {
        start(seed, 7);
        String deposed = cluster.ask("n0", Administration::cluster).controlLeader();
        List<String> side = List.of(deposed, others().getFirst());
        world.machine(deposed).pause();
        world.network().isolate(side);
        world.runFor(LEASE_MILLIS);
        cluster.ask(others().getLast(), admin -> admin.revokeKey("shop", KEY.id()));

        world.machine(deposed).resume();
        assertThat(world.runUntil(() -> side.stream().anyMatch(this::accepts), 30_000))
                .isFalse();
    }

    @Test
    void anAnswerThatWaitedInASocketIsAsOldAsItsQuestion() {
        start(1, 5);
        List<String> side = others();
        var slow = new NetworkConditions(2_000_000, 2_000_000, 0, 0, 1, 1);
        world.network().setFilter(sent -> {
            world.network().setConditions(side.contains(sent.to()) ? slow : NetworkConditions.HEALTHY);
            return true;
        });
        world.runFor(30_000);
        assertThat(side).allMatch(this::accepts);

        side.forEach(node -> world.machine(node).pause());
        world.runFor(LEASE_MILLIS);
        world.network().isolate(side);
        side.forEach(node -> world.machine(node).resume());
        assertThat(world.runUntil(() -> side.stream().anyMatch(this::accepts), 30_000))
                .isFalse();
    }

    @Test
    void aRestartedMinorityTakesNoKey() {
        start(1, 5);
        List<String> side = others();
        world.machines().forEach(Machine::kill);
        side.forEach(cluster::start);
        assertThat(world.runUntil(() -> side.stream().anyMatch(this::accepts), 30_000))
                .isFalse();
    }

    @Test
    void aNewDiskHasNoVote() {
        start(1, 7);
        List<String> missedIt = others().subList(0, 3);
        String wiped = others().getLast();
        world.network().isolate(missedIt);
        assertThat(cluster.<List<String>>ask("n0", admin -> admin.revokeKey("shop", KEY.id())))
                .isEqualTo(missedIt);

        world.machine(wiped).kill();
        world.machine(wiped).drive().wipe();
        world.network().heal();
        world.network().isolate(others());
        cluster.start(wiped, missedIt);
        world.runFor(LEASE_MILLIS);
        assertThat(others()).noneMatch(this::accepts);
    }

    @Test
    void theControlLeadersSideServesHoweverSmall() {
        start(1, 9);
        others().forEach(node -> world.machine(node).kill());
        assertAlwaysAccept(controlGroup(), 60_000);
    }

    /** To them the control group is down, and then they must serve. */
    @Test
    void mostOfTheNodesConfirmEachOtherAndAreNamed() {
        start(1, 11);
        List<String> most = others();
        world.network().isolate(most);
        assertThat(cluster.<List<String>>ask(controlGroup().getFirst(), admin -> admin.revokeKey("shop", KEY.id())))
                .containsExactlyInAnyOrderElementsOf(most);
        assertAlwaysAccept(most, 60_000);

        world.network().heal();
        assertThat(world.runUntil(() -> most.stream().noneMatch(this::accepts), 3_000))
                .isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void aClusterServesWithoutItsControlGroupAlsoAfterARestart(int seed) {
        start(seed, 5);
        List<String> left = nodes.stream()
                .filter(node -> !controlGroup().subList(0, 2).contains(node))
                .toList();
        nodes.stream()
                .filter(node -> !left.contains(node))
                .forEach(node -> world.machine(node).kill());
        assertAlwaysAccept(left, 120_000);

        left.forEach(node -> world.machine(node).kill());
        left.forEach(cluster::start);
        assertThat(cluster.failureOf(left.getFirst(), admin -> admin.key(KEY))).isNull();
        world.runFor(1_000);
        assertAlwaysAccept(left, 60_000);
        assertThat(left)
                .allMatch(node -> cluster.control(node).health().sureMillis().isPresent());
    }

    @Test
    void soDoesALargeOneWithAThirdOfItsNodesDownAndFewMessages() {
        start(1, MANY);
        List<String> left = others().subList(0, MANY * 2 / 3);
        nodes.stream()
                .filter(node -> !left.contains(node))
                .forEach(node -> world.machine(node).kill());
        world.runFor(10_000);
        long before = world.network().messagesSent();
        assertAlwaysAccept(left, 60_000);
        long each = (world.network().messagesSent() - before) / left.size() / 60;
        System.out.printf("without the control group, each of %d nodes sends %d messages a second%n", MANY, each);
        assertThat(each).isLessThan(200);

        List<String> minority = left.subList(0, MANY / 2);
        world.network().isolate(minority);
        world.runFor(LEASE_MILLIS);
        assertThat(left).noneMatch(this::accepts);
    }

    private void start(int seed, int size) {
        cluster = new BareCluster(seed).up(size);
        world = cluster.world;
        nodes = IntStream.range(0, size).mapToObj(index -> "n" + index).toList();
        cluster.ensureTenant("n0", "shop", 1);
        cluster.ask("n0", admin -> admin.createKey("shop", KEY, KeyScope.WRITE, ""));
        world.runFor(60_000);
    }

    private List<String> controlGroup() {
        return cluster.control("n0").directory().nodesOf(ShardEntry.CONTROL_GROUP);
    }

    private List<String> others() {
        return nodes.stream().filter(node -> !controlGroup().contains(node)).toList();
    }

    private void assertAlwaysAccept(List<String> some, long millis) {
        for (long end = world.millis() + millis; world.millis() < end; world.runFor(50)) {
            assertThat(some).allMatch(this::accepts);
        }
    }

    private boolean accepts(String node) {
        return cluster.control(node).administration().cachedKey(KEY) != null;
    }
}
