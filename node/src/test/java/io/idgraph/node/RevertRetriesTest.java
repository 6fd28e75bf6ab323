package io.idgraph.node;

import static io.idgraph.node.RevertedGraph.BAD;
import static io.idgraph.node.RevertedGraph.GOOD;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.client.LogRange;
import io.idgraph.client.Reversal;
import io.idgraph.client.Revert;
import io.idgraph.graph.event.Op;
import java.util.List;
import java.util.stream.IntStream;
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

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void friendsWhomOnlyALimitHeldStayOut(boolean confirms) {
        List<String> friends = IntStream.range(0, 8)
                .mapToObj("email:friend%d@gmail.com"::formatted)
                .toList();
        graph.link(GOOD, ADA, HERS);
        friends.forEach(friend -> graph.link(GOOD, ADA, friend));
        graph.letADayPass();
        long from = graph.position() + 1;
        for (String friend : friends) {
            var _ = confirms ? graph.confirm(BAD, ADA, friend) : graph.link(BAD, ADA, friend);
        }

        revertFrom(from);
        assertThat(friends).noneMatch(friend -> graph.together(ADA, friend));

        friends.forEach(friend -> graph.link(GOOD, ADA, friend));
        assertThat(friends).noneMatch(friend -> graph.together(ADA, friend));
    }

    @Test
    void soDoesOneWhoJoinedOnTheRangesWordOnceThereWasRoom() {
        long from = confirmAGiftThatIsAnothers();
        graph.decide(GOOD, Op.UNLINK, BOB, EVE);
        assertThat(graph.together(ADA, EVE)).isTrue();

        revertFrom(from);
        graph.link(GOOD, ADA, EVE);

        assertThat(graph.together(ADA, EVE)).isFalse();
    }

    @Test
    void andOneWhoJoinedBetweenThePlanAndItsFirstRequest() {
        Revert plan = graph.plan(rangeFrom(confirmAGiftThatIsAnothers()));
        graph.decide(GOOD, Op.UNLINK, BOB, EVE);
        assertThat(graph.together(ADA, EVE)).isTrue();

        Reversal.carryOut(plan, graph);

        assertThat(graph.together(ADA, EVE)).isFalse();
    }

    @Test
    void aSecondRunLeavesALaterConfirmationAlone() {
        long from = confirmAGiftThatIsAnothers();
        revertFrom(from);
        graph.decide(GOOD, Op.UNLINK, BOB, EVE);
        assertThat(graph.together(ADA, EVE)).isFalse();
        graph.confirm(GOOD, ADA, EVE);

        revertFrom(from);

        assertThat(graph.together(ADA, EVE)).isTrue();
    }

    private long confirmAGiftThatIsAnothers() {
        graph.link(GOOD, ADA, HERS);
        graph.link(GOOD, BOB, EVE);
        graph.link(GOOD, ADA, EVE);
        return graph.confirm(BAD, ADA, EVE);
    }

    @Test
    void anOlderLinkStaysThoughItsConfirmationGoes() {
        graph.link(GOOD, ADA, HERS);

        revertFrom(graph.confirm(BAD, ADA, HERS));

        assertThat(graph.together(ADA, HERS)).isTrue();
        IntStream.range(0, 20).forEach(i -> graph.link(GOOD, ADA, "email:customer%d@gmail.com".formatted(i)));
        assertThat(graph.together(ADA, HERS)).as("a till that is not spared").isFalse();
    }

    @Test
    void aNewWeldLosesTheRangesConfirmationToo() {
        graph.link(GOOD, ADA, HERS);
        graph.link(GOOD, EVE, "card:1");
        long from = graph.confirm(BAD, ADA, EVE);
        graph.link(GOOD, ADA, "card:1");
        graph.confirm(BAD, ADA, "card:1");

        revertFrom(from);

        assertThat(graph.together(ADA, EVE)).isFalse();
    }

    @Test
    void soDoesOneThatLinkedInsideAWrongMerge() {
        revertFrom(weldAFriend());

        assertThat(graph.together(ADA, EVE)).isFalse();
    }

    @Test
    void andOneThatTheRangeConfirmedInsideItsWrongMerge() {
        long from = weldAFriend();
        graph.confirm(BAD, HERS, EVE);

        revertFrom(from);

        assertThat(graph.together(ADA, EVE)).isFalse();
    }

    private long weldAFriend() {
        graph.link(GOOD, ADA, HERS);
        graph.link(GOOD, HERS, EVE);
        long from = graph.confirm(BAD, ADA, EVE);
        graph.link(GOOD, HERS, EVE);
        return from;
    }

    @Test
    void aSecondRunAfterAnUnlinkJudgesNothingAnew() {
        graph.link(GOOD, HERS, BROWSER);
        graph.link(GOOD, ADA, HERS);
        long from = graph.confirm(BAD, ADA, EVE);
        graph.link(GOOD, BROWSER, "cookie:c2");
        graph.link(GOOD, ADA, HERS, "cookie:c2");
        revertFrom(from);
        graph.decide(GOOD, Op.UNLINK, ADA, HERS);

        assertThat(revertFrom(from).rejudgedPairs()).isZero();
    }

    @Test
    void norAfterThatOfAPairThatIsNewerThanTheRange() {
        checkSecondRunAfter(Op.UNLINK, ADA, "card:1");
    }

    @Test
    void norAfterABlock() {
        checkSecondRunAfter(Op.BLOCK, ADA);
    }

    @Test
    void norAfterTheBlockOfAnEndOfThePairThatLinkedWithin() {
        long from = revertBesideACycle();
        graph.decide(GOOD, Op.BLOCK, "card:1");

        assertThat(revertFrom(from).rejudgedPairs()).isZero();
    }

    @Test
    void norAfterAnErasure() {
        long from = revertBesideACycle();
        graph.eraseAlone(ADA);

        checkSecondRun(from);
    }

    @Test
    void norAfterAnExpiry() {
        long from = revertBesideACycle();
        graph.expire(ADA);

        checkSecondRun(from);
    }

    @Test
    void norWithAWiderRangeThatAddsOnlyOtherPeople() {
        long from = graph.link(BAD, BOB, "cookie:c2");
        revertBesideACycle();
        graph.decide(GOOD, Op.BLOCK, ADA);

        checkSecondRun(from);
        assertThat(graph.together(BOB, "cookie:c2")).isFalse();
    }

    @Test
    void norWithoutTheKeyThatTheFirstRunNamed() {
        long from = revertBesideACycle();
        graph.decide(GOOD, Op.BLOCK, ADA);

        assertThat(graph.revert(LogRange.ofPositions(from, from)).rejudgedPairs())
                .isZero();
        assertThat(graph.together(HERS, "card:1")).isTrue();
    }

    private void checkSecondRunAfter(Op op, String... named) {
        long from = revertBesideACycle();
        graph.decide(GOOD, op, named);

        checkSecondRun(from);
    }

    private long revertBesideACycle() {
        long from = graph.link(BAD, HERS, "cookie:wrong");
        graph.link(GOOD, ADA, HERS);
        graph.link(GOOD, HERS, BROWSER);
        graph.link(GOOD, ADA, "card:1");
        graph.link(GOOD, "card:1", BROWSER);
        revertFrom(from);
        return from;
    }

    private void checkSecondRun(long from) {
        assertThat(revertFrom(from).rejudgedPairs()).isZero();
        assertThat(graph.together(HERS, "card:1")).isTrue();
    }

    @Test
    void aWeldThatSomebodyHasUnlinkedExcusesNoOther() {
        graph.link(GOOD, ADA, HERS, BROWSER);
        graph.link(GOOD, EVE, "cookie:c2");
        long from = graph.confirm(BAD, ADA, EVE);
        graph.link(GOOD, ADA, "cookie:c2");
        graph.link(GOOD, EVE, BROWSER);
        graph.decide(GOOD, Op.UNLINK, ADA, "cookie:c2");

        revertFrom(from);

        assertThat(graph.together(ADA, EVE)).isFalse();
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
    void aLaterGiftDoesNotLeaveHerEmailWithAnotherHolderOfHerCard() {
        graph.link(GOOD, BOB, "card:1");
        long from = graph.link(BAD, BOB, HERS);
        graph.link(GOOD, ADA, HERS, "card:1");
        graph.link(GOOD, ADA, EVE);

        revertFrom(from);

        assertThat(graph.together(BOB, HERS)).isFalse();
    }

    @Test
    void herEmailDoesNotGoToALaterClaimThatAWrongOneLetPass() {
        long from = graph.confirm(BAD, ADA, EVE);
        graph.link(GOOD, ADA, HERS);
        graph.link(GOOD, BOB, HERS);

        revertFrom(from);

        assertThat(graph.together(BOB, HERS)).isFalse();
    }

    @ParameterizedTest
    @ValueSource(strings = {HERS, PHONE})
    void norToOneThatComesAfterTheRevert(String hers) {
        revertFrom(holdHerClaimTo(hers));

        graph.link(GOOD, BOB, hers);

        assertThat(graph.together(BOB, hers)).isFalse();
    }

    @ParameterizedTest
    @ValueSource(strings = {HERS, PHONE})
    void norThroughTheOtherPairsOfThatClaim(String hers) {
        long from = holdHerClaimTo(hers);
        graph.link(GOOD, BOB, hers, "card:1", BROWSER);

        revertFrom(from);
        assertThat(graph.together(BOB, hers)).isFalse();
        assertThat(graph.together(BOB, "card:1")).isTrue();

        graph.confirm(GOOD, ADA, hers);
        assertThat(graph.together(ADA, hers)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aSecondEmailThatPassedHerHeldOneStaysOnlyIfItIsConfirmed(boolean confirms) {
        graph.link(GOOD, ADA, "card:1");
        long from = graph.link(BAD, BOB, HERS);
        graph.link(GOOD, HERS, "card:1");
        var _ = confirms ? graph.confirm(GOOD, EVE, "card:1") : graph.link(GOOD, EVE, "card:1");

        revertFreeingClaims(from);

        assertThat(graph.together(ADA, HERS)).isTrue();
        assertThat(graph.together(ADA, EVE)).isEqualTo(confirms);
    }

    @Test
    void herConfirmedCardDoesNotBringAnEmailThatItGainedWhileItWasHeld() {
        long from = graph.link(BAD, BOB, "card:1");
        graph.confirm(GOOD, ADA, HERS, "card:1");
        graph.link(GOOD, EVE, "card:1");

        revertFrom(from);

        assertThat(graph.together(ADA, EVE)).isFalse();
        assertThat(graph.together(ADA, "card:1")).isTrue();
    }

    private long holdHerClaimTo(String hers) {
        long from = graph.link(BAD, ADA, hers.equals(HERS) ? EVE : "phone:+14158672002");
        graph.link(GOOD, ADA, hers);
        return from;
    }

    @Test
    void theLaterClaimStaysIfHersWasAGiftAnyway() {
        graph.link(GOOD, ADA, HERS);
        long from = graph.confirm(BAD, ADA, EVE);
        graph.link(GOOD, ADA, "email:bob@gmail.com");
        graph.link(GOOD, BOB, "email:bob@gmail.com");

        assertThat(revertFrom(from).rejudgedPairs()).isZero();
        assertThat(graph.together(BOB, "email:bob@gmail.com")).isTrue();
    }

    @Test
    void itStaysThroughASecondRunOnceHeHasConfirmedIt() {
        long from = holdHerClaimTo(HERS);
        graph.link(GOOD, BOB, HERS);
        revertFrom(from);
        graph.confirm(GOOD, BOB, HERS);
        graph.link(BAD, ADA, BROWSER);

        revertFrom(from);

        assertThat(graph.together(BOB, HERS)).isTrue();
    }

    @Test
    void aHeldClaimToHerEmailStaysHeldIfAnotherKeyHadNamedHerPair() {
        long from = graph.link(BAD, ADA, HERS);
        graph.link(GOOD, ADA, HERS, BROWSER);
        graph.link(GOOD, BOB, HERS);

        revertFrom(from);

        assertThat(graph.together(BOB, HERS)).isFalse();
    }

    @Test
    void soDoesOneBesideAPairThatWasOnlyRepeated() {
        long from = graph.link(BAD, ADA, HERS);
        graph.link(GOOD, ADA, HERS);
        graph.link(GOOD, BOB, HERS);

        revertFrom(from);

        assertThat(graph.together(BOB, HERS)).isFalse();
        graph.link(GOOD, BOB, HERS);
        assertThat(graph.together(BOB, HERS)).isFalse();
    }

    @Test
    void andOneThatWouldBringHerEmailThroughHerCard() {
        graph.link(GOOD, HERS, "card:1");
        long from = graph.link(BAD, ADA, HERS);
        graph.link(GOOD, ADA, HERS);
        graph.link(GOOD, BOB, "card:1");

        assertThat(revertFrom(from).keptClaims()).isOne();

        assertThat(graph.together(BOB, HERS)).isFalse();
    }

    @Test
    void andOneBesideAPairOfTheRangeThatRepairHadLinked() {
        graph.link(GOOD, "login:cy", HERS);
        long from = graph.link(BAD, ADA, HERS);
        graph.link(GOOD, BOB, HERS);
        graph.decide(GOOD, Op.UNLINK, "login:cy", HERS);
        assertThat(graph.together(ADA, HERS)).isTrue();

        revertFrom(from);

        assertThat(graph.together(BOB, HERS)).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void andOneThatWasFirstHeldEarlierForAnotherReason(boolean isInTheRange) {
        graph.decide(GOOD, Op.BLOCK, BOB);
        long first = graph.link(BAD, EVE, "cookie:c9");
        graph.link(GOOD, BOB, HERS);
        long right = graph.link(BAD, ADA, HERS);
        graph.link(GOOD, ADA, HERS);
        graph.decide(GOOD, Op.UNBLOCK, BOB);

        revertFrom(isInTheRange ? first : right);

        assertThat(graph.together(BOB, HERS)).isFalse();
    }

    @Test
    void butNoOlderPairThatABlockHasCut() {
        graph.link(GOOD, ADA, "card:1");
        long from = graph.link(BAD, ADA, HERS);
        graph.decide(GOOD, Op.BLOCK, "card:1");
        assertThat(graph.held()).hasSize(1);

        assertThat(revertFrom(from).keptClaims()).isZero();

        graph.decide(GOOD, Op.UNBLOCK, "card:1");
        assertThat(graph.together(ADA, "card:1")).isTrue();
    }

    @Test
    void suchAClaimLinksOnceItIsConfirmed() {
        long from = graph.link(BAD, BOB, HERS);
        graph.link(GOOD, ADA, HERS);
        revertFrom(from);

        graph.confirm(GOOD, ADA, HERS);

        assertThat(graph.together(ADA, HERS)).isTrue();
    }

    @Test
    void orAtOnceIfTheOperatorKnowsThatTheWholeRangeIsWrong() {
        long from = graph.link(BAD, BOB, HERS);
        graph.link(GOOD, ADA, HERS);

        revertFreeingClaims(from);

        assertThat(graph.together(ADA, HERS)).isTrue();
    }

    @Test
    void norToAnotherHolderOfHerCardWhenHerRightPairIsRetracted() {
        graph.link(GOOD, BOB, "card:1");
        long from = graph.link(BAD, ADA, HERS);
        graph.link(GOOD, ADA, HERS, "card:1");

        revertFrom(from);

        assertThat(graph.together(BOB, HERS)).isFalse();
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
}
