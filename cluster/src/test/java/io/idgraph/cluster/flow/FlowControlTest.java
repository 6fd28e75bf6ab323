package io.idgraph.cluster.flow;

import static io.idgraph.cluster.flow.FlowModel.BOUNDS;
import static io.idgraph.cluster.flow.FlowModel.COLLECTOR;
import static io.idgraph.cluster.flow.FlowModel.EVENTS;
import static io.idgraph.cluster.flow.FlowModel.SHARDS;
import static io.idgraph.cluster.flow.FlowModel.TENANTS;
import static io.idgraph.cluster.flow.FlowModel.TIME_LIMIT_MILLIS;
import static io.idgraph.cluster.flow.FlowModel.eventsWith;
import static io.idgraph.cluster.flow.FlowModel.ownPathOf;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cluster.flow.FlowModel.Counts;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.ServiceException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** One test for each property. {@code -Dseed=N} gives other arrival times. */
class FlowControlTest {
    private static final long MIB = 1 << 20;

    private final FlowModel model = new FlowModel(Long.getLong("seed", 1));
    private final Door door = model.door;

    @AfterEach
    void allCreditReturns() {
        model.run(30);
        assertThat(door.heldBytes()).isZero();
        assertThat(door.waitingBytes()).isZero();
        assertThat(model.credit.heldBytes()).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {10, 150, 50})
    void aFloodIsSavedAtTheClustersRateWithShortQueuesAndLeavesNoWaitBehind(int rate) {
        Counts flood = flood(rate);
        assertThat(flood.savedRequests()).isGreaterThanOrEqualTo(rate * 10 * 95 / 100);
        assertThat(flood.parsedRequests()).isLessThanOrEqualTo(rate * 10 * 105 / 100);
        assertThat(flood.handedBack()).isZero();
        assertThat(flood.longestInCluster).isLessThan(rate == 10 ? 2_500 : 700);
        assertCalmAfter(3, rate);
    }

    @Test
    @ExpectedToFail(value = "the least credit is two seconds of its work", withExceptions = AssertionError.class)
    void theQueueOfASlowClusterIsAsShort() {
        assertThat(flood(10).longestInCluster).isLessThan(700);
    }

    @Test
    @ExpectedToFail(
            value = "the flood waits at the door until its patience ends",
            withExceptions = AssertionError.class)
    void twoSecondsAfterAFloodNothingWaits() {
        flood(50);
        assertCalmAfter(2, 50);
    }

    @ParameterizedTest
    @ValueSource(ints = {10, 50, 150})
    void fullShardsLetNoFloodThroughToTheOthers(int rate) {
        model.fullShards = 2;
        Counts flood = flood(rate);
        assertThat(flood.savedRequests()).isGreaterThanOrEqualTo(rate * 10 * 90 / 100);
        assertThat(flood.longestInCluster).isLessThan(rate == 10 ? 2_500 : 700);
    }

    @Test
    @ExpectedToFail(value = "the least credit is two seconds of its work", withExceptions = AssertionError.class)
    void norToThoseOfASlowCluster() {
        model.fullShards = 2;
        assertThat(flood(10).longestInCluster).isLessThan(700);
    }

    /** Gives the second ten seconds of five times what the cluster can save. */
    private Counts flood(int rate) {
        model.requestsPerSecond = rate;
        model.offer(5 * rate, 10).run(10);
        return model.offer(5 * rate, 10).run(10);
    }

    private void assertCalmAfter(int seconds, int rate) {
        model.offer(rate / 2, seconds).run(seconds);
        Counts after = model.offer(rate / 2, 2).run(2);
        assertThat(after.refused).isZero();
        assertThat(after.longestAtDoor(COLLECTOR)).isZero();
    }

    @Test
    void aColdClusterQueuesHalfOfItsWarmRate() {
        for (int rate : new int[] {5, 10, 15, 20, 25, 30, 35, 40, 45, 50, 50, 50}) {
            model.requestsPerSecond = rate;
            Counts second = model.offer(25, 1).run(1);
            assertThat(second.refused + second.handedBack()).isZero();
        }
        assertThat(model.counts.longestAtDoor(COLLECTOR)).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {45, 110})
    void theRateIsNoFixedWindowOverTheRoundTrip(int rate) {
        model.requestsPerSecond = 500;
        model.offer(rate, 3).run(3);
        Arrays.fill(model.delayMillis, 400);
        Counts change = model.offer(rate, 20).run(20);
        assertThat(change.refused + change.handedBack()).isZero();
        assertThat(model.offer(rate, 5).run(5).longestAtDoor(COLLECTOR)).isZero();
    }

