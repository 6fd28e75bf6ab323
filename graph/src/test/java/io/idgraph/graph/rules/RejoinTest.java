package io.idgraph.graph.rules;

import static io.idgraph.graph.rules.LocalTenant.flagged;
import static io.idgraph.graph.rules.LocalTenant.link;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.graph.event.Flags;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.policy.Edition;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.graph.policy.WeakJoins;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a rejoin relies on: which block a pair is due to, and that a retry is enough. */
class RejoinTest extends BlockStory {
    @Test
    void aRetryBringsBackASecondEmail() {
        tenant.apply(link(1, LOGIN, "email:a@example.com"), flagged(Flags.CONFIRMED, 1, LOGIN, "email:b@example.com"));
        send(Op.BLOCK, LOGIN);

        rejoin(LOGIN);

        assertThat(tenant.resolve(LOGIN).size()).isEqualTo(3);
    }

    @ParameterizedTest
    @EnumSource(names = {"FIFTH", "SIXTH"})
    void anIntroducedEmailBesideAConfirmedOneComesBackOnlyUnderTheFifthEdition(Edition edition) {
        introduceAndConfirmAnother(edition);
        send(Op.BLOCK, LOGIN);

        rejoin(LOGIN);

        assertThat(tenant.together(LOGIN, WORK)).isTrue();
        assertThat(tenant.together(LOGIN, EMAIL)).isEqualTo(edition == Edition.FIFTH);
        assertThat(tenant.resolve(LOGIN).size()).isEqualTo(edition == Edition.FIFTH ? 4 : 3);
    }

    @ParameterizedTest
    @EnumSource(names = {"FIFTH", "SIXTH"})
    void soDoesThatEmailAfterABlockOfItsOwn(Edition edition) {
        introduceAndConfirmAnother(edition);
        send(Op.BLOCK, EMAIL);

        rejoin(EMAIL);

        assertThat(tenant.together(LOGIN, WORK)).isTrue();
        assertThat(tenant.together(LOGIN, EMAIL)).isEqualTo(edition == Edition.FIFTH);
        assertThat(tenant.resolve(LOGIN).size()).isEqualTo(edition == Edition.FIFTH ? 4 : 3);
    }

    @ParameterizedTest
    @EnumSource(names = {"FIFTH", "SIXTH"})
    void andAfterItsPieceHasGainedACookie(Edition edition) {
        introduceAndConfirmAnother(edition);
        send(Op.BLOCK, EMAIL);
        tenant.apply(link(4, LOGIN, "cookie:new"));

        rejoin(EMAIL);

        assertThat(tenant.together(LOGIN, EMAIL)).isEqualTo(edition == Edition.FIFTH);
    }

    /** From the sixth edition a block undoes the introduction, and a login with an email gets no new one. */
    private void introduceAndConfirmAnother(Edition edition) {
        tenant.home.changePolicy(PolicyChange.NONE.under(edition).withWeakJoins(WeakJoins.FIRST));
        tenant.apply(link(1, LOGIN, TABLET), link(2, EMAIL, TABLET), flagged(Flags.CONFIRMED, 3, LOGIN, WORK));
        assertThat(tenant.resolve(LOGIN).size()).isEqualTo(4);
    }

    @Test
    void aPieceThatTheSameRetryHasGivenToSomebodyElseDoesNotComeBack() {
        tenant.apply(link(1, EMAIL, TABLET), link(2, CARD, TABLET), link(3, "cookie:own", TABLET));
        send(Op.BLOCK, FRIEND);
        tenant.apply(link(4, FRIEND, TABLET));
        send(Op.BLOCK, EMAIL, CARD);
        send(Op.UNBLOCK, FRIEND, EMAIL);

        send(Op.RETRY, TABLET, FRIEND, EMAIL);

        assertThat(tenant.together(EMAIL, FRIEND)).isFalse();
    }

    @Test
    void herBrowserComesBackAfterHerLoginHasHadManyHeldPairs() {
        tenant.apply(link(1, LOGIN, EMAIL, TABLET));
        blockTheLoginForLong();

        send(Op.RETRY, LOGIN, TABLET);

        assertThat(tenant.together(LOGIN, TABLET)).isTrue();
    }

    @Test
    void butNotWithSomebodyElsesEmail() {
        tenant.apply(link(1, LOGIN, EMAIL), link(1, LOGIN, TABLET));
        blockTheLoginForLong();
        tenant.apply(link(4, FRIEND, TABLET));

        send(Op.RETRY, LOGIN, TABLET);

        assertThat(tenant.together(LOGIN, FRIEND)).isFalse();
    }

    private void blockTheLoginForLong() {
        send(Op.BLOCK, LOGIN);
        for (int i = 0; i < 40; i++) {
            tenant.apply(link(2, LOGIN, "cookie:" + i + "~x".repeat(200)));
        }
        tenant.apply(link(3, TABLET, "cookie:new"));
        send(Op.UNBLOCK, LOGIN);
    }

