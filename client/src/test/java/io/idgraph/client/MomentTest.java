package io.idgraph.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.OptionalLong;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MomentTest {
    /** The columns say by how many seconds the deletion seems to follow the first attempt, and how far the cluster has gained. */
    @ParameterizedTest
    @CsvSource({
        "it came first, -1, -1, 0, true",
        "and the cluster's clocks went back, -1, -1, -3600, true",
        "it came later, 1, 1, 0, false",
        "and the wall clock went back, 1, -3600, 3600, false",
        "and all clocks went back, 1, -3600, 0, false",
        "during a suspend, -30, 30, 0, false",
        "while the whole machine stood still, -30, -30, 60, false"
    })
    void aDeletionIsEarlierOnlyByAllClocks(String story, long monotonic, long wall, long gain, boolean isBefore) {
        assertThat(at(monotonic, wall, gain).isSurelyBefore(at(0, 0, 0)))
                .as(story)
                .isEqualTo(isBefore);
    }

    private static Moment at(long monotonic, long wall, long lead) {
        return new Moment(
                new Deadline(monotonic * 1_000_000_000), Instant.ofEpochSecond(wall), OptionalLong.of(lead * 1_000));
    }
}