    @Test
    void aClusterThatIsSlowWithEmptyQueuesKeepsItsRate() {
        model.offer(45, 3).run(3);
        Arrays.fill(model.delayMillis, 300);
        Counts slow = model.offer(45, 20).run(20);
        assertThat(slow.refused + slow.handedBack()).isZero();
        assertThat(slow.longestAtDoor(COLLECTOR)).isZero();
    }

    @Test
    void aClusterFarSlowerThanItsFloodFinishesAllThatIsLetIn() {
        model.requestsPerSecond = 4;
        Counts flood = model.offer(200, 20).run(20);
        assertThat(flood.longestInCluster).isLessThan(TIME_LIMIT_MILLIS);
        assertThat(flood.savedRequests()).isGreaterThanOrEqualTo(76);
    }

    @Test
    void aStarvedNodeKeepsBusyAndMakesNobodyWaitWhoCouldGoElsewhere() {
        model.requestsPerSecond = 10;
        door.setStarved(true);
        Counts starved = model.offer(30, 10).run(10);
        assertThat(starved.savedRequests()).isGreaterThan(90);
        assertThat(starved.longestAtDoor(COLLECTOR)).isLessThan(100);
        assertThat(starved.longestInCluster).isLessThan(1_000);

        model.requestsPerSecond = 100;
        model.offer(30, 3).run(3);
        assertThat(model.offer(30, 5).run(5).refused)
                .as("though it still passes for starved")
                .isZero();
    }

    @Test
    void timeAloneReturnsNoCreditAndHandsNothingBack() {
        model.offer(35, 3).run(3);
        Arrays.fill(model.delayMillis, TIME_LIMIT_MILLIS);
        Counts stall = model.offer(200, 6).run(6);
        assertThat(stall.mostHeld).isLessThan(2 * BOUNDS.least());
        assertThat(stall.handedBack()).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {2_000, (int) TIME_LIMIT_MILLIS})
    void slowOrDeadShardsDelayNoOthers(int millis) {
        model.offer(35, 3).run(3);
        Arrays.fill(model.delayMillis, 0, 3, millis);
        Counts trouble = model.offer(35, 20).run(20);
        assertThat(trouble.refused).isZero();
        assertThat(trouble.longestAtDoor(COLLECTOR)).isZero();
        for (int tenant = 0; tenant < TENANTS; tenant++) {
            assertThat(trouble.handedBack[tenant] > 0).isEqualTo(tenant % SHARDS < 3);
        }
    }

    @Test
    void norIfTheyHoldAllTheCreditBeforeAnyOtherIsAsked() {
        model.delayMillis[0] = TIME_LIMIT_MILLIS;
        model.offer(COLLECTOR, 22, 1, () -> eventsWith(0, EVENTS)).run(1);
        Counts others = model.offer(
                        COLLECTOR,
                        30,
                        2,
                        () -> IntStream.range(0, TENANTS)
                                .map(tenant -> tenant % SHARDS == 0 ? 0 : 60)
                                .toArray())
                .run(3);
        assertThat(others.savedRequests()).isEqualTo(60);
    }

    @ParameterizedTest
    @CsvSource({"12,0", "35,0", "90,0", "12,3", "35,3", "90,3", "12,1000000", "35,1000000"})
    void aBackedUpShardWhoseEventsAreSentAgainDelaysNoOthers(int rate, int takesOneIn) {
        model.requestsPerSecond = 1_000;
        Arrays.fill(model.delayMillis, 120);
        model.offer(rate, 3).run(3);
        model.delayMillis[0] = 3_000;
        model.takesOneIn = takesOneIn;
        model.resends = 13;
        Counts trouble = model.offer(rate, 30).run(30);
        assertThat(trouble.refused).isZero();
        assertThat(trouble.longestAtDoor(COLLECTOR)).isLessThan(100);
        assertThat(trouble.savedRequests() * SHARDS).isGreaterThan((SHARDS - 1L) * rate * 29);
    }

