package io.idgraph.server.http;

import static io.idgraph.server.http.PollPace.DEPTH_PERIOD_NANOS;
import static io.idgraph.server.http.PollPace.INTERVAL_NANOS_MAX;
import static io.idgraph.server.http.PollPace.INTERVAL_NANOS_MIN;
import static io.idgraph.server.http.PollPace.WINDOW_NANOS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PollPaceTest {
    private final PollPace pace = new PollPace(0);
    private final PollPace.Connection pipeline = new PollPace.Connection();
    private long now;
    private long waitNanos;

    @ParameterizedTest
    @CsvSource({"9, 18, true", "1, 20, false", "9, 1, false", "60, 64, false"})
    void onlyManyRequestsOnIdleConnectionsAreLeftToGather(int perInterval, int connections, boolean isPaced) {
        assertThat(sleepAfterWindow(perInterval, connections)).isEqualTo(isPaced ? INTERVAL_NANOS_MIN : 0);
    }

    @Test
    void thePaceEndsOnceEveryConnectionHasARequestAtEachPoll() {
        sleepAfterWindow(4, 8);

        assertThat(sleepAfterWindow(8, 8)).isZero();
    }

    @Test
    void theTimeSpentAnsweringCountsTowardsTheInterval() {
        sleepAfterWindow(9, 18);

        assertThat(pace.nanosToPoll(now + INTERVAL_NANOS_MIN - 7)).isEqualTo(7);
        assertThat(pace.nanosToPoll(now + 2 * INTERVAL_NANOS_MIN)).isZero();
    }

    @ParameterizedTest
    @CsvSource({"70, true", "40, false"})
    void connectionsThatWaitForTheLoopAreNotIdle(int connections, boolean isPaced) {
        waitNanos = 3 * INTERVAL_NANOS_MIN;

        assertThat(sleepAfterWindow(9, connections)).isEqualTo(isPaced ? INTERVAL_NANOS_MIN : 0);
    }

    @ParameterizedTest
    @CsvSource({"9, 36, 2", "9, 100, 3", "32, 1000, 2", "100, 1000, 1"})
    void idlerConnectionsWaitLongerUntilThatWouldSaveNothing(int perMilli, int connections, int millis) {
        assertThat(sleepAfterWindow(perMilli, connections)).isCloseTo(millis * 1_000_000L, within(10L));
    }

    @Test
    void aPipelineIsLeftToGatherWhileItHasLatelyShownSpareDepth() {
        assertThat(sleepAfterPipelinedWindow(9, 9)).isZero();
        assertThat(sleepAfterPipelinedWindow(9, 100)).isEqualTo(INTERVAL_NANOS_MAX);
        while (now < DEPTH_PERIOD_NANOS + WINDOW_NANOS) {
            assertThat(sleepAfterPipelinedWindow(9, 9)).isEqualTo(INTERVAL_NANOS_MAX);
        }
        while (now < 2 * DEPTH_PERIOD_NANOS) {
            sleepAfterPipelinedWindow(9, 9);
        }

        assertThat(sleepAfterPipelinedWindow(9, 9)).isZero();
    }

    @Test
    void aClientThatWaitsForItsAnswersAfterABurstIsSlowedForOneWindow() {
        assertThat(sleepAfterPipelinedWindow(20, 1_000)).isEqualTo(INTERVAL_NANOS_MAX);

        assertThat(sleepAfterPipelinedWindow(3, 9)).isZero();
        assertThat(sleepAfterPipelinedWindow(20, 9)).isZero();
    }

    private long sleepAfterPipelinedWindow(int perMilli, int depth) {
        pace.count(pipeline, (int) (perMilli * WINDOW_NANOS / INTERVAL_NANOS_MIN), depth, 0);
        return endWindow();
    }

    private long sleepAfterWindow(int perInterval, int connections) {
        var all = Stream.generate(PollPace.Connection::new).limit(connections).toList();
        for (int request = 0; request < perInterval * WINDOW_NANOS / INTERVAL_NANOS_MIN; request++) {
            pace.count(all.get(request % connections), 1, 1, waitNanos);
        }
        return endWindow();
    }

    private long endWindow() {
        now += WINDOW_NANOS;
        pace.polledAt(now);
        return pace.nanosToPoll(now);
    }
}
