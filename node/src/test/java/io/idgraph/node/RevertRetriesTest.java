package io.idgraph.node;

import static io.idgraph.node.RevertedGraph.BAD;
import static io.idgraph.node.RevertedGraph.GOOD;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.client.Event;
import io.idgraph.client.LogRange;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.policy.Edition;
import io.idgraph.graph.policy.WeakJoins;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Which held pairs a revert tries again. */
class RevertRetriesTest extends RevertStory {
    @Test
    void noGiftTakesThePlaceOfAnEmailThatAWrongLinkGaveAway() {
        checkGiftAfterTheLossOf(HERS, EVE);
    }

    @Test
    void norThatOfSuchAPhone() {
        checkGiftAfterTheLossOf(PHONE, "phone:+14158672002");
    }

    private void checkGiftAfterTheLossOf(String hers, String recipients) {
        long from = graph.link(BAD, BOB, hers);
        graph.confirm(GOOD, ADA, hers);
        graph.link(GOOD, ADA, recipients);

        revertFrom(from);

        assertThat(graph.together(ADA, recipients)).isFalse();
        assertThat(graph.together(ADA, hers)).isTrue();
    }

    @Test
    void ofTwoPlainEmailsNeitherJoinsSinceEitherMayBeTheGift() {
        long from = graph.link(BAD, BOB, HERS);
        graph.link(GOOD, ADA, HERS);
        graph.link(GOOD, ADA, EVE);

        revertFrom(from);

        assertThat(graph.together(ADA, EVE)).isFalse();
        assertThat(graph.together(ADA, HERS)).isFalse();
    }

    @Test
    void aGiftStaysHeldThoughHerOwnEmailIsReverted() {
        long from = graph.link(BAD, ADA, HERS);
        graph.confirm(GOOD, ADA, HERS);
        graph.link(GOOD, ADA, EVE);

        revertFrom(from);

        assertThat(graph.together(ADA, EVE)).isFalse();
    }

    @Test
    @ExpectedToFail(value = "her login stays introduced to the stranger", withExceptions = AssertionError.class)
    void herOwnEmailJoinsAfterAWrongIntroductionWasReverted() {
        graph.link(GOOD, ADA, BROWSER);
        revertFrom(graph.link(BAD, EVE, BROWSER));

        graph.link(GOOD, ADA, HERS);

        assertThat(graph.together(ADA, HERS)).isTrue();
    }

    @Test
    @ExpectedToFail(value = "her login stays introduced to the stranger", withExceptions = AssertionError.class)
    void soDoesOneThatHerCardBrings() {
        graph.link(GOOD, EVE, BROWSER);
        revertFrom(graph.link(BAD, ADA, BROWSER));

        graph.link(GOOD, HERS, "card:1");
        graph.link(GOOD, ADA, "card:1");

        assertThat(graph.together(ADA, HERS)).isTrue();
    }

    @Test
    void aRevertedEmailDoesNotReturnThroughHerCard() {
        long from = graph.link(BAD, ADA, EVE);
        graph.link(GOOD, ADA, HERS);
        graph.link(GOOD, ADA, "card:1");
        graph.link(GOOD, EVE, "card:1");

        revertFrom(from);

        assertThat(graph.together(ADA, EVE)).isFalse();
    }

    @Test
    void norDoesOneThatABrowserHadIntroduced() {
        graph.link(GOOD, ADA, BROWSER);
        long from = graph.link(BAD, EVE, BROWSER);
        graph.link(GOOD, ADA, HERS);
        graph.link(GOOD, ADA, "card:1");
        graph.link(GOOD, EVE, "card:1");

        revertFrom(from);

        assertThat(graph.together(ADA, EVE)).isFalse();
    }

