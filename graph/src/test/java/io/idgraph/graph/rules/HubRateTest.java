package io.idgraph.graph.rules;

import static io.idgraph.graph.rules.LocalTenant.event;
import static io.idgraph.graph.rules.LocalTenant.link;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.Flags;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.identifier.Identifier;
import java.time.Duration;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class HubRateTest {
    private static final long START = 1_700_000_000_000L;
    private static final long DAY = Duration.ofDays(1).toMillis();
    private static final String LOGIN = "login:ada";
    private static final String EMAIL = "email:ada@example.com";

    private LocalTenant tenant = new LocalTenant();

    @Test
    void aPersonWithACookieADayForThreeYearsStaysWhole() {
        for (int day = 0; day < 1100; day++) {
            tenant.apply(link(START + day * DAY, LOGIN, EMAIL, "cookie:c" + day));
        }

        assertThat(blocks()).isEmpty();
        assertThat(tenant.resolve(EMAIL).size()).isEqualTo(1000);
    }

    @Test
    void theOrderOfABackfillDoesNotMatter() {
        visit(1001, i -> START - i * DAY);

        assertThat(blocks()).isEmpty();
    }

    @Test
    void cookiesThatAreUnlinkedAtEachLogoutKeepTheirAge() {
        for (int day = 0; day < 1100; day++) {
            long ts = START + day * DAY;
            tenant.apply(link(ts, LOGIN, "cookie:c" + day), event(Op.UNLINK, "out", ts, LOGIN, "cookie:c" + day));
            tenant = day == 500 ? tenant.restoredCopy() : tenant;
        }

        assertThat(blocks()).isEmpty();
    }

    @Test
    void aPlaceholderIsBlockedEvenIfSomeClocksAreWrong() {
        visit(1001, i -> i % 50 == 0 ? DAY : START + i * DAY / 12);

        assertThat(blocks()).containsExactly(Identifier.of(LOGIN));
    }

    @ParameterizedTest
    @ValueSource(longs = {978_307_200_000L, START / 1000})
    void norDoWrongClocksAmongItsHeldPairsHideIt(long wrongTime) {
        for (int i = 0; i < 1001; i++) {
            long ts = i % 15 == 5 ? wrongTime + i * DAY / 5 : START + i * 1000L;
            tenant.apply(link(ts, "email:" + i + "@example.com", i % 10 == 0 ? "device:" + i : "cookie:c" + i));
            tenant.apply(link(ts, EMAIL, "cookie:c" + i));
        }

        assertThat(blocks()).containsExactly(LocalTenant.identifier(EMAIL));
    }

    @ParameterizedTest
    @ValueSource(strings = {"cookie:c0", "cookie:new"})
    void norDoesOneThatIsWeeksFast(String browser) {
        tenant.home.changePolicy(LocalTenant.maxProfileSize(100));
        tenant.apply(link(START, LOGIN, "cookie:c0"));
        tenant.apply(LocalTenant.flagged(Flags.UNSURE, START + 29 * DAY, LOGIN, browser));

        visit(101, i -> START + i * 1000L);

        assertThat(blocks()).containsExactly(Identifier.of(LOGIN));
    }

    @Test
    void theYearsOfAPersonsHeldPairsCountEvenIfMostAreLinked() {
        for (int i = 0; i < 480; i++) {
            long ts = START + i * DAY * 3 / 2;
            tenant.apply(link(ts, "login:bob", "cookie:family" + i), link(ts, LOGIN, "cookie:family" + i));
        }
        tenant = tenant.restoredCopy();

        visit(521, i -> START + 730 * DAY + i * DAY / 11);

        assertThat(blocks()).isEmpty();
    }

    @Test
    void tenADayIsNotFast() {
        visit(1500, i -> START + i / 10 * DAY);

        assertThat(blocks()).isEmpty();
    }

    @Test
    @ExpectedToFail(value = "looks like a placeholder that few give", withExceptions = AssertionError.class)
    void norIsOneADayWithOnlyAPhone() {
        for (int day = 0; day < 1100; day++) {
            tenant.apply(link(START + day * DAY, "phone:+14155550101", "cookie:c" + day));
        }

        assertThat(blocks()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {Flags.NONE, Flags.CONFIRMED})
    void aPhoneThatExpiresAndReturnsIsNotTwentyPhones(int flags) {
        String phone = "phone:+14155550101";
        for (int day = 0; day < 30; day++) {
            tenant.apply(LocalTenant.flagged(flags, START + day * DAY, LOGIN, EMAIL, phone));
            tenant.apply(event(Op.EXPIRE, "phone", START + (day + 1) * DAY, LOGIN, EMAIL, phone));
        }

        assertThat(tenant.resolve(phone)).isNull();
        assertThat(blocks()).isEmpty();
    }

    @Test
    void anAutomaticRetryHasItsPairsMark() {
        tenant.apply(link(1, LOGIN, "cookie:c"), link(7, "login:bob", "cookie:c"));
        tenant.apply(event(Op.UNLINK, "u", 9, LOGIN, "cookie:c"));

        assertThat(tenant.repair()).extracting(Event::ts).containsExactly(7L);
    }

    @Test
    @ExpectedToFail(value = "looks like a till of which two customers confirmed", withExceptions = AssertionError.class)
    void anInviterWithTwoConfirmedEmailsIsNoHub() {
        tenant.apply(LocalTenant.flagged(Flags.CONFIRMED, START, LOGIN, EMAIL, "email:work@example.com"));
        meet(LOGIN, i -> "email:friend" + i + "@example.com");

        assertThat(blocks()).isEmpty();
    }

    @Test
    @ExpectedToFail(value = "looks like a till that confirmed its own address", withExceptions = AssertionError.class)
    void norIsOneWhoInvitesByPhone() {
        tenant.apply(LocalTenant.flagged(Flags.CONFIRMED, START, LOGIN, EMAIL));
        meet(LOGIN, i -> "phone:+14155550" + (100 + i));

        assertThat(blocks()).isEmpty();
    }

    @Test
    @ExpectedToFail(value = "it counts as an inviter's own browser", withExceptions = AssertionError.class)
    void aKioskAtWhichOneCustomerConfirmedHerEmailIsAHub() {
        tenant.apply(LocalTenant.flagged(Flags.CONFIRMED, START, LOGIN, EMAIL, "device:kiosk"));
        meet("device:kiosk", i -> "email:guest" + i + "@example.com");

        assertThat(blocks()).containsExactly(Identifier.of("device:kiosk"));
    }

    private void meet(String identifier, IntFunction<String> stranger) {
        IntStream.range(0, 25).forEach(i -> tenant.apply(link(START, identifier, stranger.apply(i))));
    }

    private void visit(int cookies, IntToLongFunction time) {
        for (int i = 0; i < cookies; i++) {
            tenant.apply(link(time.applyAsLong(i), LOGIN, "cookie:c" + i));
        }
    }

    private List<Identifier> blocks() {
        return tenant.repair().stream()
                .filter(event -> event.op() == Op.BLOCK)
                .flatMap(event -> event.identifiers().stream())
                .toList();
    }
}
