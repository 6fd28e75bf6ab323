package io.idgraph.simulated;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.idgraph.platform.Network.Lane;
import io.idgraph.platform.Platform;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import org.junit.jupiter.api.Test;

class WorldTest {
    /** Two machines that send each other numbers. */
    private static final class Pair {
        final World world;
        final Platform a;
        final Platform b;
        final List<Integer> heardByA = new ArrayList<>();
        final List<Integer> heardByB = new ArrayList<>();

        Pair(long seed, NetworkConditions conditions) {
            world = new World(seed);
            world.network().setConditions(conditions);
            a = world.addMachine("a").start();
            b = world.addMachine("b").start();
            a.network().listen(Lane.CALLS, (from, message) -> heardByA.add(new ByteReader(message).i32()));
            b.network().listen(Lane.CALLS, (from, message) -> heardByB.add(new ByteReader(message).i32()));
        }

        Pair exchange(int count) {
            for (int i = 0; i < count; i++) {
                a.network().send("b", Lane.CALLS, new ByteWriter().i32(i).toBytes());
                b.network().send("a", Lane.CALLS, new ByteWriter().i32(i).toBytes());
            }
            world.runFor(1_000);
            return this;
        }
    }

    private final Pair pair = new Pair(1, NetworkConditions.HEALTHY);

    @Test
    void oneSeedGivesOneRun() {
        assertThat(flakyRun(1).world.traceHash())
                .isEqualTo(flakyRun(1).world.traceHash())
                .isNotEqualTo(flakyRun(2).world.traceHash());
    }

    @Test
    void aHealthyNetworkKeepsEverythingInOrder() {
        assertThat(pair.exchange(1_000).heardByB).hasSize(1_000).isSorted();
    }

    @Test
    void aFlakyNetworkLosesRepeatsAndReorders() {
        List<Integer> heard = flakyRun(1).heardByB;

        assertThat(new HashSet<>(heard)).hasSizeLessThan(1_000).hasSizeLessThan(heard.size());
        assertThat(heard)
                .isNotEqualTo(heard.stream().sorted(Comparator.naturalOrder()).toList());
    }

    @Test
    void aOneWayCutLeavesTheOtherWayOpenUntilHealed() {
        pair.world.network().cutOneWay("a", "b");
        pair.exchange(1);
        assertThat(pair.heardByA).hasSize(1);
        assertThat(pair.heardByB).isEmpty();

        pair.world.network().heal();

        assertThat(pair.exchange(1).heardByB).hasSize(1);
    }

    @Test
    void aPausedProcessHearsLaterAndFindsThatTimeHasPassed() {
        long before = pair.b.loop().millis();
        pair.world.machine("b").pause();
        assertThat(pair.exchange(3).heardByB).isEmpty();

        pair.world.machine("b").resume();
        pair.world.runFor(1);

        assertThat(pair.heardByB).hasSize(3);
        assertThat(pair.b.loop().millis() - before).isEqualTo(1_001);
    }

    @Test
    void peersNoticeAKillButNotAPowerLoss() {
        List<String> unreachable = new ArrayList<>();
        pair.a.network().onUnreachable(unreachable::add);
        pair.world.machine("b").losePower();
        pair.exchange(1);
        assertThat(unreachable).isEmpty();

        pair.world.machine("b").start();
        pair.world.machine("b").kill();
        pair.world.runFor(10);

        assertThat(unreachable).containsExactly("b");
    }

    @Test
    void bothEndsOfALostMessageCanBeToldThatTheirConnectionBroke() {
        List<String> unreachable = new ArrayList<>();
        pair.a.network().onUnreachable(unreachable::add);
        pair.b.network().onUnreachable(unreachable::add);
        pair.world.network().noticeLosses(100);
        pair.world.network().cutOneWay("a", "b");

        pair.exchange(5);

        assertThat(unreachable).containsExactlyInAnyOrder("a", "b");
    }

    @Test
    void aTaskThatThrowsStopsItsProcessAndTheRun() {
        pair.a.loop().schedule(5, () -> {
            throw new IllegalStateException("broken");
        });

        assertThatThrownBy(() -> pair.world.runFor(10)).hasRootCauseMessage("broken");
        assertThat(pair.world.machine("a").isRunning()).isFalse();
    }

    private static Pair flakyRun(long seed) {
        return new Pair(seed, NetworkConditions.FLAKY).exchange(1_000);
    }
}
