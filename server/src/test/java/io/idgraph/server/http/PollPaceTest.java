package io.idgraph.server.http;

import static io.idgraph.server.http.PollPace.INTERVAL_NANOS;
import static io.idgraph.server.http.PollPace.WINDOW_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PollPaceTest {
    private final PollPace pace = new PollPace(0);
    private long now;
    private long waitNanos;

    @ParameterizedTest
    @CsvSource({"9, 20, true", "1, 20, false", "9, 1, false", "60, 64, false"})
    void onlyManyRequestsOnIdleConnectionsAreLeftToGather(int perInterval, int connections, boolean isPaced) {
        assertThat(sleepAfterWindow(perInterval, connections)).isEqualTo(isPaced ? INTERVAL_NANOS : 0);
    }

    @Test
    void thePaceEndsOnceEveryConnectionHasARequestAtEachPoll() {
        sleepAfterWindow(4, 8);

        assertThat(sleepAfterWindow(8, 8)).isZero();
    }

    @Test
    void theTimeSpentAnsweringCountsTowardsTheInterval() {
        sleepAfterWindow(9, 20);

        assertThat(pace.nanosToPoll(now + INTERVAL_NANOS - 7)).isEqualTo(7);
        assertThat(pace.nanosToPoll(now + 2 * INTERVAL_NANOS)).isZero();
    }

    @ParameterizedTest
    @CsvSource({"80, true", "40, false"})
    void connectionsThatWaitForTheLoopAreNotIdle(int connections, boolean isPaced) {
        waitNanos = 3 * INTERVAL_NANOS;

        assertThat(sleepAfterWindow(9, connections)).isEqualTo(isPaced ? INTERVAL_NANOS : 0);
    }

    private long sleepAfterWindow(int perInterval, int connections) {
        var all = Stream.generate(PollPace.Connection::new).limit(connections).toList();
        for (int request = 0; request < perInterval * WINDOW_NANOS / INTERVAL_NANOS; request++) {
            pace.countRequest(all.get(request % connections), waitNanos);
        }
        now += WINDOW_NANOS;
        pace.polledAt(now);
        return pace.nanosToPoll(now);
    }
}
