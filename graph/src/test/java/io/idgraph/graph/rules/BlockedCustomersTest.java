package io.idgraph.graph.rules;

import static io.idgraph.graph.rules.LocalTenant.flagged;
import static io.idgraph.graph.rules.LocalTenant.link;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.graph.event.Flags;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.graph.result.Status;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A block hands a customer to nobody, and yet frees a placeholder's visitors. */
class BlockedCustomersTest extends BlockStory {
    @ParameterizedTest
    @CsvSource({LOGIN + ", login:bob", EMAIL + ", email:bob@example.com"})
    void aBlockHandsNobodyToWhoeverSharesTheirTablet(String blocked, String bob) {
        tenant.apply(link(1, LOGIN, EMAIL, TABLET), link(1, bob, "device:bob"), link(2, bob, TABLET));
        send(Op.BLOCK, blocked);

        tenant.repair();
        tenant = tenant.restoredCopy();
        tenant.apply(link(3, bob, TABLET));
        rejoin(blocked);

        assertThat(tenant.resolve(bob).size()).isEqualTo(2);
        assertThat(tenant.resolve(LOGIN).size()).isEqualTo(3);
    }

    @ParameterizedTest
    @ValueSource(strings = {EMAIL, PHONE, CARD})
    void norSomebodyWhoIsKnownThroughTheTablet(String hers) {
        tenant.apply(link(1, hers, TABLET));
        send(Op.RELEASE, LOGIN, TABLET);
        tenant.apply(link(2, "login:bob", TABLET));
        send(Op.BLOCK, LOGIN);

        tenant.repair();
        tenant = tenant.restoredCopy();
        tenant.apply(link(3, "login:bob", TABLET));
        rejoin(LOGIN);

        assertThat(tenant.together("login:bob", hers)).isFalse();
        assertThat(tenant.together(LOGIN, hers)).isTrue();
    }

