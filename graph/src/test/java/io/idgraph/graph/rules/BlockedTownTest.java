package io.idgraph.graph.rules;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.graph.policy.Edition;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.graph.policy.WeakJoins;
import io.idgraph.graph.rules.BlockedTown.Score;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class BlockedTownTest {
    @Test
    void aBlockHandsOverNothingThatWasKnownOfACustomer() {
        assertThat(score(PolicyChange.NONE, 1000, town -> town.household(0)).merged())
                .isZero();
        assertThat(score(PolicyChange.NONE.underSecondEdition(), 1000, town -> town.household(0))
                        .merged())
                .isGreaterThan(500);
    }

    /** From the seventh edition a blocked placeholder keeps the email and the phone that it had, until they are confirmed. */
    @ParameterizedTest
    @CsvSource({
        "SIXTH, 200, 10, 3",
        "SIXTH, 50, 40, 8",
        "SIXTH, 10, 400, 26",
        "SEVENTH, 200, 10, 3",
        "SEVENTH, 50, 40, 8",
        "SEVENTH, 10, 400, 28"
    })
    void onlyAFewOfAPlaceholdersVisitorsStaySplitWhereBrowsersMayJoinThem(
            Edition edition, int placeholders, int visitors, int splitAtEach) {
        PolicyChange policy = PolicyChange.NONE.withWeakJoins(WeakJoins.ANY).under(edition);
        Score score = score(policy, placeholders, town -> town.placeholder(visitors));

        assertThat(score.merged()).isZero();
        assertThat(score.split()).isLessThanOrEqualTo(placeholders * splitAtEach);
    }

    /** Only a browser ties these visitors' phones and cards to them, so about 42% stay split. */
    @ParameterizedTest
    @CsvSource({"200, 10", "50, 40", "10, 400"})
    void byDefaultMoreStaySplitAndNobodyIsMerged(int placeholders, int visitors) {
        Score score = score(PolicyChange.NONE, placeholders, town -> town.placeholder(visitors));

        assertThat(score.merged()).isZero();
        assertThat(score.split()).isLessThanOrEqualTo(score.people() * 44 / 100);
    }

    @Test
    @ExpectedToFail(value = "only a browser ties their identifiers together", withExceptions = AssertionError.class)
    void onlyAFewStaySplitByDefaultToo() {
        Score score = score(PolicyChange.NONE, 10, town -> town.placeholder(400));

        assertThat(score.split()).isLessThanOrEqualTo(10 * 12);
    }

    @Test
    void aBlockedKioskFreesAllItsGuests() {
        assertThat(score(PolicyChange.NONE, 10, BlockedTown::kiosk)).isEqualTo(new Score(80, 0, 0));
    }

    private static Score score(PolicyChange policy, int times, Consumer<BlockedTown> story) {
        BlockedTown town = new BlockedTown(1, policy);
        IntStream.range(0, times).forEach(_ -> story.accept(town));
        return town.score();
    }
}
