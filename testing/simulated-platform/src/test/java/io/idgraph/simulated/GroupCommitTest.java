package io.idgraph.simulated;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.platform.GroupCommit;
import io.idgraph.platform.LoopIds;
import io.idgraph.platform.Network;
import io.idgraph.platform.Parcel;
import io.idgraph.platform.Platform;
import java.util.ArrayList;
import java.util.List;
import org.assertj.core.data.Offset;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GroupCommitTest {
    private final World world = new World(1);
    private final Platform sender = world.addMachine("a").start();
    private final GroupCommit beat = sender.beat();
    private final List<String> seen = new ArrayList<>();

    GroupCommitTest() {
        Platform receiver = world.addMachine("b").start();
        sender.network().learn("b", world.machine("b").address());
        receiver.network().listen(Network.Lane.CALLS, (_, _) -> seen.add("arrived"));
        beat.start(new GroupCommit.Settings(100, 1_000));
    }

    @ParameterizedTest
    @CsvSource({"0, 0", "1000, 0", "2500, 50", "4000, 100", "50000, 100"})
    void thePeriodFollowsTheRateOfWrites(int writesInASecond, long periodMillis) {
        load(writesInASecond, 200);
        world.runFor(1_000);

        assertThat(beat.periodMillis()).isCloseTo(periodMillis, Offset.offset(2L));
    }

    @Test
    void aNodeWithFewPeersHasAShortBeat() {
        load(50_000, 2);
        world.runFor(1_000);

        assertThat(beat.periodMillis()).isEqualTo(5);
    }

    @Test
    void theLoopsOfOneMachineCountOnce() {
        load(50_000, 2);
        for (int loop = 1; loop < 6; loop++) {
            beat.send(LoopIds.of("absent-0", loop), Network.Lane.CALLS, Parcel.of(new byte[1]));
        }
        world.runFor(1_000);

        assertThat(beat.periodMillis()).isEqualTo(5);
    }

    @Test
    void aNodeThatHasCalmedDownSendsAtOnce() {
        becomeBusy();
        world.runFor(1_000);

        beat.send("b", Network.Lane.CALLS, Parcel.of(new byte[1]));
        world.runFor(10);

        assertThat(seen).containsExactly("arrived");
    }

    @Test
    void aBeatTakesItsStepsInOrderAndSendsOnceTheLogIsSynced() {
        becomeBusy();
        beat.send("b", Network.Lane.CALLS, Parcel.of(new byte[1]));
        beat.at(GroupCommit.Step.SYNC, () -> seen.add("sync"));
        beat.at(GroupCommit.Step.GATHER, () -> beat.at(GroupCommit.Step.PROPOSE, () -> seen.add("propose")));
        world.runFor(70);
        assertThat(seen).isEmpty();

        world.runFor(40);
        assertThat(seen).containsExactly("propose", "sync");

        beat.synced();
        world.runFor(10);
        assertThat(seen).containsExactly("propose", "sync", "arrived");
    }

    @Test
    void aStuckDiskDoesNotHoldMessagesBack() {
        becomeBusy();
        beat.at(GroupCommit.Step.SYNC, () -> {});
        beat.send("b", Network.Lane.CALLS, Parcel.of(new byte[1]));

        world.runFor(160);

        assertThat(seen).containsExactly("arrived");
    }

    private void load(int writes, int peers) {
        beat.countWrites(writes);
        for (int peer = 0; peer < peers; peer++) {
            beat.send("absent-" + peer, Network.Lane.CALLS, Parcel.of(new byte[1]));
        }
    }

    /** Ends 10 ms after a beat. */
    private void becomeBusy() {
        load(50_000, 200);
        world.runFor(1_000);
        beat.at(GroupCommit.Step.GATHER, () -> {});
        world.runFor(10);
    }
}