    @Test
    void butNotIfItHasGoneToSomebodyElseSince() {
        tenant.apply(link(1, LOGIN, TABLET), link(2, EMAIL, TABLET), flagged(Flags.CONFIRMED, 3, LOGIN, WORK));
        send(Op.BLOCK, EMAIL);
        send(Op.UNBLOCK, EMAIL);
        tenant.apply(link(4, EMAIL, CARD));

        rejoin(EMAIL);

        assertThat(tenant.together(LOGIN, CARD)).isFalse();
    }

    @ParameterizedTest
    @CsvSource({LOGIN + "," + EMAIL + "," + FRIEND, EMAIL + "," + LOGIN + ", login:bob"})
    void aLoginAndEmailThatComeBackOneByOneBringNobodyElse(String first, String second, String stranger) {
        tenant.apply(link(1, LOGIN, EMAIL, TABLET), link(2, stranger, TABLET));
        send(Op.BLOCK, LOGIN, EMAIL);
        tenant.repair();

        rejoin(first);
        rejoin(second);

        assertThat(tenant.together(LOGIN, EMAIL)).isTrue();
        assertThat(tenant.together(first, stranger)).isFalse();
    }

    @Test
    void herOwnLoginAndEmailAreNoRivals() {
        tenant.apply(link(1, LOGIN, EMAIL, PHONE, TABLET));
        send(Op.BLOCK, LOGIN);
        send(Op.BLOCK, EMAIL);
        tenant = tenant.restoredCopy();

        rejoin(LOGIN, EMAIL);

        assertThat(tenant.resolve(LOGIN).size()).isEqualTo(4);
        assertThat(tenant.home.counters().heldPairs).isZero();
    }

    @Test
    void norAfterAPlainUnblock() {
        tenant.apply(link(1, LOGIN, EMAIL, TABLET));
        send(Op.BLOCK, EMAIL);
        send(Op.UNBLOCK, EMAIL);

        tenant.apply(link(9, EMAIL, TABLET));

        assertThat(tenant.together(LOGIN, EMAIL)).isTrue();
    }

    @Test
    void aStrangerWhoseEmailWasOnceHeldWithHerLoginStillIsOne() {
        tenant.apply(link(1, LOGIN, EMAIL, TABLET), link(2, LOGIN, FRIEND));
        send(Op.BLOCK, LOGIN, EMAIL);
        tenant.apply(link(3, FRIEND, TABLET));

        rejoin(LOGIN);

        assertThat(tenant.together(LOGIN, FRIEND)).isFalse();
    }

    @Test
    void soIsOneWhoTookHerTabletOnceItWasBare() {
        tenant.apply(link(1, LOGIN, EMAIL), link(1, LOGIN, TABLET), link(2, PHONE, TABLET));
        send(Op.BLOCK, LOGIN, EMAIL);
        send(Op.BLOCK, PHONE);
        tenant.apply(link(3, FRIEND, TABLET));

        rejoin(LOGIN);

        assertThat(tenant.together(LOGIN, FRIEND)).isFalse();
    }

    @ParameterizedTest
    @ValueSource(strings = {PHONE, LOGIN})
    void aPlaceholderThatStaysBlockedSpoilsNoLaterRejoin(String blocked) {
        tenant.apply(link(1, LOGIN, FRIEND, PHONE));
        send(Op.BLOCK, FRIEND);
        tenant.apply(flagged(Flags.CONFIRMED, 2, LOGIN, EMAIL));
        send(Op.BLOCK, blocked);
        tenant.apply(link(3, PHONE, TABLET));

        rejoin(blocked);

        assertThat(tenant.resolve(LOGIN).size()).isEqualTo(4);
    }

    @Test
    void norOneOfAPieceWithHerOwnEmailThatHasChanged() {
        tenant.apply(link(1, LOGIN, FRIEND), link(1, LOGIN, TABLET));
        send(Op.BLOCK, FRIEND);
        send(Op.RELEASE, EMAIL, TABLET);
        send(Op.BLOCK, LOGIN);
        tenant.apply(link(9, EMAIL, "cookie:new"));

        rejoin(LOGIN);

        assertThat(tenant.together(LOGIN, EMAIL)).isTrue();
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
    void aBlockOfAnEarlierReleaseCanBeUndone() {
        tenant.home.changePolicy(PolicyChange.NONE.underSecondEdition());
        tenant.apply(link(1, LOGIN, TABLET));
        send(Op.BLOCK, LOGIN);
        tenant.home.changePolicy(PolicyChange.upgrade(2));
        tenant.apply(link(6, LOGIN, "cookie:meanwhile"));

        rejoin(LOGIN);

        assertThat(tenant.resolve(LOGIN).size()).isEqualTo(3);
    }
}