    @Test
    void norOneThatWasPartedFromHerBeforeTheRevert() {
        graph.link(GOOD, ADA, BROWSER);
        long from = graph.link(BAD, EVE, BROWSER);
        graph.link(GOOD, ADA, HERS, BROWSER);
        revertFrom(from);

        graph.link(GOOD, ADA, "card:1");
        graph.link(GOOD, EVE, "card:1");

        assertThat(graph.together(ADA, EVE)).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void anEmailThatAnotherKeyNamedWithHerLoginStaysIfNoneWasHeldBefore(boolean isFirst) {
        graph.link(GOOD, ADA, BROWSER);
        long from = graph.link(BAD, HERS, BROWSER);
        graph.link(GOOD, ADA, isFirst ? HERS : EVE);
        graph.link(GOOD, ADA, isFirst ? EVE : HERS);

        revertFrom(from);

        assertThat(graph.together(ADA, HERS)).isEqualTo(isFirst);
        assertThat(graph.together(ADA, EVE)).isFalse();
    }

    @Test
    void itStaysThroughASecondRunAfterAPart() {
        graph.link(GOOD, ADA, BROWSER);
        graph.link(GOOD, HERS, BROWSER);
        long from = graph.link(BAD, ADA, "cookie:c2");
        graph.link(GOOD, ADA, HERS);
        graph.link(GOOD, ADA, EVE);
        revertFrom(from);
        graph.link(GOOD, BOB, BROWSER);

        revertFrom(from);

        assertThat(graph.together(ADA, HERS)).isTrue();
    }

    @Test
    void herEmailKeepsItsPlaceBeforeAWeakerPairOfItsOwnEvent() {
        graph.link(GOOD, ADA, BROWSER);
        long from = graph.link(BAD, HERS, BROWSER);
        graph.link(GOOD, ADA, HERS, BROWSER);
        graph.link(GOOD, ADA, EVE);

        revertFrom(from);

        assertThat(graph.together(ADA, HERS)).isTrue();
        assertThat(graph.together(ADA, EVE)).isFalse();
    }

    @Test
    void oneEventsPairsAreRetriedStrongestFirst() {
        graph.link(GOOD, BOB, "card:1");
        long from = graph.link(BAD, BOB, HERS);
        graph.link(GOOD, ADA, HERS, "card:1");

        revertFrom(from);

        assertThat(graph.together(BOB, HERS)).isFalse();
    }

    @Test
    void anIntroductionIsProvisionalAgainThoughAGiftWasHeldAndANewerPairGoesFirst() {
        graph.link(GOOD, ADA, BROWSER);
        graph.link(GOOD, EVE, BROWSER);
        graph.link(GOOD, ADA, HERS);
        long from = graph.link(BAD, ADA, EVE);
        graph.link(BAD, ADA, "cookie:wrong");
        revertFrom(from);

        graph.link(GOOD, ADA, "cookie:c2");
        graph.link(GOOD, EVE, "cookie:c2");
        graph.link(GOOD, BOB, BROWSER);
        graph.link(GOOD, BOB, "cookie:c2");

        assertThat(graph.together(ADA, EVE)).isFalse();
    }

    @Test
    void noGiftTakesThePlaceOfHerEmailThatAWrongOneHeld() {
        long from = graph.link(BAD, ADA, "email:wrong@gmail.com");
        graph.link(GOOD, ADA, HERS);
        revertFrom(from);

        graph.link(GOOD, ADA, EVE);
        graph.confirm(GOOD, ADA, HERS);

        assertThat(graph.together(ADA, EVE)).isFalse();
        assertThat(graph.together(ADA, HERS)).isTrue();
    }

    @Test
    @ExpectedToFail(value = "a doubt does not say what it rests on", withExceptions = AssertionError.class)
    void herOwnEmailThatCameAfterAWrongOneJoins() {
        long from = graph.link(BAD, ADA, EVE);
        graph.link(GOOD, ADA, HERS);

        revertFrom(from);

        assertThat(graph.together(ADA, HERS)).isTrue();
    }

    @Test
    void itDoesIfTheClaimsAreFreed() {
        long from = graph.link(BAD, ADA, EVE);
        graph.link(GOOD, ADA, HERS);

        revertFreeingClaims(from);

        assertThat(graph.together(ADA, HERS)).isTrue();
    }

    @Test
    void butNoGiftBesideHerOwnEarlierEmail() {
        graph.link(GOOD, ADA, HERS);
        long from = graph.confirm(BAD, ADA, "email:bob@gmail.com");
        graph.link(GOOD, ADA, EVE);

        revertFreeingClaims(from);

        assertThat(graph.together(ADA, EVE)).isFalse();
    }

    @Test
    void norOneThatCameAfterHerCard() {
        graph.link(GOOD, HERS, "card:1");
        long from = graph.link(BAD, ADA, "email:bob@gmail.com");
        graph.link(GOOD, ADA, "card:1");
        graph.link(GOOD, ADA, EVE);

        revertFreeingClaims(from);

        assertThat(graph.together(ADA, EVE)).isFalse();
    }

    @Test
    void aFreedAliasGoesToItsOwner() {
        graph.useAliasType("legacy");
        long from = graph.link(BAD, BOB, "legacy:7");
        graph.link(GOOD, ADA, "legacy:7");

        revertFreeingClaims(from);

        assertThat(graph.together(ADA, "legacy:7")).isTrue();
    }

    @Test
    void butNotPastAClaimThatChangedNothingAtTheTime() {
        graph.useAliasType("legacy");
        long from = graph.link(BAD, BROWSER, "legacy:7");
        graph.link(GOOD, ADA, BROWSER);
        graph.link(GOOD, ADA, "legacy:7");
        graph.link(GOOD, BOB, "legacy:7");

        revertFreeingClaims(from);

        assertThat(graph.together(BOB, "legacy:7")).isFalse();
    }

    @Test
    void norAGiftPastAnEmailThatHerCardHadNamed() {
        long from = graph.link(BAD, ADA, HERS);
        graph.link(GOOD, ADA, "card:1");
        graph.link(GOOD, HERS, "card:1");
        graph.link(GOOD, ADA, EVE);

        revertFreeingClaims(from);

        assertThat(graph.together(ADA, EVE)).isFalse();
    }

    @Test
    void norAnEmailThatAnotherLoginHadClaimed() {
        withoutIntroductions();
        long from = graph.link(BAD, ADA, EVE, PHONE);
        graph.link(GOOD, HERS, "phone:+14158672002");
        graph.link(GOOD, BOB, PHONE);
        graph.link(GOOD, BOB, HERS);
        graph.link(GOOD, ADA, HERS);

        revertFreeingClaims(from);

        assertThat(graph.together(ADA, HERS)).isFalse();
    }

    @Test
    void norAPhonePastOneThatCameWithHerEmail() {
        withoutIntroductions();
        long from = graph.link(BAD, ADA, PHONE);
        graph.link(GOOD, HERS, PHONE);
        graph.link(GOOD, ADA, HERS);
        graph.link(GOOD, ADA, "phone:+14158672002");

        revertFreeingClaims(from);

        assertThat(graph.together(ADA, "phone:+14158672002")).isFalse();
    }

    @Test
    @ExpectedToFail(value = "the alias might be a card that brings her another", withExceptions = AssertionError.class)
    void herEmailIsFreedBesideHerAlias() {
        withoutIntroductions();
        graph.useAliasType("legacy");
        long from = graph.link(BAD, BROWSER, "legacy:7");
        graph.link(BAD, ADA, EVE);
        graph.link(GOOD, ADA, "legacy:7");
        graph.link(GOOD, ADA, HERS);

        revertFreeingClaims(from);

        assertThat(graph.together(ADA, HERS)).isTrue();
    }

    @Test
    void aGuestsPairIsFreedThoughTheWrongLoginIsBlocked() {
        withoutIntroductions();
        long from = graph.link(BAD, BOB, PHONE);
        graph.link(GOOD, HERS, PHONE);
        graph.decide(GOOD, Op.BLOCK, BOB);

        revertFreeingClaims(from);

        assertThat(graph.together(HERS, PHONE)).isTrue();
    }

    @Test
    void aTicketThatIsNumberedLikeARevertIsAnOperators() {
        graph.link(GOOD, ADA, BROWSER);
        long from = graph.link(BAD, BOB, "cookie:c2");
        graph.decide(BAD, Op.UNLINK, ADA, BROWSER);
        long to = graph.link(BAD, ADA, BROWSER);
        graph.send(List.of(new Event("unlink", "revert-4711", null, List.of(ADA, BROWSER))));

        graph.revert(LogRange.ofPositions(from, to));

        assertThat(graph.together(ADA, BROWSER)).isFalse();
    }

    @Test
    void aRevertNamesNobodyWhoWasErasedFromItsHub() {
        graph.link(GOOD, ADA, BROWSER);
        long from = graph.link(BAD, ADA, "device:hub");
        graph.link(GOOD, BROWSER, "device:hub");
        graph.decide(GOOD, Op.BLOCK, "device:hub");
        long erased = graph.decide(GOOD, Op.ERASE, ADA);

        assertThat(revertFrom(from).isComplete()).isTrue();

        assertThat(graph.page(erased, 100))
                .noneMatch(entry -> entry.identifiers().contains(BROWSER));
    }

    @Test
    @ExpectedToFail(value = "a doubt does not say what it rests on", withExceptions = AssertionError.class)
    void soDoesHerCardOnceItHasLostTheWrongEmail() {
        graph.link(GOOD, ADA, HERS);
        long from = graph.link(BAD, "card:1", EVE);
        graph.link(GOOD, ADA, "card:1");

        revertFrom(from);

        assertThat(graph.together(ADA, "card:1")).isTrue();
    }

    @ParameterizedTest
    @EnumSource(names = {"RETRY", "UNLINK", "BLOCK"})
    void aGiftBesideAWrongLinkStaysHeldWhateverBecameOfHerOwnEmail(Op op) {
        graph.link(GOOD, ADA, "card:1");
        graph.link(GOOD, HERS, "card:1");
        long from = graph.link(BAD, ADA, BROWSER);
        graph.link(GOOD, ADA, EVE);
        graph.decide(GOOD, op, HERS, op == Op.BLOCK ? HERS : "card:1");

        revertFrom(from);

        assertThat(graph.together(ADA, EVE)).isFalse();
    }

    @Test
    void theFirstOfTwoHeldClaimsWinsThoughItCameAgain() {
        long from = graph.link(BAD, "login:cy", HERS);
        graph.confirm(GOOD, ADA, HERS);
        graph.link(GOOD, BOB, HERS);
        graph.confirm(GOOD, ADA, HERS);

        revertFrom(from);

        assertThat(graph.together(ADA, HERS)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(strings = {BROWSER, "email:wrong@gmail.com"})
    void aGiftStaysHeldThoughHerOwnEmailWasErased(String wrong) {
        graph.link(GOOD, ADA, HERS);
        long from = graph.confirm(BAD, ADA, wrong);
        graph.link(GOOD, ADA, EVE);
        graph.eraseAlone(HERS);

        revertFrom(from);

        assertThat(graph.together(ADA, EVE)).isFalse();
    }

    @ParameterizedTest
    @ValueSource(strings = {BROWSER, "phone:+14158672009"})
    void aGiftStaysHeldThoughHerOwnPhoneHasExpired(String wrong) {
        String friends = "phone:+14158672002";
        graph.link(GOOD, ADA, PHONE);
        long from = graph.confirm(BAD, ADA, wrong);
        graph.link(GOOD, ADA, friends);
        graph.expire(PHONE);

        revertFrom(from);

        assertThat(graph.together(ADA, friends)).isFalse();
    }

    @Test
    void theRevertOfACookieRetriesNoStrangersCard() {
        long from = graph.link(BAD, ADA, BROWSER);
        graph.link(GOOD, "card:1", "phone:+14158672002");
        graph.link(GOOD, ADA, PHONE, "card:1");
        graph.link(GOOD, EVE, "card:1");

        revertFrom(from);

        assertThat(graph.together(ADA, EVE)).isFalse();
    }

    @Test
    @ExpectedToFail(
            value = "the log does not say whose an erased identifier was",
            withExceptions = AssertionError.class)
    void herOwnEmailJoinsThoughAStrangersWasErased() {
        graph.link(GOOD, BOB, "email:bob@gmail.com");
        long from = graph.link(BAD, ADA, EVE);
        graph.link(GOOD, ADA, HERS);
        graph.eraseAlone("email:bob@gmail.com");

        revertFrom(from);

        assertThat(graph.together(ADA, HERS)).isTrue();
    }

    private void withoutIntroductions() {
        graph.close();
        graph = new RevertedGraph(Edition.CURRENT, WeakJoins.NONE);
    }
}
