package io.idgraph.graph.rules;

import static io.idgraph.graph.rules.LocalTenant.event;
import static io.idgraph.graph.rules.LocalTenant.flagged;
import static io.idgraph.graph.rules.LocalTenant.link;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.Flags;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.graph.result.Status;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An address that may be a friend's stays apart until it is confirmed, and a confirmation is never lost. */
class SecondEmailTest {
    private static final long NOW = 1_767_268_800_000L;
    private static final long DAY = Duration.ofDays(1).toMillis();
    private static final String LOGIN = "login:ida";
    private static final String OWN = "email:ida@example.com";
    private static final String BROWSER = "cookie:ida";
    private static final String SECOND = "email:second@example.com";

    private LocalTenant tenant = new LocalTenant();

    @BeforeEach
    void signUp() {
        tenant.apply(link(NOW - 500 * DAY, LOGIN, OWN, BROWSER));
    }

    @Test
    void neitherRepairNorARetryGivesTheRecipientToABuyerWhoHasLostHerAddress() {
        tenant.apply(link(NOW, LOGIN, SECOND, BROWSER));
        tenant = tenant.restoredCopy();

        tenant.apply(event(Op.BLOCK, "b", NOW, OWN));

        assertThat(tenant.repair()).isEmpty();
        assertThat(tenant.status(event(Op.RETRY, "r", NOW, SECOND, BROWSER))).isEqualTo(Status.HELD);
        assertThat(tenant.together(LOGIN, SECOND)).isFalse();
    }

    @Test
    void norIsAGiftRepairedThatAnEarlierReleaseHeld() {
        tenant = new LocalTenant();
        tenant.home.changePolicy(PolicyChange.NONE.underSecondEdition());
        tenant.apply(link(NOW, LOGIN, OWN, BROWSER), link(NOW, LOGIN, SECOND, BROWSER));
        tenant.home.changePolicy(PolicyChange.upgrade(NOW));

        tenant.apply(event(Op.BLOCK, "b", NOW, OWN));

        assertThat(tenant.repair()).isEmpty();
    }

    @Test
    void norDoesTheRecipientJoinWhoeverOwnsTheBrowser() {
        tenant.apply(link(NOW, "login:host", "cookie:borrowed"));

        tenant.apply(link(NOW, LOGIN, SECOND, "cookie:borrowed"));

        assertThat(tenant.resolve(SECOND).size()).isOne();
    }

