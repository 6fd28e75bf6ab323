package io.idgraph.graph.rules;

import static io.idgraph.graph.rules.LocalTenant.event;
import static io.idgraph.graph.rules.LocalTenant.flagged;
import static io.idgraph.graph.rules.LocalTenant.link;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.graph.answer.HeldPage;
import io.idgraph.graph.event.Flags;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.policy.PolicyChange;
import java.util.Comparator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What a rejoin relies on: which block a pair is due to, and that a retry is enough. */
class RejoinTest {
    private static final String LOGIN = "login:ida";
    private static final String EMAIL = "email:ida@example.com";
    private static final String WORK = "email:ida@work.example.com";
    private static final String FRIEND = "email:friend@example.com";
    private static final String PHONE = "phone:+14155550123";
    private static final String CARD = "loyalty:48211";
    private static final String TABLET = "device:tablet";

    private LocalTenant tenant = new LocalTenant();
    private int events;

    @Test
    void aRetryBringsBackASecondEmail() {
        tenant.apply(link(1, LOGIN, "email:a@example.com"), flagged(Flags.CONFIRMED, 1, LOGIN, "email:b@example.com"));
        send(Op.BLOCK, LOGIN);

        rejoin(LOGIN);

        assertThat(tenant.resolve(LOGIN).size()).isEqualTo(3);
    }

    @Test
    void anEmailThatWasTiedThroughABrowserComesBackAfterTheOther() {
        tenant.apply(link(1, LOGIN, TABLET), link(2, EMAIL, TABLET), flagged(Flags.CONFIRMED, 3, LOGIN, WORK));
        send(Op.BLOCK, LOGIN);

        rejoin(LOGIN);

        assertThat(tenant.resolve(LOGIN).size()).isEqualTo(4);
    }

    @Test
    @ExpectedToFail(value = "only a login's rejoin is spared the hold as shared", withExceptions = AssertionError.class)
    void soDoesThatEmailAfterABlockOfItsOwn() {
        tenant.apply(link(1, LOGIN, TABLET), link(2, EMAIL, TABLET), flagged(Flags.CONFIRMED, 3, LOGIN, WORK));
        send(Op.BLOCK, EMAIL);

        rejoin(EMAIL);

        assertThat(tenant.resolve(LOGIN).size()).isEqualTo(4);
    }

    @Test
    void aGuestWhoTookThatBrowserMeanwhileDoesNot() {
        tenant.apply(link(1, LOGIN, WORK, TABLET));
        send(Op.BLOCK, LOGIN);
        send(Op.UNLINK, WORK, TABLET);
        tenant.apply(link(9, FRIEND, TABLET));

        rejoin(LOGIN);

        assertThat(tenant.together(LOGIN, FRIEND)).isFalse();
    }

    @Test
    void norDoesAPieceOfSomebodyWhoWasBlockedWithHer() {
        tenant.apply(link(1, LOGIN, EMAIL), link(1, LOGIN, TABLET));
        send(Op.BLOCK, TABLET);
        send(Op.UNBLOCK, TABLET);
        tenant.apply(link(2, "login:bob", FRIEND, TABLET));
        send(Op.BLOCK, LOGIN, "login:bob");
        tenant.apply(link(3, LOGIN, TABLET));

        rejoin(LOGIN);

        assertThat(tenant.together(LOGIN, FRIEND)).isFalse();
    }

    @ParameterizedTest
    @ValueSource(strings = {LOGIN, TABLET})
    void whatAnEarlierBlockCutOrHeldStaysApart(String blockedFirst) {
        tenant.apply(link(1, LOGIN, TABLET));
        send(Op.BLOCK, blockedFirst);
        tenant.apply(link(2, LOGIN, "login:other", TABLET));
        send(Op.UNBLOCK, blockedFirst);
        tenant.apply(link(3, LOGIN, "cookie:own"));
        send(Op.BLOCK, LOGIN);
        tenant = tenant.restoredCopy();

        rejoin(LOGIN);

        assertThat(tenant.resolve(LOGIN).members())
                .map(Identifier::toString)
                .containsExactlyInAnyOrder(LOGIN, "cookie:own");
    }

