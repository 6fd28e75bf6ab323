package io.idgraph.cluster.flow;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Queue;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A tenant that always has more to write, whose batches commit after a round trip and are then run one by one. */
class ProposalWindowTest {
    private static final int BATCH_BYTES = 100_000;

    private final ProposalWindow window = new ProposalWindow();
    private final Queue<Batch> proposed = new ArrayDeque<>();
    private long now;
    private long lastEndsAt;
    private long ranBytes;
    private long longestMillis;

    private record Batch(long proposedAt, long endsAt) {}

    @ParameterizedTest
    @CsvSource({"5, 4", "5, 25", "5, 50", "100, 4", "100, 25", "250, 4", "250, 25"})
    void itRunsAtItsThreadsRateBehindAShortQueue(int roundTripMillis, int millisPerBatch) {
        run(10, roundTripMillis, millisPerBatch);
        run(5, roundTripMillis, millisPerBatch);

        assertThat(ranBytes / BATCH_BYTES).isGreaterThan(4_750L / millisPerBatch);
        assertThat(longestMillis).isLessThan(700 + 2L * millisPerBatch);
    }

    @ParameterizedTest
    @CsvSource({"100, 4", "250, 10"})
    void andAgainSoonAfterItsReplicasHaveMovedAway(int roundTripMillis, int millisPerBatch) {
        run(10, 5, millisPerBatch);
        run(20, roundTripMillis, millisPerBatch);
        run(5, roundTripMillis, millisPerBatch);

        assertThat(ranBytes / BATCH_BYTES).isGreaterThan(4_750L / millisPerBatch);
    }

    @ParameterizedTest
    @CsvSource({"150, 5", "350, 12"})
    void andAtOnceWhenOnlyTheNodesHaveBecomeBusy(int roundTripMillis, int millisPerBatch) {
        run(10, 5, millisPerBatch);
        run(1, roundTripMillis, millisPerBatch);
        run(3, roundTripMillis, millisPerBatch);

        assertThat(ranBytes / BATCH_BYTES).isGreaterThan(2_700L / millisPerBatch);
    }

    private void run(int seconds, int roundTripMillis, int millisPerBatch) {
        ranBytes = 0;
        longestMillis = 0;
        for (long end = now + 1_000L * seconds; now < end; now++) {
            while (!proposed.isEmpty() && proposed.element().endsAt <= now) {
                long tookMillis = now - proposed.remove().proposedAt;
                window.ran(BATCH_BYTES, tookMillis, true, now);
                ranBytes += BATCH_BYTES;
                longestMillis = Math.max(longestMillis, tookMillis);
            }
            while ((long) proposed.size() * BATCH_BYTES < window.bytes(now)) {
                lastEndsAt = Math.max(lastEndsAt, now + roundTripMillis) + millisPerBatch;
                proposed.add(new Batch(now, lastEndsAt));
            }
        }
    }
}