    @Test
    void aGuestOnHerBrowserIsStillMadeWhole() {
        tenant.apply(link(NOW, SECOND, BROWSER), event(Op.BLOCK, "b", NOW, LOGIN, OWN));

        tenant.repair();

        assertThat(tenant.together(SECOND, BROWSER)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(longs = {0, NOW / 1000})
    void aGiftWithoutADateIsNotConfirmedByItsDatedCopy(long undated) {
        tenant.apply(link(undated, LOGIN, SECOND));

        assertThat(tenant.status(link(NOW, LOGIN, SECOND))).isEqualTo(Status.HELD);
    }

    @Test
    @ExpectedToFail(value = "her friends look like a till's customers", withExceptions = AssertionError.class)
    void invitationsBlockNobody() {
        IntStream.range(0, 60).forEach(i -> tenant.apply(link(NOW + i, LOGIN, friend(i), BROWSER)));

        assertThat(tenant.repair()).isEmpty();
    }

    @Test
    @ExpectedToFail(value = "her friends look like a till's customers", withExceptions = AssertionError.class)
    void norDoGiftsFromANewBrowserEveryFewWeeks() {
        for (int i = 0; i < 25; i++) {
            tenant.apply(link(NOW - (25 - i) * 18L * DAY, LOGIN, friend(i), "cookie:" + i));
        }

        assertThat(tenant.repair()).isEmpty();
    }

    @Test
    void aLoginThatStrangersShareIsBlocked() {
        IntStream.range(0, 20)
                .forEach(i -> tenant.apply(link(NOW + i * DAY / 3, "login:desk", friend(i), "cookie:" + i)));

        assertThat(tenant.repair().getFirst().identifiers()).containsExactly(Identifier.of("login:desk"));
        assertThat(tenant.together("cookie:1", "cookie:2")).isFalse();
    }

    @ParameterizedTest
    @ValueSource(strings = {"login:till", "loyalty:99887766"})
    void aTillIsBlockedBeforeItsCustomersComeBackAnotherDay(String till) {
        tenant.apply(link(NOW, OWN, till));
        IntStream.range(0, 18).forEach(i -> tenant.apply(link(NOW, till, friend(i))));
        tenant.apply(link(NOW, till, SECOND, "phone:+14155550163"));

        tenant.repair();
        tenant.apply(link(NOW + DAY, till, friend(0)), link(NOW + DAY, till, SECOND, "phone:+14155550163"));

        assertThat(tenant.resolve(friend(0)).size()).isOne();
        assertThat(tenant.together(OWN, SECOND)).isFalse();
    }

    @Test
    void aTillThatMeetsNewEmailsDayAfterDayIsBlocked() {
        IntStream.range(0, 110).forEach(i -> tenant.apply(link(NOW + i * DAY / 20, "login:till", friend(i))));

        assertThat(tenant.repair()).flatMap(Event::identifiers).containsExactly(Identifier.of("login:till"));
    }

    @ParameterizedTest
    @CsvSource({"3, 90, 8, false", "250, 400, 30, true"})
    void aTillKeepsNoCustomersTogether(int aDay, int receipts, int every, boolean confirms) {
        for (int i = 0; i < receipts; i++) {
            long ts = NOW + i * DAY / aDay;
            if (i % every != 0) {
                tenant.apply(link(ts, "login:till", friend(i)));
            } else if (confirms) {
                tenant.apply(flagged(Flags.CONFIRMED, ts, "login:till", friend(i)));
            } else {
                tenant.apply(link(ts, "login:till", friend(i), "phone:+1415555" + (2100 + i)));
            }
        }

        tenant.repair();

        assertThat(tenant.resolve(friend(0)).size()).isEqualTo(confirms ? 1 : 2);
    }

    @Test
    @ExpectedToFail(value = "her friends look like a till's customers", withExceptions = AssertionError.class)
    void anAddressBookThatIsInvitedAtOnceBlocksNobody() {
        IntStream.range(0, 500).forEach(i -> tenant.apply(link(NOW + i, LOGIN, friend(i), BROWSER)));

        assertThat(tenant.repair()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(longs = {NOW, NOW - 1000, 0})
    void aConfirmationCountsAfterAPlainLinkThatIsNoOlder(long ts) {
        tenant.apply(link(NOW, LOGIN, SECOND));

        assertThat(tenant.status(flagged(Flags.CONFIRMED, ts, LOGIN, SECOND))).isEqualTo(Status.APPLIED);
    }

    @Test
    void aConfirmationThatWasHeldForAnotherReasonIsKept() {
        tenant.allowIntroductions();
        tenant.apply(link(1, "login:other", "cookie:kiosk"), link(2, SECOND, "cookie:kiosk"));
        assertThat(tenant.status(flagged(Flags.CONFIRMED, NOW, LOGIN, SECOND))).isEqualTo(Status.HELD);
        tenant = tenant.restoredCopy();

        tenant.apply(event(Op.UNLINK, "u", NOW, SECOND, "cookie:kiosk"));
        tenant.repair();

        assertThat(tenant.together(LOGIN, SECOND)).isTrue();
    }

    @Test
    void aRedeliveredConfirmationUndoesNoRetractionAndNoBlock() {
        Event first = flagged(Flags.CONFIRMED, NOW + 1, LOGIN, SECOND);
        Event second = flagged(Flags.CONFIRMED, NOW + 9, LOGIN, SECOND);
        tenant.apply(first, event(Op.UNLINK, "u", NOW + 5, LOGIN, SECOND), link(NOW + 9, LOGIN, SECOND));
        assertThat(tenant.status(first)).isEqualTo(Status.HELD);
        assertThat(tenant.status(second)).isEqualTo(Status.APPLIED);

        tenant.apply(event(Op.BLOCK, "b", NOW + 10, SECOND), event(Op.UNBLOCK, "b", NOW + 11, SECOND));

        assertThat(tenant.status(second)).isEqualTo(Status.HELD);
    }

    private static String friend(int number) {
        return "email:friend" + number + "@example.com";
    }
}