    @ParameterizedTest
    @CsvSource({"12,1000000", "35,1000000", "35,3", "35,1"})
    void norIfItsFollowersAreBehindToo(int rate, int takesOneIn) {
        model.requestsPerSecond = 1_000;
        Arrays.fill(model.delayMillis, 120);
        model.offer(rate, 3).run(3);
        model.delayMillis[0] = 1_500;
        model.takesOneIn = takesOneIn;
        model.resends = 13;
        model.after(1_500, () -> model.grants[0] = Grant.FOLLOWERS_BEHIND);
        Counts trouble = model.offer(rate, 30).run(30);
        assertThat(trouble.refused).isZero();
        assertThat(trouble.longestAtDoor(COLLECTOR)).isLessThan(100);
        assertThat(trouble.savedRequests() * SHARDS).isGreaterThan((SHARDS - 1L) * rate * 29);
    }

    @Test
    void norDoesAFullShard() {
        model.fullShards = 1;
        Counts full = model.offer(35, 20).run(20);
        assertThat(full.refused).isZero();
        assertThat(full.longestAtDoor(COLLECTOR)).isZero();
    }

    @Test
    void littleIsParsedForAClusterThatRefusesAllAndItsRecoveryIsSoonFound() {
        model.fullShards = SHARDS;
        model.offer(200, 2).run(2);
        assertThat(model.offer(200, 10).run(10).parsedRequests()).isBetween(10L, 60L);

        model.fullShards = 0;
        model.offer(200, 1).run(1);
        assertThat(model.offer(200, 2).run(2).savedRequests()).isGreaterThanOrEqualTo(95);
    }

    @Test
    void norDoesOneFullTenantCostItsNeighboursAnything() {
        model.fullShards = 1;
        model.offer(ownPathOf(0), 200, 12, () -> eventsWith(0, EVENTS))
                .offer(35, 12)
                .run(2);
        Counts full = model.run(10);
        assertThat(full.parsedRequests()).isLessThan(350 + 60);
        assertThat(full.longestAtDoor(COLLECTOR)).isZero();
    }

    @Test
    void butWhatItHandsBackHoldsCreditForLongerTheBusierTheOthersAre() {
        Arrays.fill(model.delayMillis, 400);
        model.offer(10, 2).run(3);
        Door.Ticket ticket = door.enterAhead(COLLECTOR, MIB);
        ticket.sending(2);
        ticket.dropped(1);
        ticket.ended(1, Failure.OVERLOADED, 0);
        model.after(90, () -> assertThat(door.heldBytes()).isEqualTo(MIB / 2));
        model.after(130, () -> assertThat(door.heldBytes()).isZero());
        model.run(1);
    }

    @Test
    void shardsThatAreAllSlowInTheirOwnMeasureAreNotLate() {
        Arrays.setAll(model.delayMillis, shard -> 200 + 120L * shard);
        model.requestsPerSecond = 500;
        model.offer(60, 5).run(5);
        assertThat(model.offer(60, 10).run(10).handedBack()).isZero();
    }

    @Test
    void aBackedUpShardLetsNoFloodThroughToTheOthers() {
        model.delayMillis[0] = 3_000;
        model.offer(250, 10).run(10);
        Counts flood = model.offer(250, 10).run(10);
        assertThat(flood.longestInCluster).isLessThan(3_000 + 700);
        assertThat(flood.savedRequests()).isGreaterThanOrEqualTo(500 * 90 / 100);
        assertThat(flood.mostHeld).isLessThan(BOUNDS.most());
    }

    @Test
    void aTenantThatFloodsSharedRequestsIsHandedBackAndItsNeighboursAreNot() {
        model.offer(25, 3).run(3);
        Counts flood = model.offer(COLLECTOR, 125, 10, () -> eventsWith(0, EVENTS - 10 * (TENANTS - 1)))
                .run(10);
        assertThat(flood.longestAtDoor(COLLECTOR)).isLessThan(300);
        assertThat(flood.longestInCluster).isLessThan(700);
        assertThat(flood.handedBack()).isPositive().isEqualTo(flood.handedBack[0]);
        assertThat(flood.savedRequests()).as("the tenant gets what is left").isGreaterThan(500 * 90 / 100);
    }