    @ParameterizedTest
    @ValueSource(strings = {LOGIN, TABLET})
    void aPairWithBothEndsBlockedLinksAtTheSecondRejoin(String first) {
        tenant.apply(link(1, LOGIN, TABLET));
        send(Op.BLOCK, LOGIN);
        send(Op.BLOCK, TABLET);

        rejoin(first);
        assertThat(tenant.together(LOGIN, TABLET)).isFalse();
        rejoin(first.equals(LOGIN) ? TABLET : LOGIN);

        assertThat(tenant.together(LOGIN, TABLET)).isTrue();
    }

    @Test
    void aGiftFromABlockedLoginStaysApartThoughTheLoginIsRejoinedBeforeItsEmail() {
        tenant.apply(link(1, LOGIN, EMAIL));
        send(Op.BLOCK, LOGIN, EMAIL);
        tenant.apply(link(2, LOGIN, "email:friend@example.com"));

        rejoin(LOGIN);
        rejoin(EMAIL);

        assertThat(tenant.resolve(LOGIN).members()).map(Identifier::toString).containsExactlyInAnyOrder(LOGIN, EMAIL);
    }

    @Test
    void aGiftThatIsSentWhileTheOwnEmailIsBlockedStaysApart() {
        tenant.apply(link(1, LOGIN, EMAIL, TABLET));
        send(Op.BLOCK, EMAIL);
        tenant = tenant.restoredCopy();
        tenant.apply(link(2, LOGIN, FRIEND, TABLET));

        rejoin(EMAIL);

        assertThat(tenant.resolve(FRIEND).size()).isEqualTo(1);
        assertThat(tenant.resolve(LOGIN).size()).isEqualTo(3);
    }

