package io.idgraph.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Run more with {@code -Dseeds=10000}, or one with {@code -DfirstSeed=7 -Dseeds=1}. */
class SeededFaultsTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void everySeedKeepsEveryPromiseAndHeals(boolean confirms) {
        long first = Long.getLong("firstSeed", 0);
        List<String> failures = LongStream.range(first, first + Long.getLong("seeds", 60))
                .parallel()
                .mapToObj(seed -> failureOf(seed, confirms))
                .filter(Objects::nonNull)
                .toList();

        assertThat(failures).isEmpty();
    }

    @Test
    void aSeedReplaysExactly() {
        assertThat(new FaultRun(5).run()).isEqualTo(new FaultRun(5).run());
    }

    static String failureOf(long seed, boolean confirms) {
        try {
            var faults = new FaultRun(seed);
            (confirms ? faults.withConfirmations() : faults).run();
            return null;
        } catch (AssertionError | RuntimeException failure) {
            return "seed " + seed + ": " + failure + (failure.getCause() == null ? "" : ", from " + failure.getCause());
        }
    }
}
