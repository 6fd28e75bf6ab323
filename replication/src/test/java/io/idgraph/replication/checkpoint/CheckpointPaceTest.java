package io.idgraph.replication.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CheckpointPaceTest {
    private static final long HEARTBEAT_NANOS = 250_000_000;
    private static final double NANOS_PER_SECOND = 1e9;

    private final CheckpointPace pace = new CheckpointPace();
    private long worked;
    private long now;

    @ParameterizedTest
    @CsvSource({
        "0.1, 0, false, 0.2",
        "0.45, 0, false, 0.1",
        "0.7, 0, false, 0.05",
        "0.7, 0.25, false, 0.16",
        "0.7, 1, false, 0.5",
        "0.1, 1, false, 0.5",
        "0.7, 0, true, 0.15",
        "0.1, 0, true, 0.5"
    })
    void theShareFollowsTheLoadAndTheHurry(double load, double hurry, boolean isAwaited, double expectedShare) {
        for (int heartbeat = 0; heartbeat < 100; heartbeat++) {
            pace.adjustForWriting(hurry, isAwaited, false, now, cpuNanosUnder(load));
            workForAHeartbeat();
        }
        assertThat((double) worked / now).isCloseTo(expectedShare, within(0.01));
        assertThat(pace.stepNanos()).isLessThanOrEqualTo(1_000_000);
    }

    @ParameterizedTest
    @CsvSource({"0, 0.05", "1, 0.5"})
    void aLoopThatIsBehindHasNoTimeToSpareHoweverLittleCpuItGets(double hurry, double expectedShare) {
        for (int heartbeat = 0; heartbeat < 100; heartbeat++) {
            pace.adjustForWriting(hurry, false, true, now, cpuNanosUnder(0.1));
            workForAHeartbeat();
        }

        assertThat((double) worked / now).isCloseTo(expectedShare, within(0.01));
    }

    @ParameterizedTest
    @CsvSource({"0.05, 0.93", "0.5, 0.3", "0.8, 0.15"})
    void loadingTakesWhatTheLoopCanSpare(double load, double expectedShare) {
        workForAHeartbeat();
        for (int heartbeat = 0; heartbeat < 200; heartbeat++) {
            pace.adjustForLoading(now, cpuNanosUnder(load));
            workForAHeartbeat();
        }
        assertThat((double) worked / now).isCloseTo(expectedShare, within(0.01));
    }

    /** A byte is a nanosecond of work here, and the group's log is measured in time. */
    @ParameterizedTest
    @CsvSource({
        "4, 100, 1, 9999, 33, 0.16",
        "2, 100, 0.5, 9999, 16, 0.16",
        "37, 9999, 1, 520, 280, 0.16",
        "1, 9999, 1, 520, 21, 0.06"
    })
    void aBusyLoopEndsInTimeAtAnEvenShare(
            int workSeconds,
            int secondsToFillLog,
            double partOfDue,
            int intervalSeconds,
            int secondsMax,
            double shareMax) {
        long bytes = (long) (workSeconds * NANOS_PER_SECOND);
        var schedule = new CheckpointSchedule(
                bytes, CheckpointSchedule.DUE_FROM, partOfDue, (long) (intervalSeconds * NANOS_PER_SECOND));
        workForAHeartbeat();
        while (worked < bytes) {
            double fullness = CheckpointSchedule.DUE_FROM + now / NANOS_PER_SECOND / secondsToFillLog;
            pace.adjustForWriting(schedule.hurry(worked, fullness, now), false, false, now, cpuNanosUnder(0.7));
            assertThat(workForAHeartbeat()).isLessThan(shareMax);
        }
        assertThat(now / NANOS_PER_SECOND).isLessThan(secondsMax);
    }

    @ParameterizedTest
    @CsvSource({"0, 1.15", "0.7, 1.01", "0.96, 0.96", "9, 9"})
    void oneThatHasOutgrownItsEstimateStillHurriesAtTheLimit(double startFullness, double fullness) {
        assertThat(new CheckpointSchedule(10, startFullness, 1, 1000).hurry(500, fullness, 0))
                .isEqualTo(1);
    }

    private long cpuNanosUnder(double load) {
        return worked + (long) (load * now);
    }

    /** Returns the share that it took. */
    private double workForAHeartbeat() {
        long began = now;
        long before = worked;
        while (now < began + HEARTBEAT_NANOS) {
            long step = Math.min(pace.stepNanos(), 1_000_000);
            worked += step;
            now += step + pace.worked(step) * 1_000_000;
        }
        return (double) (worked - before) / (now - began);
    }
}
