package io.idgraph.replication;

import static io.idgraph.replication.TestCluster.ABC;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.simulated.World;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A restore, in which one node after another is struck as it reopens and is at once named as gone. No disk loses anything,
 * so every write is on one of any two survivors, and none may be lost.
 */
class RivalReopeningsTest {
    private static final int STRIKES = 6;

    private final List<Long> acknowledged = new ArrayList<>();

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("seeds", 60));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void loseNoWriteAndEndWithOneHistory(long seed) {
        TestCluster cluster = TestCluster.ofThree(seed, ReplicationSettings.tiny());
        World world = cluster.world;
        world.runFor(1000);
        for (String node : ABC) {
            cluster.machine(node).kill();
            cluster.drive(node).restore(cluster.drive(node).copy(), false);
            cluster.machine(node).jumpWallClock(world.pick(List.of(0, 0, 600_000, -600_000)));
            cluster.start(node);
        }

        String away = null;
        for (int i = 0; i < STRIKES; i++) {
            String victim = nextVictim(cluster, away);
            strike(cluster, victim);
            if (away != null && !away.equals(victim)) {
                bringBack(cluster, away);
            }
            away = victim;
            world.runFor(world.pick(List.of(100, 3000, 6000, 15_000)));
            writeIfLed(cluster);
            cluster.acceptLoss(List.of(victim));
        }
        ABC.forEach(node -> bringBack(cluster, node));
        world.runFor(15_000);
        cluster.acceptLoss(List.of());
        world.runFor(5000);

        cluster.write(1);
        cluster.awaitAgreement();
        assertThat(cluster.ledger(cluster.awaitLeader(0), 0).values()).containsAll(acknowledged);
    }

    /** Whoever is reopening, at any point of that, and otherwise any node. */
    private static String nextVictim(TestCluster cluster, String away) {
        World world = cluster.world;
        world.runUntil(() -> cluster.stalls().stream().anyMatch(Stall::isReopening), 3000);
        String victim = cluster.stalls().stream()
                .filter(stall -> stall.isReopening() && !stall.best().equals(away))
                .map(Stall::best)
                .findFirst()
                .orElseGet(() -> world.pick(ABC));
        world.runFor(world.pick(List.of(0, 1, 2, 4, 8, 16, 250, 500)));
        return victim;
    }

    private static void strike(TestCluster cluster, String node) {
        if (cluster.world.chance(0.7)) {
            cluster.machine(node).pause();
        } else {
            cluster.machine(node).kill();
        }
    }

    private static void bringBack(TestCluster cluster, String node) {
        if (cluster.machine(node).isRunning()) {
            cluster.machine(node).resume();
        } else {
            cluster.start(node);
        }
    }

    /** Only to a leader that has just shown its majority, so that no entry is left in doubt. */
    private void writeIfLed(TestCluster cluster) {
        for (String leader : cluster.leaders(0)) {
            if (succeeds(cluster, cluster.group(leader, 0).readBarrier())) {
                CompletableFuture<Object> write = cluster.propose(leader, 0, 10);
                if (succeeds(cluster, write)) {
                    acknowledged.add((Long) write.join());
                }
            }
        }
    }

    private static boolean succeeds(TestCluster cluster, CompletableFuture<?> call) {
        return cluster.world.runUntil(call::isDone, 500) && !call.isCompletedExceptionally();
    }
}
