package io.idgraph.graph.rules;

import static io.idgraph.graph.rules.LocalTenant.event;
import static io.idgraph.graph.rules.LocalTenant.flagged;
import static io.idgraph.graph.rules.LocalTenant.link;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.graph.event.Flags;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.profile.ProfileView;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Stories whose events are just those of another story, which needs the opposite answer. */
class IndistinguishableTest {
    private static final long NOW = 1_767_268_800_000L;
    private static final String LOGIN = "login:ida";
    private static final String EMAIL = "email:ida@example.com";
    private static final String STRANGER = "email:stranger@example.com";
    private static final String PHONE = "phone:+14155550163";

    private final LocalTenant tenant = new LocalTenant();

    @Test
    void aGuestKeepsHerIdWhenABadLinkToANewEmailIsRetracted() {
        tenant.apply(link(NOW, PHONE, "cookie:c"));
        String id = tenant.resolve(PHONE).id();

        tenant.apply(link(NOW, "cookie:c", STRANGER), event(Op.UNLINK, "u", NOW, "cookie:c", STRANGER));

        assertThat(profile(id)).isEqualTo(tenant.resolve(PHONE));
    }

    @Test
    @ExpectedToFail(
            value = "looks like a gift from somebody who gave a placeholder",
            withExceptions = AssertionError.class)
    void anOwnEmailThatCameAfterAPlaceholderJoinsOnceThatIsBlocked() {
        tenant.apply(link(NOW, LOGIN, "email:till@example.com"), link(NOW, LOGIN, EMAIL));

        tenant.apply(event(Op.BLOCK, "b", NOW, "email:till@example.com"));
        tenant.repair();

        assertThat(tenant.together(LOGIN, EMAIL)).isTrue();
    }

    @Test
    @ExpectedToFail(value = "a sender's word cannot be checked", withExceptions = AssertionError.class)
    void aLyingSenderCannotAddAnEmailToACustomer() {
        tenant.apply(link(NOW, LOGIN, EMAIL), flagged(Flags.CONFIRMED, NOW, EMAIL, STRANGER));

        assertThat(tenant.together(LOGIN, STRANGER)).isFalse();
    }

    @Test
    @ExpectedToFail(
            value = "looks like a placeholder that twenty customers gave",
            withExceptions = AssertionError.class)
    void inventedLoginsCannotGetACustomersEmailBlocked() {
        tenant.apply(link(NOW, LOGIN, EMAIL));

        IntStream.range(0, 20).forEach(i -> tenant.apply(link(NOW, "login:invented" + i, EMAIL)));
        tenant.repair();

        assertThat(tenant.together(LOGIN, EMAIL)).isTrue();
    }

    @Test
    void aGuestOnABrowserThatKeptItsCookieIsNotTakenForTheLastLogin() {
        tenant.apply(link(NOW, LOGIN, EMAIL, "cookie:shared"), link(NOW + 1, PHONE, "cookie:shared"));

        assertThat(tenant.together(LOGIN, PHONE)).isFalse();
    }

    @Test
    void aSecondGiftOnAnotherDayDoesNotJoinTheRecipient() {
        tenant.apply(link(NOW, LOGIN, EMAIL), link(NOW, LOGIN, STRANGER));

        tenant.apply(link(NOW + Duration.ofDays(365).toMillis(), LOGIN, STRANGER));

        assertThat(tenant.together(LOGIN, STRANGER)).isFalse();
    }

    @Test
    void aGuestLeavesALoginOnceTheirPhoneHasMetASecond() {
        tenant.allowIntroductions();
        tenant.apply(link(NOW, STRANGER, PHONE), link(NOW, LOGIN, PHONE), link(NOW, "login:pia", PHONE));

        tenant.repair();

        assertThat(tenant.together(LOGIN, STRANGER)).isFalse();
        assertThat(tenant.export()).hasSize(3);
    }

    @Test
    @ExpectedToFail(
            value = "an ID can follow one piece of a split, and follows its own person",
            withExceptions = AssertionError.class)
    void aMergedAwayIdStillLeadsToItsSurvivorAfterASplit() {
        tenant.apply(link(NOW, LOGIN), link(NOW, PHONE));
        String id = tenant.resolve(PHONE).id();

        tenant.apply(link(NOW, LOGIN, PHONE), event(Op.UNLINK, "u", NOW, LOGIN, PHONE));

        assertThat(profile(id)).isEqualTo(tenant.resolve(LOGIN));
    }

    private ProfileView profile(String id) {
        return tenant.read(reads -> reads.profile(id, true)).profile();
    }
}
