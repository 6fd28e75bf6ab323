package io.idgraph.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.control.api.Administration;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.control.identity.RestoreMark;
import io.idgraph.platform.Network.Lane;
import io.idgraph.simulated.Message;
import io.idgraph.simulated.World;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A cluster of three grows by n3, which then stays away while the others restart. */
class ForkTest {
    private static final List<String> FOUNDERS = List.of("n0", "n1", "n2");
    private static final List<String> ALL = List.of("n0", "n1", "n2", "n3");
    private static final long HOUR_MILLIS = 3_600_000;
    private static final int FORK_SEEDS = 20;

    private final BareCluster cluster = new BareCluster(1).up(3);
    private final World world = cluster.world;

    @Test
    void aNodeThatUnmarkedSnapshotsPredateIsKeptOutUntilItIsEmptied() {
        growAndThen(cluster.backUp(FOUNDERS, true));

        assertIsKeptOut("forked_history");

        world.machine("n3").kill();
        world.machine("n3").drive().wipe();
        cluster.start("n3");
        cluster.awaitServing(ALL);
    }

    @Test
    void soIsOneWhoseIdTheyHaveAsDecommissioned() {
        cluster.up(4);
        cluster.ask("n0", admin -> admin.decommission("n3"));
        cluster.awaitView("n0", 60_000, view -> view.nodes().size() == 3);
        world.runFor(30_000);
        world.machine("n3").kill();
        world.machine("n3").drive().wipe();

        growAndThen(cluster.backUp(FOUNDERS, true));

        assertIsKeptOut("forked_history");
    }

    @Test
    void aNodeThatIsMerelyBehindComesInAfterAPowerLoss() {
        growAndThen(() -> FOUNDERS.forEach(node -> world.machine(node).losePower()));
        cluster.ensureTenant("n0", "newer", 1);

        cluster.start("n3");

        cluster.awaitServing(ALL);
    }

    /** The snapshots' nodes may take the newer directory before their control group leaps, and all copies then agree. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void snapshotsThatMeetANewerDirectoryAtOnceLoseItsTenantInARestoreOnlyIfThatIsGivenUp(boolean keepsNewer) {
        int choices = 0;
        for (int run = 0; run < 2 * FORK_SEEDS; run++) {
            int seed = 1 + run % FORK_SEEDS;
            // The race depends on when the newer node next calls.
            BareCluster forked = forkAtOnce(seed, run < FORK_SEEDS ? 0 : seed * 53L);
            boolean hasTwoHistories =
                    forked.control("n0").administration().cachedTenants().isEmpty();

            forked.markAndStart(ALL, "word");
            if (hasTwoHistories) {
                choices++;
                choose(forked, keepsNewer);
            }

            boolean isGivenUp = hasTwoHistories && !keepsNewer;
            forked.awaitServing(isGivenUp ? FOUNDERS : ALL);
            assertThat(forked.<List<TenantEntry>>ask("n0", Administration::tenants))
                    .hasSize(isGivenUp ? 0 : 1);
            assertThat(forked.control("n3").administration().cachedTenants())
                    .extracting(TenantEntry::name)
                    .containsExactly("later");
        }
        assertThat(choices).isPositive();
    }

    @Test
    void snapshotsThatANewerNodeKnowsToBeOldWaitForARestore() {
        Runnable restore = cluster.backUp(FOUNDERS, true);
        cluster.up(4).ensureTenant("n0", "later", 1);
        world.runFor(10_000);
        restore.run();
        FOUNDERS.forEach(cluster::start);
        world.runFor(30_000);
        assertThat(FOUNDERS).allMatch(node -> cluster.groupsOn(node).isEmpty());
        assertThat(cluster.problemsOf("n0")).contains("old disks", "mark-restored");

        cluster.markAndStart(ALL, "word");

        cluster.awaitServing(ALL);
        assertThat(cluster.<List<TenantEntry>>ask("n0", Administration::tenants))
                .hasSize(1);
    }

    private static void choose(BareCluster forked, boolean keepsNewer) {
        forked.world.runFor(30_000);
        assertThat(ALL)
                .allSatisfy(node -> assertThat(forked.problemsOf(node))
                        .contains("restore_waits", "two histories", "[n0, n1, n2]", "[n3]"));
        if (!keepsNewer) {
            forked.ask("n1", admin -> admin.acceptLoss(List.of("n3")));
            return;
        }
        forked.ask("n3", admin -> admin.acceptLoss(FOUNDERS));
        forked.world.runFor(10_000);
        for (String founder : FOUNDERS) {
            assertThat(forked.control(founder).identity().isSealed()).isTrue();
            forked.world.machine(founder).kill();
            forked.world.machine(founder).drive().wipe();
        }
        FOUNDERS.forEach(founder -> forked.start(founder, List.of("n3")));
    }

    /** The replicas of n3 are kept apart, or they would tell the others that their disks are old. */
    private static BareCluster forkAtOnce(int seed, long delayMillis) {
        BareCluster forked = new BareCluster(seed).up(3);
        Runnable restore = forked.backUp(FOUNDERS, true);
        forked.up(4).ensureTenant("n0", "later", 1);
        forked.world.runFor(2_000);
        restore.run();
        forked.world.network().setFilter(sent -> sent.lane() != Lane.REPLICATION || !concernsNewerNode(sent));
        forked.world.runFor(delayMillis);
        FOUNDERS.forEach(forked::start);
        forked.world.runFor(30_000);
        forked.world.network().setFilter(_ -> true);
        assertThat(ALL)
                .anySatisfy(node ->
                        assertThat(forked.problemsOf(node)).contains("forked_history", "mark-restored --token"));
        return forked;
    }

