package io.idgraph.graph.rules;

import static io.idgraph.graph.rules.LocalTenant.event;
import static io.idgraph.graph.rules.LocalTenant.link;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.Flags;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.policy.Edition;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.graph.policy.WeakJoins;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * The model has only the current rules. So an upgraded tenant is compared with one that never knew others, from a past that
 * all editions judge alike. Its counts, matches and contested browsers are derived from old records, and the other's are not.
 */
class UpgradedAgainstNewTest {
    private static final int SEEDS = 5 * Integer.getInteger("idgraph.seeds", 60);
    private static final long START = 1_767_225_600_000L;
    private static final int PEOPLE = 4;
    private static final int BROWSERS = 5;
    private static final List<Op> LATER_OPS = List.of(Op.BLOCK, Op.UNBLOCK, Op.UNLINK, Op.RELEASE, Op.RETRY);

    @ParameterizedTest
    @EnumSource(names = {"FIRST", "SECOND", "THIRD"})
    void theyGiveTheSameAnswersFromThenOn(Edition edition) {
        compare(edition, false);
    }

    @ParameterizedTest
    @EnumSource(names = {"FIRST", "SECOND"})
    void theyDoSoAfterAHeldPairWasRepeated(Edition edition) {
        compare(edition, true);
    }

    @Test
    @ExpectedToFail(value = "earlier editions kept only a pair's latest time", withExceptions = AssertionError.class)
    void theyDoSoAfterRivalGuestsPairsWereRepeated() {
        compare(Edition.THIRD, true);
    }

    private static void compare(Edition edition, boolean repeatsHeldPairs) {
        for (int seed = 0; seed < SEEDS; seed++) {
            Random random = new Random(seed);
            PolicyChange policy =
                    new PolicyChange(null, null, null, false, null, null).withEmails(true, edition != Edition.FIRST);
            LocalTenant upgraded = new LocalTenant();
            LocalTenant fresh = new LocalTenant();
            fresh.home.changePolicy(policy.withWeakJoins(WeakJoins.FIRST));
            upgraded.home.changePolicy(
                    switch (edition) {
                        case FIRST -> policy.underFirstEdition();
                        case SECOND -> policy.underSecondEdition();
                        default -> policy.underThirdEdition();
                    });
            if (seed % 2 == 0) {
                upgraded.home.giantLine().moveTo(2);
            }
            List<Event> past = past(random, edition == Edition.THIRD);
            for (Event event : past) {
                if (repeatsHeldPairs || !repeatsAHeldPair(event, fresh)) {
                    upgraded.apply(event);
                    fresh.apply(event);
                }
            }
            upgraded.home.changePolicy(PolicyChange.upgrade(START + past.size()));
            for (LocalTenant tenant : List.of(upgraded, fresh)) {
                tenant.home.changePolicy(new PolicyChange(null, null, null, true, null, null).withEmails(true, null));
            }

            for (int step = 0; step < 30; step++) {
                Event event = later(random, step);
                assertThat(answersTo(event, upgraded))
                        .as("%s in seed %d", event, seed)
                        .isEqualTo(answersTo(event, fresh));
            }
            upgraded.close();
            fresh.close();
        }
    }

    /**
     * One customer has an account. The others are all guests or all logins without an email, so that nobody is introduced.
     *
     * @param mayHoldEmails false for the editions whose held emails are in doubt after the upgrade
     */
    private static List<Event> past(Random random, boolean mayHoldEmails) {
        boolean hasGuests = mayHoldEmails && random.nextBoolean();
        List<Event> events = new ArrayList<>(List.of(link(START, login(0), email(0))));
        for (int step = 0; step < 8; step++) {
            int person = random.nextInt(PEOPLE);
            String own = person == 0 || !hasGuests ? login(person) : email(person);
            String browser = browser(random.nextInt(BROWSERS));
            events.add(
                    person == 0 && mayHoldEmails
                            ? link(START + step, own, email(0), browser)
                            : link(START + step, own, browser));
            if (person > 0 && random.nextInt(5) == 0) {
                events.add(event(Op.UNLINK, "u" + step, START + step, own, browser));
            }
        }
        return events;
    }

    /** Earlier editions forget when such a pair first came, and so rank rival claims differently. */
    private static boolean repeatsAHeldPair(Event event, LocalTenant tenant) {
        return event.op() == Op.LINK
                && tenant.held(null, 1000).stream()
                        .anyMatch(pair -> event.identifiers().containsAll(List.of(pair.a(), pair.b())));
    }

    private static Event later(Random random, int step) {
        Op op = random.nextInt(4) > 0 ? Op.LINK : LATER_OPS.get(random.nextInt(LATER_OPS.size()));
        String[] named = random.ints(0, 3 * PEOPLE + BROWSERS)
                .distinct()
                .limit(op.fewestIdentifiers() == 1 && op != Op.LINK ? 1 : 2)
                .mapToObj(UpgradedAgainstNewTest::anyIdentifier)
                .toArray(String[]::new);
        long ts = START + TimeUnit.HOURS.toMillis(48 + step);
        return op == Op.LINK && random.nextInt(6) == 0
                ? LocalTenant.flagged(Flags.CONFIRMED, ts, named)
                : event(op, "e" + step, ts, named);
    }

    private static List<Object> answersTo(Event event, LocalTenant tenant) {
        return List.of(
                tenant.status(event),
                tenant.repair().stream()
                        .map(entry -> List.of(entry.op(), entry.identifiers()))
                        .toList(),
                tenant.export().stream()
                        .map(profile -> Set.copyOf(profile.members()))
                        .collect(toSet()),
                tenant.held(null, 1000).stream()
                        .map(pair -> Set.of(pair.a(), pair.b()))
                        .collect(toSet()));
    }

    private static String anyIdentifier(int number) {
        return switch (number / PEOPLE) {
            case 0 -> login(number);
            case 1 -> email(number % PEOPLE);
            case 2 -> "phone:+1415555012" + number % PEOPLE;
            default -> browser(number - 3 * PEOPLE);
        };
    }

    private static String login(int person) {
        return "login:u" + person;
    }

    private static String email(int person) {
        return "email:u" + person + "@example.com";
    }

    private static String browser(int number) {
        return "cookie:c" + number;
    }
}
