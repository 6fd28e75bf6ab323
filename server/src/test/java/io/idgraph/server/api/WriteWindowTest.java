package io.idgraph.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.rpc.Failure;
import io.idgraph.server.http.HttpError;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A collector's requests, each with a part for every shard, against a queueing model of a cluster on simulated time. */
class WriteWindowTest {
    private static final int SHARDS = 6;
    private static final int RESENDS_MAX = 13;
    private static final long BODY_BYTES = 300_000;
    private static final long TIME_LIMIT_MILLIS = 7_000;

    private final Map<Long, List<Runnable>> timers = new HashMap<>();
    private long now;
    private final WriteWindow window = new WriteWindow(0);
    private final AdmissionQueue turns = new AdmissionQueue(
            window, WriteWindow.STALLED_MILLIS, () -> now, task -> after(AdmissionQueue.CHECK_MILLIS, task));
    private final long[] delayMillis = {50, 50, 50, 80, 80, 80};
    private final Random random = new Random(1);
    private int refusingShards;
    private int refusersTakeOneIn;
    private boolean resends;
    private double bodiesPerSecond = 50;
    private double busyUntil;
    private int parsed;
    private int savedParts;
    private int refused;
    private long longestAtDoor;
    private long longestInCluster;

    @ParameterizedTest
    @ValueSource(ints = {10, 50, 150})
    void aFloodIsSavedAtTheClustersRateWithShortQueuesAndLeavesNoWaitBehind(int rate) {
        bodiesPerSecond = rate;
        offer(5 * rate, 10);

        offer(5 * rate, 10);
        assertThat(savedParts / SHARDS).isGreaterThanOrEqualTo(rate * 10 * 95 / 100);
        assertThat(parsed).isLessThanOrEqualTo(rate * 10 * 105 / 100);
        assertThat(longestInCluster).isLessThan(700);

        offer(rate / 2, 2);
        offer(rate / 2, 2);
        assertThat(refused).isZero();
        assertThat(longestAtDoor).isZero();
    }

    @Test
    void aColdClusterQueuesHalfOfItsWarmRate() {
        for (int rate : new int[] {5, 10, 15, 20, 25, 30, 35, 40, 45, 50, 50, 50}) {
            bodiesPerSecond = rate;
            offer(25, 1);
            assertThat(refused).isZero();
        }
        assertThat(longestAtDoor).isZero();
    }

    @Test
    void aClusterThatIsSlowWithEmptyQueuesKeepsItsRate() {
        offer(45, 3);
        Arrays.fill(delayMillis, 300);
        offer(45, 20);
        assertThat(refused).isZero();
        assertThat(longestAtDoor).isZero();
    }

    @Test
    void aClusterFarSlowerThanItsFloodFinishesAllThatIsLetIn() {
        bodiesPerSecond = 4;
        offer(200, 20);
        assertThat(longestInCluster).isLessThan(TIME_LIMIT_MILLIS);
        assertThat(savedParts / SHARDS).isGreaterThanOrEqualTo(76);
    }

    @Test
    void deadShardsDelayNoOthers() {
        offer(35, 3);
        Arrays.fill(delayMillis, 0, 3, TIME_LIMIT_MILLIS);
        offer(35, 20);
        assertThat(refused).isZero();
        assertThat(longestAtDoor).isZero();
    }

    @Test
    void slowShardsDelayNoOthers() {
        offer(35, 3);
        Arrays.fill(delayMillis, 0, 3, 2_000);
        offer(35, 20);
        assertThat(refused).isZero();
        assertThat(longestAtDoor).isZero();
    }

    @Test
    void aMinorityThatIsVeryLateNarrowsTheWindow() {
        offer(35, 5);
        assertThat(window.bytes()).isEqualTo(WriteWindow.BYTES_MAX);
        delayMillis[0] = 1_000;
        offer(35, 5);
        assertThat(window.bytes()).isEqualTo(5 << 20);
    }

    @Test
    void aNodeThatIsBehindSlowsWritesWithoutStoppingThem() {
        bodiesPerSecond = 1_000;
        offer(200, 3);
        for (int millis = 1; millis < 5_000; millis += 50) {
            after(millis, window::noteNodeBehind);
        }
        offer(200, 4);
        offer(200, 1);
        assertThat(parsed).isBetween(80, 130);

        offer(200, 5);
        assertThat(window.bytes()).isEqualTo(WriteWindow.BYTES_MAX);
    }

    @Test
    void aFullShardDelaysNoOthers() {
        refusingShards = 1;
        offer(35, 20);
        assertThat(refused).isZero();
        assertThat(longestAtDoor).isZero();
    }

