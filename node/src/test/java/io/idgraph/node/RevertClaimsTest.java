package io.idgraph.node;

import static io.idgraph.node.RevertedGraph.BAD;
import static io.idgraph.node.RevertedGraph.GOOD;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.graph.event.Op;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A stranger's claim to an email does not gain from a revert. */
class RevertClaimsTest extends RevertStory {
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
}