    @Test
    void norDoTheyWaitForTheCreditThatItsEventsHoldWhileTheyAreRead() {
        model.requestsPerSecond = 100;
        model.readMillis = 25;
        Arrays.fill(model.delayMillis, 1, SHARDS, 280);
        model.offer(60, 5).run(5);
        model.offer(COLLECTOR, 300, 15, () -> eventsWith(0, EVENTS - 10 * (TENANTS - 1)));
        model.offer(COLLECTOR, 300, 15, () -> eventsWith(0, EVENTS)).run(5);
        Counts flood = model.run(10);
        assertThat(flood.refused).isZero();
        assertThat(flood.longestAtDoor(COLLECTOR)).isLessThan(100);
        assertThat(flood.longestInCluster).isLessThan(700);
    }

    @Test
    void onItsOwnPathItWaitsAndItsNeighboursDoNot() {
        model.offer(25, 3).run(3);
        model.offer(ownPathOf(0), 200, 12, () -> eventsWith(0, EVENTS));
        model.offer(25, 2).run(2);
        Counts flood = model.offer(25, 10).run(10);
        assertThat(flood.longestAtDoor(COLLECTOR)).isZero();
        assertThat(flood.longestAtDoor(ownPathOf(0))).isGreaterThan(3_000);
        assertThat(flood.handedBack())
                .as("only its own parts of the shared requests")
                .isEqualTo(flood.handedBack[0]);
        assertThat(flood.savedRequests()).isGreaterThan(500 * 90 / 100);
    }

    @Test
    void aTenantWithoutNeighboursIsNeverHandedBack() {
        Counts flood =
                model.offer(COLLECTOR, 250, 10, () -> eventsWith(0, EVENTS)).run(10);
        assertThat(flood.handedBack()).isZero();
        assertThat(flood.savedRequests()).isGreaterThan(500 * 95 / 100);
    }

    @Test
    void aQuietAccountDoesNotWaitForAFlood() {
        model.offer(250, 10).offer(ownPathOf(1), 2, 10, () -> eventsWith(1, EVENTS));
        Counts flood = model.run(10);
        assertThat(flood.longestAtDoor(COLLECTOR)).isGreaterThan(3_000);
        assertThat(flood.longestAtDoor(ownPathOf(1))).isZero();
    }

    @Test
    void followersThatAreBehindSlowTheWritesWithoutStoppingThem() {
        model.requestsPerSecond = 1_000;
        model.offer(200, 3).run(3);
        Arrays.fill(model.grants, Grant.FOLLOWERS_BEHIND);
        model.offer(200, 6).run(6);
        Counts slowed = model.offer(200, 2).run(2);
        assertThat(slowed.parsedRequests() / 2).isBetween(30L, 100L);
        assertThat(slowed.handedBack()).isZero();

        Arrays.fill(model.grants, Grant.AT_ONCE);
        model.offer(200, 4).run(4);
        assertThat(model.offer(200, 1).run(1).longestAtDoor(COLLECTOR)).isZero();
    }

    @Test
    @ExpectedToFail(value = "they withhold all credit for as long as they may", withExceptions = AssertionError.class)
    void andOnlyByAboutHalf() {
        model.requestsPerSecond = 1_000;
        model.offer(200, 3).run(3);
        Arrays.fill(model.grants, Grant.FOLLOWERS_BEHIND);
        model.offer(200, 4).run(4);
        assertThat(model.offer(200, 1).run(1).parsedRequests()).isBetween(80L, 130L);
    }

    @Test
    void aShardsWithheldCreditSlowsTheBusyTenantAndNoQuietOne() {
        assertSlowsOnlyTheBusyTenant(new Grant(4_000, List.of()));
    }

    @Test
    void soDoesCreditThatIsWithheldForItsSlices() {
        assertSlowsOnlyTheBusyTenant(new Grant(0, List.of(new Grant.Slowed(0, 4_000))));
    }

    private void assertSlowsOnlyTheBusyTenant(Grant grant) {
        model.requestsPerSecond = 500;
        model.grants[0] = grant;
        model.offer(ownPathOf(0), 20, 20, () -> eventsWith(0, EVENTS));
        model.offer(
                ownPathOf(SHARDS),
                1,
                20,
                () -> IntStream.range(0, TENANTS)
                        .map(tenant -> tenant == SHARDS ? 5 : 0)
                        .toArray());
        model.run(10);
        Counts paced = model.run(10);
        assertThat(paced.saved[0] / EVENTS).isBetween(3L, 30L);
        assertThat(paced.handedBack[SHARDS]).isZero();

        model.grants[0] = Grant.AT_ONCE;
        model.offer(ownPathOf(0), 20, 10, () -> eventsWith(0, EVENTS)).run(9);
        assertThat(model.run(1).handedBack()).isZero();
    }