    @ParameterizedTest
    @CsvSource({
        "12,false,0",
        "12,true,0",
        "35,false,0",
        "35,true,0",
        "35,false,3",
        "35,true,3",
        "35,true,1",
        "90,false,3"
    })
    void aBackedUpShardWhoseEventsAreSentAgainDelaysNoOthers(int rate, boolean isBehind, int takesOneIn) {
        bodiesPerSecond = 1_000;
        Arrays.fill(delayMillis, 120);
        offer(rate, 3);
        backUpFirstShard(takesOneIn);
        for (int millis = 1_500; isBehind && millis < 30_000; millis += 50) {
            after(millis, window::noteNodeBehind);
        }
        offer(rate, 30);
        assertThat(refused).isZero();
        assertThat(longestAtDoor).isLessThan(100);
        assertThat(savedParts).isGreaterThan((SHARDS - 1) * rate * 29);
    }

    @ParameterizedTest
    @ValueSource(ints = {10, 50, 150})
    void aBackedUpShardLetsNoFloodThroughToTheOthers(int rate) {
        bodiesPerSecond = rate;
        refusingShards = 2;
        offer(5 * rate, 10);
        offer(5 * rate, 10);
        assertThat(longestInCluster).isLessThan(700);
        assertThat(savedParts / SHARDS).isGreaterThanOrEqualTo(rate * 10 * 90 / 100);
    }

    @Test
    void refusalsCountInFullWhileTheOtherShardsAreBusyToo() {
        offer(35, 3);
        assertThat(window.weightOfRefused(BODY_BYTES)).isLessThan(BODY_BYTES / 10);

        Arrays.fill(delayMillis, 0, 3, 300);
        offer(35, 3);
        assertThat(window.weightOfRefused(BODY_BYTES)).isEqualTo(BODY_BYTES);
    }

    @Test
    void littleIsParsedForAClusterThatRefusesAll() {
        refusingShards = SHARDS;
        offer(200, 2);
        offer(200, 10);
        assertThat(parsed).isBetween(10, 60);
    }

    @Test
    void aQuietAccountDoesNotWaitForAFlood() {
        offer(250, 10);
        assertThat(turns.isFree("collector")).isFalse();
        assertThat(turns.isFree("quiet")).isTrue();
    }

    /** Begins the counts afresh. */
    private void offer(int perSecond, int seconds) {
        parsed = 0;
        savedParts = 0;
        refused = 0;
        longestAtDoor = 0;
        longestInCluster = 0;
        for (int i = 0; i < perSecond * seconds; i++) {
            after(1 + 1_000L * i / perSecond, () -> arrive(BODY_BYTES, this::send));
        }
        for (long end = now + 1_000L * seconds; now < end; ) {
            timers.getOrDefault(++now, List.of()).forEach(Runnable::run);
        }
    }

    /** It saves that share of its parts late, or none for 0. The collector sends the rest again. */
    private void backUpFirstShard(int takesOneIn) {
        refusingShards = 1;
        refusersTakeOneIn = takesOneIn;
        resends = true;
    }

    private void arrive(long bytes, Consumer<WriteTicket> send) {
        long arrivedAt = now;
        try {
            turns.requireRoomToWait("collector", 64 << 20, window.bytes());
        } catch (HttpError full) {
            refused++;
            return;
        }
        var _ = turns.await("collector", bytes, TIME_LIMIT_MILLIS / 2).whenComplete((turn, late) -> {
            longestAtDoor = Math.max(longestAtDoor, now - arrivedAt);
            if (late == null) {
                send.accept(new WriteTicket(turns, turn, window, bytes));
            } else {
                refused++;
            }
        });
    }

    private void send(WriteTicket ticket) {
        parsed++;
        ticket.sending(SHARDS);
        for (int shard = 0; shard < refusingShards; shard++) {
            sendToRefuser(ticket, 0);
        }
        for (int shard = refusingShards; shard < SHARDS; shard++) {
            busyUntil = Math.max(busyUntil, (double) now) + 1_000 / bodiesPerSecond / SHARDS;
            long millis = (long) busyUntil - now + delayMillis[shard];
            longestInCluster = Math.max(longestInCluster, millis);
            boolean isSaved = millis < TIME_LIMIT_MILLIS;
            after(Math.min(millis, TIME_LIMIT_MILLIS), () -> {
                savedParts += isSaved ? 1 : 0;
                ticket.ended(1, isSaved ? null : Failure.UNAVAILABLE);
            });
        }
    }

    private void sendToRefuser(WriteTicket ticket, int attempt) {
        if (refusersTakeOneIn > 0 && random.nextInt(refusersTakeOneIn) == 0) {
            after(1_500, () -> ticket.ended(1, null));
            return;
        }
        after(2, () -> ticket.ended(1, Failure.OVERLOADED));
        if (resends && attempt < RESENDS_MAX) {
            after(
                    Math.min(1_000, 50L << attempt),
                    () -> arrive(BODY_BYTES / SHARDS, again -> {
                        again.sending(1);
                        sendToRefuser(again, attempt + 1);
                    }));
        }
    }

    private void after(long millis, Runnable task) {
        timers.computeIfAbsent(now + millis, _ -> new ArrayList<>()).add(task);
    }
}
