package io.idgraph.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.platform.GroupCommit;
import io.idgraph.replication.model.Message;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Three busy nodes, each of which leads one group. All times are simulated. */
class BusyTickTest {
    private static final int TICK_MILLIS = 96;
    private static final int TICKS = 20;

    private final TestCluster cluster = new TestCluster(1, 3, 3, ReplicationSettings.defaults());
    private int messages;

    BusyTickTest() {
        for (int id = 0; id < 3; id++) {
            cluster.history(id).needsConfirmations = true;
            cluster.write(id, 3, 0);
        }
        cluster.await("a leader on each node", this::spreadLeaders);
        for (String node : TestCluster.ABC) {
            cluster.drive(node).setSyncMicros(500, 500);
            cluster.machine(node)
                    .jumpWallClock(cluster.machine("a").wallMillis()
                            - cluster.machine(node).wallMillis());
            cluster.beat(node).start(GroupCommit.Settings.DEFAULT);
        }
        cluster.drop((_, message) -> {
            messages += message instanceof Message.Append || message instanceof Message.Appended ? 1 : 0;
            return false;
        });
        for (int tick = 0; tick < 3 * TICKS; tick++) {
            writeAtNextTick(1_000);
        }
        assertThat(cluster.beat("a").collectorsTickMillis()).isEqualTo(TICK_MILLIS);
    }

    /** The larger entries are passed on by the partner. */
    @ParameterizedTest
    @ValueSource(ints = {1_000, 300_000})
    void aTickCostsANodeTwoSyncsAndAGroupSixMessages(int bytes) {
        long syncs = syncs();
        messages = 0;

        for (int tick = 0; tick < TICKS; tick++) {
            writeAtNextTick(bytes);
        }

        assertThat((syncs() - syncs) / (3.0 * TICKS)).isLessThan(2.3);
        assertThat(messages / (3.0 * TICKS)).isLessThan(6.5);
    }

    @Test
    void followersHaveTheLastEntryATickLater() {
        writeAtNextTick(1_000);

        cluster.world.runFor(TICK_MILLIS + 20);

        assertFollowersHaveAll();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aConfirmationDoesNotWaitATickForAPartnerThatLosesIt(int follower) {
        String other = TestCluster.ABC.get(3 - follower);
        cluster.drive(other).setSyncMicros(8_000, 8_000);
        cluster.drop((to, message) -> to.equals(TestCluster.ABC.get(follower))
                && message instanceof Message.Append append
                && append.entries().size() == 1
                && append.entries().getFirst().confirmedIndex() > 0);
        awaitTick();

        assertThat(cluster.world.await(cluster.propose("a", 0, 1_000), 65)).isNotNull();
    }

    @Test
    void followersHearSoonerOfAWriteBetweenTicks() {
        writeAtNextTick(1_000);
        cluster.world.await(cluster.propose("a", 0, 1_000), 25);

        cluster.world.runFor(35);

        assertFollowersHaveAll();
    }

    private void assertFollowersHaveAll() {
        for (String follower : List.of("b", "c")) {
            assertThat(cluster.ledger(follower, 0).size())
                    .isEqualTo(cluster.history(0).size());
        }
    }

    private boolean spreadLeaders() {
        return IntStream.range(0, 3).allMatch(id -> {
            String wanted = TestCluster.ABC.get(id);
            cluster.leaders(id).forEach(leader -> cluster.group(leader, id).transferLeadership(wanted));
            return cluster.leaders(id).equals(List.of(wanted));
        });
    }

    private void awaitTick() {
        TestCluster.ABC.forEach(node -> cluster.beat(node).countWrites(5_000));
        cluster.world.runFor(TICK_MILLIS - Math.floorMod(cluster.machine("a").wallMillis(), TICK_MILLIS));
    }

    private void writeAtNextTick(int bytes) {
        awaitTick();
        CompletableFuture<?>[] writes = IntStream.range(0, 3)
                .mapToObj(id -> cluster.propose(TestCluster.ABC.get(id), id, bytes))
                .toArray(CompletableFuture<?>[]::new);
        cluster.world.await(CompletableFuture.allOf(writes), TICK_MILLIS);
    }

    private long syncs() {
        return TestCluster.ABC.stream()
                .mapToLong(node -> cluster.drive(node).syncs())
                .sum();
    }
}