    @Test
    void aBareBrowserOfABlockedPlaceholderGoesToWhoeverSignsInThere() {
        tenant.apply(link(1, "login:guest", TABLET), link(2, LOGIN, TABLET));
        send(Op.BLOCK, "login:guest");

        tenant.repair();

        assertThat(tenant.together(LOGIN, TABLET)).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"anonymous_id:, anonymous_id:7", "cookie:, " + EMAIL, "cookie:, " + PHONE})
    void theManyVisitorsOfABlockedPlaceholderJoinTheirOwnLogins(String type, String hers) {
        IntStream.range(0, 64).forEach(visitor -> tenant.apply(link(1, "login:guest", type + visitor)));
        send(Op.BLOCK, "login:guest");

        tenant.apply(link(2, hers, type + 7), link(3, LOGIN, hers, type + 7));

        assertThat(tenant.together(LOGIN, hers)).isTrue();
        assertThat(tenant.together(LOGIN, type + 7)).isTrue();
    }

    @Test
    void aKioskThatWasBlockedKeepsNobodyFromTheirLogin() {
        tenant.apply(link(1, "login:bob", TABLET));
        send(Op.BLOCK, TABLET);
        send(Op.UNBLOCK, TABLET);

        tenant.apply(link(2, PHONE, TABLET), link(3, LOGIN, PHONE));

        assertThat(tenant.together(LOGIN, PHONE)).isTrue();
    }

    @Test
    void aBlockHandsNoPhoneToAGuestOnTheTablet() {
        tenant.apply(link(1, LOGIN, EMAIL), link(1, LOGIN, TABLET, PHONE), link(2, FRIEND, TABLET));
        send(Op.BLOCK, LOGIN);

        tenant.repair();

        assertThat(tenant.together(FRIEND, PHONE)).isFalse();
    }

    @Test
    void aCustomerWithManyBrowsersKeepsHerEmail() {
        tenant.apply(link(1, EMAIL, TABLET), link(1, LOGIN, TABLET));
        IntStream.range(0, 64).forEach(browser -> tenant.apply(link(1, LOGIN, "cookie:" + browser)));
        send(Op.BLOCK, LOGIN);

        assertBobDoesNotGet(EMAIL);
    }

    @Test
    void aBlockFromBeforeTheUpgradeKeepsHerPlace() {
        tenant.home.changePolicy(PolicyChange.NONE.underSecondEdition());
        tenant.apply(link(1, LOGIN, EMAIL, TABLET));
        send(Op.BLOCK, LOGIN);
        tenant.home.changePolicy(PolicyChange.upgrade(40));

        assertBobDoesNotGet(EMAIL);
    }

    @Test
    void aBlockOfHerEmailHandsNobodyHerPhone() {
        tenant.apply(link(1, LOGIN, EMAIL), link(1, EMAIL, PHONE, TABLET));
        send(Op.BLOCK, EMAIL);

        assertBobDoesNotGet(PHONE);
    }

    @Test
    void soDoThoseWhoAllHadItsPlaceholderEmail() {
        IntStream.range(0, 9).forEach(i -> tenant.apply(link(1, "login:guest", FRIEND, "cookie:" + i)));
        send(Op.BLOCK, "login:guest", FRIEND);

        tenant.apply(link(2, PHONE, "cookie:7"), link(3, LOGIN, PHONE));

        assertThat(tenant.together(LOGIN, "cookie:7")).isTrue();
    }

    @Test
    void andThoseAtAKioskWhereAnotherGaveAPhone() {
        IntStream.range(0, 9).forEach(i -> tenant.apply(link(1, "login:guest", TABLET, "cookie:" + i)));
        tenant.apply(link(2, PHONE, "cookie:0"));
        send(Op.BLOCK, "login:guest", TABLET);

        tenant.apply(link(3, EMAIL, "cookie:7"), link(4, LOGIN, EMAIL, "cookie:7"), link(4, "login:bob", "cookie:0"));

        assertThat(tenant.together(LOGIN, "cookie:7")).isTrue();
        assertThat(tenant.together("login:bob", PHONE)).isFalse();
    }

    @Test
    void herSignInDuringTheBlockOfHerEmailKeepsHerPlaceAfterTheRejoin() {
        signInWhileHerEmailIsBlocked(LOGIN);

        assertBobDoesNotGet(EMAIL);
    }

    @Test
    void andAStrangersDoesNotTakeIt() {
        signInWhileHerEmailIsBlocked("login:bob");

        assertThat(tenant.together("login:bob", EMAIL)).isFalse();
    }

    @Test
    void sheJoinsWhenSheComesAgainThoughAStrangerCameInBetween() {
        tenant.apply(link(1, EMAIL, PHONE, TABLET));
        send(Op.BLOCK, EMAIL);
        tenant.apply(link(2, LOGIN, TABLET), link(3, "login:bob", TABLET));
        tenant = tenant.restoredCopy();
        rejoin(EMAIL);

        assertBobDoesNotGet(EMAIL);
        tenant.apply(link(51, LOGIN, EMAIL, TABLET));
        assertThat(tenant.together(LOGIN, EMAIL)).isTrue();
    }

    @Test
    void blocksOfBothDoNotMakeAnIntroductionFinal() {
        tenant.allowIntroductions();
        tenant.apply(link(1, LOGIN, "cookie:c"), link(1, FRIEND, "cookie:c"));
        send(Op.BLOCK, LOGIN, FRIEND);
        tenant.apply(link(2, FRIEND, "cookie:c", TABLET));
        rejoin(FRIEND);
        rejoin(LOGIN);

        tenant.apply(link(9, "login:bob", "cookie:c", TABLET));
        tenant.repair();

        assertThat(tenant.together(LOGIN, FRIEND)).isFalse();
    }

    @Test
    void norDoesHerBlockIfALinkThenNamesBothTheirBrowsers() {
        tenant.allowIntroductions();
        tenant.apply(link(1, FRIEND, PHONE, "cookie:his"), link(1, LOGIN, PHONE, "cookie:hers"));
        send(Op.BLOCK, LOGIN);
        tenant.apply(link(9, "login:bob", PHONE, "cookie:hers", "cookie:his"));

        rejoin(LOGIN);
        tenant.repair();

        assertThat(tenant.together(LOGIN, FRIEND)).isFalse();
    }

    @Test
    void noGiftPassesAFirstEmailThatCameWhileItWasBlocked() {
        send(Op.BLOCK, EMAIL);

        tenant.apply(link(2, LOGIN, EMAIL), link(3, LOGIN, FRIEND));

        assertThat(tenant.together(LOGIN, FRIEND)).isFalse();
    }

    @Test
    void sheJoinsByHerPhoneToo() {
        tenant.allowIntroductions();
        signInWhileHerEmailIsBlocked(LOGIN);
        assertBobDoesNotGet(EMAIL);
        tenant = tenant.restoredCopy();

        tenant.apply(link(51, LOGIN, PHONE));

        assertThat(tenant.together(LOGIN, EMAIL)).isTrue();
    }

    @Test
    void aStrangerWithTheFirstClaimDoesNotLinkByAnotherPair() {
        signInWhileHerEmailIsBlocked("login:bob");

        tenant.apply(link(51, "login:bob", PHONE));

        assertThat(tenant.together("login:bob", EMAIL)).isFalse();
    }

    @Test
    @ExpectedToFail(
            value = "by default a browser joins no two pieces of a person",
            withExceptions = AssertionError.class)
    void aVisitorWhoGaveAPlaceholderHerPhoneJoinsHerOwnLogin() {
        tenant.apply(link(1, "login:guest", PHONE, TABLET));
        send(Op.BLOCK, "login:guest");

        tenant.apply(link(2, LOGIN, TABLET));

        assertThat(tenant.together(LOGIN, PHONE)).isTrue();
    }

    @Test
    @ExpectedToFail(
            value = "by default a browser joins no two pieces of a person",
            withExceptions = AssertionError.class)
    void theFewVisitorsOfABlockedPlaceholderJoinTheirOwnLoginsToo() {
        tenant.apply(link(1, "login:guest", TABLET), link(1, "login:guest", "cookie:other"));
        send(Op.BLOCK, "login:guest");

        tenant.apply(link(2, PHONE, TABLET), link(3, LOGIN, TABLET));

        assertThat(tenant.together(LOGIN, PHONE)).isTrue();
    }

    @Test
    void herFirstEmailDuringTheBlockOfHerLoginKeepsItsPlace() {
        tenant.apply(link(1, LOGIN, PHONE, TABLET));
        send(Op.BLOCK, LOGIN);
        tenant.apply(link(2, EMAIL, TABLET));
        rejoin(LOGIN);

        assertThat(tenant.status(link(3, FRIEND, TABLET))).isEqualTo(Status.HELD);
    }

    @Test
    void aStrangerWhoSignedInOnHerTabletStillGainsHisOwnEmail() {
        tenant.allowIntroductions();
        tenant.apply(link(1, LOGIN, EMAIL), link(1, EMAIL, PHONE, TABLET));
        send(Op.BLOCK, EMAIL);
        tenant.apply(link(2, "login:bob", TABLET));
        rejoin(EMAIL);

        tenant.apply(link(3, "login:bob", "cookie:bob"), flagged(Flags.CONFIRMED, 4, FRIEND, "cookie:bob"));

        assertThat(tenant.together("login:bob", FRIEND)).isTrue();
    }

    @Test
    void aStrangerWhoSignedInDuringAnothersBlockDoesNotJoinHer() {
        tenant.apply(link(1, FRIEND, CARD, "cookie:friend"));
        send(Op.BLOCK, FRIEND);
        tenant.apply(link(2, "login:bob", "cookie:friend"));
        signInWhileHerEmailIsBlocked(LOGIN);

        assertBobDoesNotGet(EMAIL);
        tenant.apply(link(51, "login:bob", TABLET));
        assertThat(tenant.together("login:bob", EMAIL)).isFalse();
    }

    @ParameterizedTest
    @CsvSource({LOGIN + "," + PHONE, LOGIN + "," + EMAIL, LOGIN + "," + CARD, EMAIL + "," + PHONE})
    void whatSheGivesOnAStrangersBrowserWhileSheIsBlockedComesBackWithHer(String blocked, String given) {
        tenant.apply(link(1, blocked, "cookie:own"), link(1, "login:bob", TABLET));
        send(Op.BLOCK, blocked);
        tenant = tenant.restoredCopy();

        tenant.apply(link(2, blocked, given, TABLET));
        assertThat(tenant.together("login:bob", given)).isFalse();
        rejoin(blocked);
        assertThat(tenant.together(blocked, given)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 10, 65})
    void visitorsWhoStillComeUnderABlockedPlaceholderJoinTheirOwnLogins(int earlierVisitors) {
        IntStream.range(0, earlierVisitors).forEach(i -> tenant.apply(link(1, "login:guest", "cookie:early" + i)));
        send(Op.BLOCK, "login:guest");

        IntStream.range(0, 20).forEach(i -> tenant.apply(link(2, "login:guest", "loyalty:" + i, "cookie:" + i)));

        assertThat(IntStream.range(0, 20)
                        .mapToObj(i -> tenant.status(link(3, "login:" + i, "loyalty:" + i, "cookie:" + i))))
                .containsOnly(Status.APPLIED);
    }

    @Test
    void theBrowsersOnWhichTwoPlaceholdersMetStayFree() {
        IntStream.range(0, 6).forEach(i -> tenant.apply(link(1, "login:guest", "cookie:" + i)));
        IntStream.range(0, 6).forEach(i -> tenant.apply(link(2, FRIEND, "cookie:" + i)));
        send(Op.BLOCK, "login:guest", FRIEND);

        assertThat(tenant.status(link(3, LOGIN, "cookie:3"))).isEqualTo(Status.APPLIED);
    }

    @Test
    void aPhoneThatSheGivesOnABareTabletWithoutHerLoginStaysHers() {
        tenant.apply(link(1, LOGIN, TABLET));
        send(Op.BLOCK, LOGIN);
        tenant.apply(link(2, PHONE, TABLET));

        assertBobDoesNotGet(PHONE);
    }

    @Test
    void soDoesOneThatSheGivesUnderALoginWhoseBlockCutNoLinks() {
        givePhoneAfterABlockThatCut(0);

        assertBobDoesNotGet(PHONE);
    }

    @Test
    void orOverSixtyFour() {
        givePhoneAfterABlockThatCut(65);

        assertBobDoesNotGet(PHONE);
    }

    @Test
    void aLoginThatSheFirstGivesUnderHerBlockedEmailGainsNobodyElses() {
        tenant.apply(link(1, EMAIL, "cookie:own"), link(1, FRIEND, TABLET));
        send(Op.BLOCK, EMAIL);

        tenant.apply(link(2, LOGIN, EMAIL, TABLET));

        assertThat(tenant.together(LOGIN, FRIEND)).isFalse();
    }

    @Test
    void aRejoinBringsNoEmailThatHerBareTabletHasGained() {
        tenant.apply(link(1, LOGIN, TABLET), link(2, LOGIN, "cookie:own"), link(3, EMAIL, "cookie:own"));
        send(Op.BLOCK, LOGIN);
        tenant.apply(link(4, FRIEND, TABLET));

        rejoin(LOGIN);

        assertThat(tenant.together(LOGIN, FRIEND)).isFalse();
    }

    @Test
    void aBlockOfHerBrowserHandsNobodyHerEmail() {
        tenant.apply(link(1, LOGIN, "cookie:own"), link(2, EMAIL, "cookie:own"), link(3, EMAIL, TABLET));
        send(Op.BLOCK, "cookie:own");

        assertBobDoesNotGet(EMAIL);
    }

    @Test
    void twoBlockedCustomersDoNotJoinAtTheirTablet() {
        tenant.apply(link(1, LOGIN, CARD, TABLET), link(1, "login:bob", PHONE), link(2, "login:bob", PHONE, TABLET));
        send(Op.BLOCK, LOGIN, "login:bob");

        tenant.repair();

        assertThat(tenant.together(CARD, PHONE)).isFalse();
    }

    @Test
    void aPhoneThatSheGivesOnABareTabletWhileSheIsBlockedStaysHers() {
        tenant.apply(link(1, LOGIN, TABLET));
        send(Op.BLOCK, LOGIN);
        tenant.apply(link(2, LOGIN, PHONE, TABLET));

        assertBobDoesNotGet(PHONE);
    }

    @Test
    void aBlockOfBothHerLoginAndEmailGivesHerNobodyElsesEmail() {
        tenant.apply(link(1, LOGIN, TABLET), flagged(Flags.CONFIRMED, 2, EMAIL, TABLET), link(3, FRIEND, TABLET));
        send(Op.BLOCK, LOGIN, EMAIL);
        tenant.repair();

        send(Op.UNBLOCK, LOGIN, EMAIL);
        send(Op.RETRY, LOGIN, TABLET);
        send(Op.RETRY, EMAIL, TABLET);

        assertThat(tenant.together(LOGIN, FRIEND)).isFalse();
        assertThat(tenant.together(EMAIL, FRIEND)).isFalse();
    }

    private void givePhoneAfterABlockThatCut(int links) {
        IntStream.range(0, links).forEach(browser -> tenant.apply(link(1, LOGIN, "cookie:" + browser)));
        send(Op.BLOCK, LOGIN);
        tenant.apply(link(2, LOGIN, PHONE, TABLET));
    }

    private void signInWhileHerEmailIsBlocked(String login) {
        tenant.apply(link(1, EMAIL, PHONE, TABLET));
        send(Op.BLOCK, EMAIL);
        tenant.repair();
        tenant.apply(link(2, login, TABLET));
        rejoin(EMAIL);
        tenant.repair();
    }

    private void assertBobDoesNotGet(String hers) {
        tenant.apply(link(50, "login:bob", TABLET));
        assertThat(tenant.together("login:bob", hers)).isFalse();
    }
}