    @Test
    void aQuietTenantOfALateShardOutlastsABusyOne() {
        model.offer(35, 3).run(3);
        model.delayMillis[0] = 1_000;
        model.offer(
                COLLECTOR,
                20,
                12,
                () -> IntStream.range(0, TENANTS)
                        .map(tenant -> tenant == 0 ? 500 : 10)
                        .toArray());
        model.run(2);
        Counts late = model.run(10);
        assertThat(late.handedBack[0]).isPositive();
        assertThat(late.saved[SHARDS]).isGreaterThan(2 * late.handedBack[SHARDS]);
    }

    @Test
    void accountsTakeTurnsAndEachKeepsItsOrder() {
        List<Door.Ticket> full = fillBeyondAnyOverdraft();
        List<String> admitted = new ArrayList<>();
        for (String name : List.of("a1", "a2", "a3", "b1", "b2", "c1")) {
            var _ = door.enter(new Door.Sender(name.substring(0, 1), null), 1, 1_000)
                    .thenAccept(ticket -> {
                        admitted.add(name);
                        model.after(1, ticket::close);
                    });
        }
        assertThat(admitted).isEmpty();
        full.forEach(Door.Ticket::close);
        assertThat(admitted).containsExactly("a1", "b1", "c1", "a2", "b2", "a3");
    }

    @Test
    void aSmallRequestDoesNotPassItsAccountsEarlierOnes() {
        List<Door.Ticket> full = IntStream.range(0, 3)
                .mapToObj(_ -> door.enterAhead(COLLECTOR, 2 * MIB))
                .toList();
        CompletableFuture<Door.Ticket> first = door.enter(COLLECTOR, MIB, 5_000);
        model.now += 1_000;
        assertThat(door.tryEnter(COLLECTOR, 1)).isNull();
        model.now -= 1_000;
        full.forEach(Door.Ticket::close);
        first.resultNow().close();
    }

    @Test
    void onlyARequestThatHasUsedUpItsPatienceIsRefused() {
        List<Door.Ticket> full = fillBeyondAnyOverdraft();
        CompletableFuture<Door.Ticket> patient = door.enter(COLLECTOR, MIB, 3_500);
        CompletableFuture<Door.Ticket> hurried = door.enter(COLLECTOR, MIB, 500);
        model.run(1);
        assertThat(ServiceException.of(hurried.exceptionNow()).failure()).isEqualTo(Failure.OVERLOADED);
        assertThat(patient).isNotDone();
        full.forEach(Door.Ticket::close);
        patient.resultNow().close();
    }

    @Test
    void aLineWhoseFirstRequestWaitedSecondsInVainIsRefusedWhole() {
        List<Door.Ticket> full = fillBeyondAnyOverdraft();
        CompletableFuture<Door.Ticket> first = door.enter(COLLECTOR, MIB, 3_500);
        model.run(2);
        CompletableFuture<Door.Ticket> behind = door.enter(COLLECTOR, MIB, 3_500);
        CompletableFuture<Door.Ticket> ofAnother = door.enter(new Door.Sender("another", null), MIB, 3_500);

        model.run(2);

        assertThat(first).isCompletedExceptionally();
        assertThat(ServiceException.of(behind.exceptionNow()).failure()).isEqualTo(Failure.OVERLOADED);
        assertThat(ofAnother).isNotDone();
        full.forEach(Door.Ticket::close);
        ofAnother.resultNow().close();
    }

    @Test
    void creditOutlivesAnEarlyAnswer() {
        Door.Ticket ticket = door.enterAhead(COLLECTOR, MIB);
        var writes = new CompletableFuture<Void>();
        ticket.closeAfter(writes);
        ticket.answered();
        assertThat(door.heldBytes()).isEqualTo(MIB);
        writes.complete(null);
    }

    private List<Door.Ticket> fillBeyondAnyOverdraft() {
        return IntStream.range(0, 3)
                .mapToObj(_ -> door.enterAhead(new Door.Sender("earlier", null), 3 * BOUNDS.most()))
                .toList();
    }
}
