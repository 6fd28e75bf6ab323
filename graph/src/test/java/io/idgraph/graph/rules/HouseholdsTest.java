package io.idgraph.graph.rules;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.graph.rules.Household.Fate;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Counts what a wrong block does to households that would be whole and apart without it. */
class HouseholdsTest {
    private static final int HOUSEHOLDS = 2000;

    @ParameterizedTest
    @CsvSource({"login, 31, 42", "email, 8, 17", "login email, 53, 71"})
    void aBlockThatIsUndoneMergesAndSplitsFew(String blockedTypes, int mergedMax, int splitMax) {
        int merged = 0;
        int split = 0;
        for (int seed = 0; seed < HOUSEHOLDS; seed++) {
            Household household = Household.of(seed, List.of(blockedTypes.split(" ")));
            Fate undisturbed = household.withoutBlocks().fate();
            Fate fate = household.fate();
            merged += fate.merged() && !undisturbed.merged() ? 1 : 0;
            split += fate.split() && !undisturbed.merged() && !undisturbed.split() ? 1 : 0;
        }

        assertThat(merged).isLessThanOrEqualTo(mergedMax);
        assertThat(split).isLessThanOrEqualTo(splitMax);
    }
}