    @Test
    void aNodeThatConnectedBeforeTheForkShowedIsKeptOutToo() {
        List<BareCluster> forks = IntStream.rangeClosed(1, 2 * FORK_SEEDS)
                .mapToObj(ForkTest::forkAfterConnecting)
                .toList();

        // In the others only handshakes show it, and the simulated network lists no problems for those.
        assertThat(forks)
                .anyMatch(forked ->
                        ALL.stream().anyMatch(node -> forked.problemsOf(node).contains("forked_history")));
    }

    private static BareCluster forkAfterConnecting(int seed) {
        BareCluster cluster = new BareCluster(seed).up(3);
        World world = cluster.world;
        Set<List<String>> connected = new HashSet<>();
        Runnable restore = cluster.backUp(FOUNDERS, true);
        growAndThen(cluster, () -> {
            restore.run();
            world.network()
                    .setFilter(sent -> !concernsNewerNode(sent) || connected.add(List.of(sent.from(), sent.to())));
            FOUNDERS.forEach(cluster::start);
            world.runFor(100);
            cluster.start("n3");
        });
        List<Message> delivered = new ArrayList<>();
        world.network().watchDeliveries(delivered::add);
        world.network().setFilter(_ -> true);
        world.runFor(10_000);
        assertThat(delivered).anyMatch(ForkTest::concernsNewerNode);

        delivered.clear();
        Set<String> objections = new HashSet<>();
        world.network().watchObjections(objection -> objections.add(objection.kind()));
        world.runFor(30_000);

        assertThat(delivered).noneMatch(ForkTest::concernsNewerNode);
        assertHandshakesFail(cluster, "forked_history");
        assertThat(objections).as("what real nodes would list, seed %d", seed).contains("forked_history");
        return cluster;
    }

    private static boolean concernsNewerNode(Message message) {
        return message.from().equals("n3") || message.to().equals("n3");
    }

    @Test
    void snapshotsFromBeforeARestoreKeepOutItsNodes() {
        Runnable older = cluster.backUp(FOUNDERS, true);
        cluster.markAndStart(FOUNDERS, "word");

        growAndThen(older);

        assertIsKeptOut("other_cluster");
    }

    @ParameterizedTest
    @CsvSource({"0,0", "1,0", "0,-1"})
    void noClockLetsInANodeOfAnAbandonedRestore(int firstSkewHours, int secondSkewHours) {
        Runnable restore = cluster.backUp(FOUNDERS, false);
        FOUNDERS.forEach(node -> world.machine(node).jumpWallClock(firstSkewHours * HOUR_MILLIS));
        cluster.markAndStart(FOUNDERS, "word");
        growAndThen(() -> {
            restore.run();
            FOUNDERS.forEach(
                    node -> world.machine(node).jumpWallClock((secondSkewHours - firstSkewHours) * HOUR_MILLIS));
            FOUNDERS.forEach(node -> cluster.mark(node, new RestoreMark("word", true, 0)));
        });
        assertIsKeptOut("other_cluster");

        FOUNDERS.forEach(node -> world.machine(node).jumpWallClock(-secondSkewHours * HOUR_MILLIS));
        ALL.forEach(node -> world.machine(node).kill());
        FOUNDERS.forEach(cluster::start);
        assertIsKeptOut("other_cluster");
    }

    private void growAndThen(Runnable mishap) {
        growAndThen(cluster, mishap);
    }

    private static void growAndThen(BareCluster cluster, Runnable mishap) {
        World world = cluster.world;
        cluster.up(4).ensureTenant("n0", "later", 1);
        assertThat(world.runUntil(() -> !cluster.replicas("n3").copies().isEmpty(), 10_000))
                .isTrue();
        world.runFor(5_000);
        world.machine("n3").kill();
        world.runFor(90_000);
        mishap.run();
        FOUNDERS.stream().filter(node -> !world.machine(node).isRunning()).forEach(cluster::start);
        world.runFor(20_000);
    }

    private void assertIsKeptOut(String problem) {
        cluster.start("n3");
        world.runFor(500);
        List<Integer> copies = cluster.replicas("n3").copies();
        world.runFor(60_000);

        assertHandshakesFail(cluster, problem);
        assertThat(cluster.replicas("n3").copies()).isNotEmpty().isEqualTo(copies);
        assertThat(cluster.control("n3").administration().cachedTenant("later")).isNotNull();
        cluster.awaitServing(FOUNDERS);
        assertThat(cluster.<List<TenantEntry>>ask("n0", Administration::tenants))
                .isEmpty();
    }

    private static void assertHandshakesFail(BareCluster cluster, String problem) {
        assertThat(FOUNDERS)
                .allSatisfy(node -> assertThat(Stream.of(cluster.objection(node, "n3"), cluster.objection("n3", node)))
                        .anyMatch(objection ->
                                objection != null && objection.kind().equals(problem)));
    }
}
