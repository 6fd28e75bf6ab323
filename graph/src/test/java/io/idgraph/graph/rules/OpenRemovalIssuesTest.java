package io.idgraph.graph.rules;

import static io.idgraph.graph.rules.LocalTenant.event;
import static io.idgraph.graph.rules.LocalTenant.identifier;
import static io.idgraph.graph.rules.LocalTenant.link;
import static io.idgraph.graph.rules.LocalTenant.untimed;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.Flags;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.identifier.Normaliser;
import io.idgraph.graph.policy.Edition;
import io.idgraph.graph.policy.Policy;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.graph.slice.Table;
import io.idgraph.graph.state.Horizons;
import io.idgraph.graph.state.Tombstones;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Open faults of erasure and expiry. See journal/twins.md. */
class OpenRemovalIssuesTest {
    private static final long NOW = 1_767_225_600_000L;
    private static final long DAY = 86_400_000;
    private static final String ADA = "email:ada@example.com";
    private static final String BROWSER = "cookie:c";

    private final LocalTenant tenant = new LocalTenant();

    @Test
    @ExpectedToFail(value = "it looks like her own new account", withExceptions = AssertionError.class)
    void aBuyerWhoNamesASuppressedEmailGetsHisProfile() {
        tenant.apply(new Event(Op.ERASE, "e", NOW, List.of(identifier(ADA)), Flags.SUPPRESS));

        tenant.apply(link(NOW + 1, "login:bob", ADA, BROWSER));

        assertThat(tenant.resolve("login:bob")).isNotNull();
    }

    @Test
    @ExpectedToFail(value = "the first edition kept no time of a lone sighting", withExceptions = AssertionError.class)
    void aCookieOfTheFirstEditionExpiresByItsLastLink() {
        tenant.home.changePolicy(PolicyChange.NONE.underFirstEdition());
        tenant.apply(link(NOW - 400 * DAY, "login:ada", BROWSER));
        tenant.home.changePolicy(PolicyChange.upgrade(NOW));

        tenant.apply(event(Op.EXPIRE, "cookie", NOW - 180 * DAY, BROWSER));

        assertThat(tenant.resolve(BROWSER)).isNull();
    }

    @Test
    @ExpectedToFail(value = "an unsure link may have named it 30 days later", withExceptions = AssertionError.class)
    void soDoesALoneOneOfTheThird() {
        tenant.home.changePolicy(PolicyChange.NONE.underThirdEdition());
        tenant.apply(link(NOW - 190 * DAY, BROWSER));
        tenant.home.changePolicy(PolicyChange.upgrade(NOW));

        tenant.apply(event(Op.EXPIRE, "cookie", NOW - 180 * DAY, BROWSER));

        assertThat(tenant.resolve(BROWSER)).isNull();
    }

    @Test
    @ExpectedToFail(value = "a hash does not say which horizon covers it", withExceptions = AssertionError.class)
    void aConcealedRetractionIsFreedBeyondItsHorizon() {
        tenant.apply(
                link(NOW, ADA, BROWSER),
                event(Op.UNLINK, "u", NOW + 2, ADA, BROWSER),
                event(Op.ERASE, "e", NOW + 1, ADA));
        tenant.conceal();

        tenant.apply(event(Op.EXPIRE, "cookie", NOW + DAY, BROWSER));

        assertThat(tenant.slice.size(Table.PAIRS)).isZero();
    }

    @Test
    @ExpectedToFail(value = "a hash does not say which horizon covers it", withExceptions = AssertionError.class)
    void soIsTheTimeOfALinkFromAVeryFastClock() {
        tenant.apply(untimed(NOW + 60 * DAY, BROWSER));

        tenant.apply(event(Op.EXPIRE, "cookie", NOW + 90 * DAY, BROWSER));

        assertThat(tenant.home.giants().size(Table.OPS)).isZero();
    }

    @Test
    void soIsTheHashOfAnExpiredBrowser() {
        tenant.apply(link(NOW, ADA, BROWSER), event(Op.EXPIRE, "cookie", NOW + DAY, BROWSER));

        assertThat(tenant.home.giants().size(Table.OPS)).isZero();
    }