    @ParameterizedTest
    @ValueSource(strings = {CARD, TABLET, EMAIL})
    void aGiftFromABlockedLoginDoesNotJoinWhatTheBlockCut(String own) {
        tenant.apply(link(1, LOGIN, EMAIL), link(1, LOGIN, own));
        send(Op.BLOCK, LOGIN);
        tenant.apply(link(2, LOGIN, FRIEND, own));

        rejoin(LOGIN);

        assertThat(tenant.resolve(FRIEND).size()).isEqualTo(1);
        assertThat(tenant.together(LOGIN, own)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(strings = {CARD, TABLET})
    void norDoesItComeBackWithSomethingNew(String fresh) {
        tenant.apply(link(1, LOGIN, EMAIL));
        send(Op.BLOCK, LOGIN, EMAIL);
        tenant.apply(link(2, LOGIN, FRIEND, fresh));

        rejoin(LOGIN);
        rejoin(EMAIL);

        assertThat(tenant.resolve(LOGIN).members()).map(Identifier::toString).containsExactlyInAnyOrder(LOGIN, EMAIL);
    }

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
        tenant.apply(link(1, hers, TABLET), link(1, LOGIN, TABLET), link(2, "login:bob", TABLET));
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

        tenant.apply(link(2, hers, type + 7), link(3, LOGIN, type + 7));

        assertThat(tenant.together(LOGIN, hers)).isTrue();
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
    @ExpectedToFail(value = "earlier editions counted no cuts", withExceptions = AssertionError.class)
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
    void theFewVisitorsOfABlockedPlaceholderJoinTheirOwnLoginsToo() {
        tenant.apply(link(1, "login:guest", TABLET), link(1, "login:guest", "cookie:other"));
        send(Op.BLOCK, "login:guest");

        tenant.apply(link(2, PHONE, TABLET), link(3, LOGIN, TABLET));

        assertThat(tenant.together(LOGIN, PHONE)).isTrue();
    }

    @Test
    void soDoThoseWhoAllHadItsPlaceholderEmail() {
        IntStream.range(0, 9).forEach(i -> tenant.apply(link(1, "login:guest", FRIEND, "cookie:" + i)));
        send(Op.BLOCK, "login:guest", FRIEND);

        tenant.apply(link(2, PHONE, "cookie:7"), link(3, LOGIN, "cookie:7"));

        assertThat(tenant.together(LOGIN, PHONE)).isTrue();
    }

    @Test
    void andThoseAtAKioskWhereAnotherGaveAPhone() {
        IntStream.range(0, 9).forEach(i -> tenant.apply(link(1, "login:guest", TABLET, "cookie:" + i)));
        tenant.apply(link(2, PHONE, "cookie:0"));
        send(Op.BLOCK, "login:guest", TABLET);

        tenant.apply(link(3, EMAIL, "cookie:7"), link(4, LOGIN, "cookie:7"), link(4, "login:bob", "cookie:0"));

        assertThat(tenant.together(LOGIN, EMAIL)).isTrue();
        assertThat(tenant.together("login:bob", PHONE)).isFalse();
    }

    @Test
    @ExpectedToFail(value = "repair sees only the cut pairs of what was split", withExceptions = AssertionError.class)
    void repairGivesAwayNoUnblockedPhoneWhenTheStrangersProfileSplits() {
        tenant.apply(link(1, LOGIN, EMAIL, TABLET), link(2, FRIEND, PHONE), link(3, PHONE, TABLET));
        send(Op.BLOCK, PHONE);
        tenant.repair();
        send(Op.UNBLOCK, PHONE);
        tenant.apply(link(4, LOGIN, "cookie:wrong"));
        send(Op.UNLINK, LOGIN, "cookie:wrong");

        tenant.repair();

        assertThat(tenant.together(LOGIN, PHONE)).isFalse();
    }

    @Test
    void repairGivesAwayNoPhoneThatOnlyHisDeviceTiedToHim() {
        tenant.apply(link(1, LOGIN, EMAIL, TABLET), link(2, "email:bob@example.com", "device:bobs"));
        tenant.apply(link(3, PHONE, "device:bobs"), link(4, PHONE, TABLET));
        send(Op.BLOCK, PHONE);
        send(Op.UNBLOCK, PHONE);
        tenant.apply(link(5, PHONE, "cookie:wrong"));

        send(Op.UNLINK, PHONE, "cookie:wrong");
        tenant.repair();

        assertThat(tenant.together(LOGIN, PHONE)).isFalse();
    }

    @Test
    void repairGivesAwayNoPhoneThatWasUnblockedWithoutARejoin() {
        tenant.apply(link(1, LOGIN, EMAIL, TABLET), link(2, FRIEND, PHONE, TABLET));
        send(Op.BLOCK, PHONE);
        tenant.repair();
        send(Op.UNBLOCK, PHONE);
        tenant.apply(link(3, PHONE, "cookie:wrong"));
        send(Op.UNLINK, PHONE, "cookie:wrong");

        tenant.repair();

        assertThat(tenant.together(LOGIN, PHONE)).isFalse();
    }

    @Test
    @ExpectedToFail(value = "nothing remembers that her claim came first", withExceptions = AssertionError.class)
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
    void twoBlockedCustomersDoNotJoinAtTheirTablet() {
        tenant.apply(link(1, LOGIN, CARD, TABLET), link(1, "login:bob", PHONE), link(2, "login:bob", PHONE, TABLET));
        send(Op.BLOCK, LOGIN, "login:bob");

        tenant.repair();

        assertThat(tenant.together(CARD, PHONE)).isFalse();
    }

    @Test
    @ExpectedToFail(value = "a placeholder's visitor looks the same", withExceptions = AssertionError.class)
    void aPhoneThatSheGivesOnABareTabletWhileSheIsBlockedStaysHers() {
        tenant.apply(link(1, LOGIN, TABLET));
        send(Op.BLOCK, LOGIN);
        tenant.apply(link(2, LOGIN, PHONE, TABLET));

        assertBobDoesNotGet(PHONE);
    }

    @Test
    @ExpectedToFail(value = "a customer's phone and tablet look the same", withExceptions = AssertionError.class)
    void aVisitorWhoGaveAPlaceholderHerPhoneJoinsHerOwnLogin() {
        tenant.apply(link(1, "login:guest", PHONE, TABLET));
        send(Op.BLOCK, "login:guest");

        tenant.apply(link(2, LOGIN, TABLET));

        assertThat(tenant.together(LOGIN, PHONE)).isTrue();
    }

    @Test
    @ExpectedToFail(value = "a bare tablet waits for nobody", withExceptions = AssertionError.class)
    void aBlockOfBothHerLoginAndEmailGivesHerNobodyElsesEmail() {
        tenant.apply(link(1, LOGIN, TABLET), flagged(Flags.CONFIRMED, 2, EMAIL, TABLET), link(3, FRIEND, TABLET));
        send(Op.BLOCK, LOGIN, EMAIL);
        tenant.repair();

        send(Op.UNBLOCK, LOGIN, EMAIL);
        send(Op.RETRY, LOGIN, TABLET);
        send(Op.RETRY, EMAIL, TABLET);

        assertThat(tenant.resolve(LOGIN).members())
                .map(Identifier::toString)
                .containsExactlyInAnyOrder(LOGIN, EMAIL, TABLET);
    }

    @Test
    void thoseWhoPassThroughABlockedPlaceholderStayWhole() {
        tenant.apply(link(1, "login:guest", "email:till@example.com"));
        send(Op.BLOCK, "login:guest", "email:till@example.com");

        tenant.apply(
                link(2, "login:guest", FRIEND, CARD), link(2, LOGIN, "email:till@example.com"), link(3, LOGIN, EMAIL));

        assertThat(tenant.together(FRIEND, CARD)).isTrue();
        assertThat(tenant.together(LOGIN, EMAIL)).isTrue();
    }

    @Test
    void aCutEmailNeedsNoConfirmationAndOneThatIsRetractedLeavesNoDoubt() {
        tenant.apply(link(1, LOGIN, EMAIL), link(1, "login:other", "email:till@example.com"));
        send(Op.BLOCK, EMAIL, "email:till@example.com");
        send(Op.UNBLOCK, EMAIL);
        send(Op.UNLINK, "login:other", "email:till@example.com");

        tenant.apply(link(9, LOGIN, EMAIL), link(9, "login:other", FRIEND));

        assertThat(tenant.together(LOGIN, EMAIL)).isTrue();
        assertThat(tenant.together("login:other", FRIEND)).isTrue();
    }

    @Test
    void aBlockedLoginsFirstEmailAndAConfirmedOneAreRejoined() {
        tenant.apply(link(1, LOGIN, TABLET));
        send(Op.BLOCK, LOGIN);
        tenant.apply(link(2, LOGIN, EMAIL), flagged(Flags.CONFIRMED, 3, LOGIN, "email:work@example.com"));
        tenant.apply(link(4, LOGIN, EMAIL));

        send(Op.UNBLOCK, LOGIN);
        send(Op.RETRY, LOGIN, EMAIL);
        send(Op.RETRY, LOGIN, "email:work@example.com");

        assertThat(tenant.resolve(LOGIN).size()).isEqualTo(3);
    }

    @Test
    void aBlockOfAnEarlierReleaseCanBeUndone() {
        tenant.home.changePolicy(PolicyChange.NONE.underSecondEdition());
        tenant.apply(link(1, LOGIN, TABLET));
        send(Op.BLOCK, LOGIN);
        tenant.home.changePolicy(PolicyChange.upgrade(2));
        tenant.apply(link(6, LOGIN, "cookie:meanwhile"));

        rejoin(LOGIN);

        assertThat(tenant.resolve(LOGIN).size()).isEqualTo(3);
    }

    private void signInWhileHerEmailIsBlocked(String login) {
        tenant.apply(link(1, EMAIL, PHONE, TABLET));
        send(Op.BLOCK, EMAIL);
        tenant.repair();
        tenant.apply(link(2, login, TABLET));
        rejoin(EMAIL);
        tenant.repair();
    }

    private void rejoin(String identifier) {
        send(Op.UNBLOCK, identifier);
        HeldPage page = tenant.read(reads -> reads.held(LocalTenant.identifier(identifier), null, 100));
        assertThat(page.asOf()).isEqualTo(tenant.home.position());
        page.held().stream()
                .filter(hold -> hold.isDueToBlock(page.lastBlock()))
                .sorted(Comparator.comparing(hold -> hold.pair().b().countsAs()))
                .forEach(hold -> send(
                        Op.RETRY, hold.pair().a().toString(), hold.pair().b().toString()));
    }

    private void send(Op op, String... identifiers) {
        tenant.apply(event(op, "e" + ++events, events, identifiers));
    }

    private void assertBobDoesNotGet(String hers) {
        tenant.apply(link(50, "login:bob", TABLET));
        assertThat(tenant.together("login:bob", hers)).isFalse();
    }
}
