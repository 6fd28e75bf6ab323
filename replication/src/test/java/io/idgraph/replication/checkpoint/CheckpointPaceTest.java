package io.idgraph.replication.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CheckpointPaceTest {
    private static final long HEARTBEAT_NANOS = 250_000_000;

    @ParameterizedTest
    @CsvSource({"0.1, 0.2, 0.2", "0.45, 0.2, 0.1", "0.7, 0.75, 0.05", "0.7, 0.875, 0.16", "0.7, 1, 0.5", "0.1, 9, 0.5"})
    void theShareFollowsTheLoadAndTheLog(double load, double fullness, double expectedShare) {
        var pace = new CheckpointPace();
        long worked = 0;
        long now = 0;

        for (int heartbeat = 1; heartbeat <= 100; heartbeat++) {
            pace.adjust(fullness, now, worked + (long) (load * now));
            while (now < heartbeat * HEARTBEAT_NANOS) {
                long step = pace.stepNanos();
                worked += step;
                now += step + pace.worked(step);
            }
        }

        assertThat((double) worked / now).isCloseTo(expectedShare, within(0.01));
        assertThat(pace.stepNanos()).isLessThanOrEqualTo(1_000_000);
    }
}