    @Test
    @ExpectedToFail(
            value = "it may return at any time, and must introduce nobody",
            withExceptions = AssertionError.class)
    void alsoWhereBrowsersMayIntroduce() {
        tenant.allowIntroductions();
        tenant.apply(link(NOW, ADA, BROWSER), event(Op.EXPIRE, "cookie", NOW + DAY, BROWSER));

        assertThat(tenant.home.giants().size(Table.OPS)).isZero();
    }

    @Test
    void anExpiredBrowserRemembersItsOnlyLogin() {
        tenant.allowIntroductions();
        tenant.apply(link(NOW, "login:ann", BROWSER), event(Op.EXPIRE, "cookie", NOW + 1, BROWSER));

        tenant.apply(link(NOW + 2, "login:bob", BROWSER), link(NOW + 2, ADA, BROWSER));

        assertThat(tenant.together("login:bob", ADA)).isFalse();
    }

    @Test
    void aLinkFromAVeryFastClockRevivesNobodyAfterTheTenantHasGoneBack() {
        LocalTenant back = tenant.restoredCopy();
        tenant.apply(untimed(NOW + 60 * DAY, ADA, BROWSER), event(Op.ERASE, "e", NOW, ADA));
        var bars = new Tombstones(
                Horizons.NONE,
                List.of(tenant.home.erasures().floorOf(identifier(ADA).packed(), 0)));
        back.apply(bars.entriesFor(back.home.erasures(), 0, 0));

        back.apply(link(NOW + 60 * DAY, ADA, BROWSER));

        assertThat(back.resolve(ADA)).isNull();
    }

    @Test
    @ExpectedToFail(value = "the fifth edition kept that time only as a hash", withExceptions = AssertionError.class)
    void norDoesOneFromBeforeTheUpgrade() {
        LocalTenant back = tenant.restoredCopy();
        tenant.home.changePolicy(PolicyChange.NONE.under(Edition.FIFTH));
        tenant.apply(untimed(NOW + 60 * DAY, ADA, BROWSER));
        tenant.home.changePolicy(PolicyChange.upgrade(NOW));
        tenant.apply(event(Op.ERASE, "e", NOW, ADA));
        var bars = new Tombstones(
                Horizons.NONE,
                List.of(tenant.home.erasures().floorOf(identifier(ADA).packed(), 0)));
        back.apply(bars.entriesFor(back.home.erasures(), 0, 0));

        back.apply(link(NOW + 60 * DAY, ADA, BROWSER));

        assertThat(back.resolve(ADA)).isNull();
    }

    /** Without that, {@code profiles=true} gives her late link the ID of her phone's next holder. */
    @Test
    @ExpectedToFail(value = "an outcome of the fifth edition has no room for it", withExceptions = AssertionError.class)
    void beforeTheFinalizeALinkSaysWhatItLeftOutAsErased() {
        String phone = "phone:+14155552671";
        tenant.home.changePolicy(PolicyChange.NONE.under(Edition.FIFTH));
        tenant.apply(link(NOW, ADA, phone), event(Op.ERASE, "e", NOW, ADA), link(NOW + DAY, "login:bob", phone));

        assertThat(tenant.apply(link(NOW, phone, BROWSER)).outcomes().erasedPlaces(0))
                .isNotZero();
    }

    @Test
    @ExpectedToFail(
            value = "level 2 leaves the filler out before the rules see it",
            withExceptions = AssertionError.class)
    void aLinkThatASuppressedFillerDroppedStaysDropped() {
        String filler = "login:sha256=e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855";
        tenant.apply(
                new Event(Op.ERASE, "e", NOW, List.of(identifier(filler)), Flags.SUPPRESS),
                link(NOW + 1, filler, BROWSER));
        Normaliser normaliser = Normaliser.of(Policy.DEFAULT.spelling());

        tenant.apply(link(
                NOW + 1,
                Stream.of(filler, BROWSER)
                        .filter(each -> {
                            normaliser.parse(each);
                            return normaliser.strictLinkFlaw() == null;
                        })
                        .toArray(String[]::new)));

        assertThat(tenant.resolve(BROWSER)).isNull();
    }
}
