package io.idgraph.graph.rules;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.identifier.Normaliser;
import io.idgraph.graph.policy.Edition;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.graph.policy.WeakJoins;
import io.idgraph.testkit.people.Habits;
import io.idgraph.testkit.people.Score;
import io.idgraph.testkit.people.ShopYear;
import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Runs a year of a shop through the rules and automatic repair. With {@code -Didgraph.firstSeed=N}, prints a table. */
class RightPeopleTest {
    private static final int PEOPLE = 5000;
    private static final int SEEDS_IN_TABLE = 10;
    private static final PolicyChange FIRST_RULES = PolicyChange.NONE.underFirstEdition();
    private static final PolicyChange FOURTH_RULES = PolicyChange.NONE.under(Edition.FOURTH);
    private static final PolicyChange FIFTH_RULES = PolicyChange.NONE.under(Edition.FIFTH);
    private static final PolicyChange SIXTH_RULES = PolicyChange.NONE.under(Edition.SIXTH);
    private static final PolicyChange INTRODUCTIONS = PolicyChange.NONE.withWeakJoins(WeakJoins.FIRST);

    /** What the sixth edition scored with the same seed when it was made. */
    private static final double SPLIT = 15.567;

    @Test
    void theDefaultPolicyKeepsStrangersApart() {
        Score now = score(1, Habits.TYPICAL, PolicyChange.NONE);
        Long firstSeed = Long.getLong("idgraph.firstSeed");
        if (firstSeed != null) {
            printTable(firstSeed);
        }

        assertThat(now.merged()).isZero();
        assertThat(now.split()).isLessThanOrEqualTo(SPLIT + 0.5);
        assertThat(now.split())
                .isLessThanOrEqualTo(score(1, Habits.TYPICAL, SIXTH_RULES).split());
        assertThat(now.wrongPhone())
                .isLessThanOrEqualTo(score(1, Habits.TYPICAL, FIFTH_RULES).wrongPhone());
    }

    @Test
    void introductionsAndLaterDaysEachMergeStrangers() {
        assertThat(score(1, Habits.HARSH, PolicyChange.NONE).merged()).isZero();
        assertThat(score(1, Habits.HARSH, INTRODUCTIONS).merged()).isPositive();
        assertThat(score(1, Habits.HARSH, FIFTH_RULES.withWeakJoins(WeakJoins.NONE))
                        .merged())
                .isPositive();
    }

    @Test
    void theFifthEditionDoesNoWorseThanEarlierOnes() {
        Score fifth = score(1, Habits.TYPICAL, FIFTH_RULES);
        Score third = score(1, Habits.TYPICAL, PolicyChange.NONE.underThirdEdition());
        Score first = score(1, Habits.TYPICAL, FIRST_RULES);

        assertThat(fifth.merged()).isLessThanOrEqualTo(third.merged());
        assertThat(fifth.split()).isLessThanOrEqualTo(third.split() + 0.5);
        assertThat(fifth.wrongPhone()).isLessThanOrEqualTo(third.wrongPhone());
        assertThat(fifth.merged())
                .isLessThanOrEqualTo(score(1, Habits.TYPICAL, FOURTH_RULES).merged());
        assertThat(first.merged()).isGreaterThan(3);
        assertThat(first.split()).isGreaterThan(1.5 * fifth.split());
    }

    private static void printTable(long firstSeed) {
        for (Habits habits : List.of(Habits.TYPICAL, Habits.HARSH)) {
            printRow("first rules", firstSeed, habits, FIRST_RULES);
            printRow("fifth edition", firstSeed, habits, FIFTH_RULES);
            printRow("sixth edition", firstSeed, habits, SIXTH_RULES);
            printRow("no confirm_emails", firstSeed, habits, PolicyChange.NONE.withEmails(false, true));
            printRow("no hashed_emails", firstSeed, habits, PolicyChange.NONE.withEmails(true, false));
            printRow("weak_joins first", firstSeed, habits, INTRODUCTIONS);
            printRow("default", firstSeed, habits, PolicyChange.NONE);
        }
    }

    private static void printRow(String name, long firstSeed, Habits habits, PolicyChange policy) {
        List<Score> scores = LongStream.range(firstSeed, firstSeed + SEEDS_IN_TABLE)
                .mapToObj(seed -> score(seed, habits, policy))
                .toList();
        System.out.printf(
                "%-8s%-20s merged %s, split %s, wrong phone %s%n",
                habits.equals(Habits.TYPICAL) ? "typical" : "harsh",
                name,
                spread(scores, Score::merged),
                spread(scores, Score::split),
                spread(scores, Score::wrongPhone));
    }

    private static String spread(List<Score> scores, ToDoubleFunction<Score> figure) {
        var all = scores.stream().mapToDouble(figure).summaryStatistics();
        return "%.3f%% (%.2f to %.2f)".formatted(all.getAverage(), all.getMin(), all.getMax());
    }

    private static Score score(long seed, Habits habits, PolicyChange policy) {
        ShopYear shop = new ShopYear(seed, PEOPLE, habits);
        LocalTenant tenant = new LocalTenant();
        tenant.home.changePolicy(policy);
        Normaliser normaliser = Normaliser.of(tenant.home.policy().spelling());
        for (int day = 0; day < ShopYear.DAYS; day++) {
            tenant.apply(shop.nextDay().stream()
                    .map(link -> new Event(
                            Op.LINK,
                            null,
                            link.ts(),
                            link.identifiers().stream().map(normaliser::parse).toList()))
                    .toArray(Event[]::new));
            tenant.repair();
        }
        List<List<String>> profiles = tenant.export().stream()
                .map(profile ->
                        profile.members().stream().map(Identifier::toString).toList())
                .toList();
        tenant.close();
        return Score.of(shop, profiles);
    }
}
