package io.idgraph.node;

import static io.idgraph.node.RevertedGraph.BAD;
import static io.idgraph.node.RevertedGraph.GOOD;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.client.LogRange;
import io.idgraph.client.Reversal;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.event.Origin;
import io.idgraph.graph.policy.Edition;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class RevertStoriesTest extends RevertStory {
    @ParameterizedTest
    @EnumSource(names = {"FOURTH", "FIFTH"})
    void repairBetweenTheUnlinksWeldsNobody(Edition edition) {
        use(edition);
        eveIsAdasGuest();
        long from = graph.confirm(BAD, ADA, EVE);
        graph.link(BAD, ADA, "cookie:stranger");

        revertFrom(from);

        assertThat(graph.together(ADA, EVE)).isFalse();
    }

    @Test
    void anOlderHeldPairThatAGoodKeyRepeatsIsHeldAgain() {
        eveIsAdasGuest();
        long from = graph.confirm(BAD, ADA, EVE);
        graph.link(GOOD, TestCluster.identifiers(EVE).getFirst().canonical().toString(), BROWSER);

        assertThat(revertFrom(from).rejudgedPairs()).isOne();

        assertThat(graph.together(ADA, EVE)).isFalse();
        assertThat(graph.held()).containsExactly(List.of(EVE, BROWSER));
    }

    @Test
    void aGoodKeysRightPairStaysAndIsJudgedOnce() {
        graph.link(GOOD, ADA, HERS);
        long from = graph.link(BAD, ADA, BROWSER);
        graph.link(GOOD, HERS, BROWSER);

        assertThat(revertFrom(from).stillConnected()).isOne();

        assertThat(graph.together(ADA, BROWSER)).isTrue();
        assertThat(revertFrom(from).rejudgedPairs()).isZero();
    }

    @Test
    void aWeldThatWasHeldForWhatItsCardGainedInABlockIsHeldAgain() {
        graph.confirm(GOOD, EVE, "card:1");
        graph.decide(GOOD, Op.BLOCK, EVE);
        graph.link(GOOD, ADA, HERS, "card:1");
        graph.decide(GOOD, Op.UNBLOCK, EVE);
        long from = graph.confirm(BAD, ADA, EVE);
        graph.link(GOOD, EVE, "card:1");

        revertFrom(from);

        assertThat(graph.together(ADA, EVE)).isFalse();
    }

    @Test
    void repairGivesNoLaterClaimWhatIsBeingJudged() {
        graph.link(GOOD, ADA, "card:1");
        long from = graph.link(BAD, ADA, HERS);
        graph.confirm(GOOD, "card:1", HERS);
        graph.link(GOOD, BOB, HERS);

        revertFrom(from);

        assertThat(graph.together(ADA, HERS)).isTrue();
    }

    @Test
    void noLinkBetweenTwoRequestsTakesWhatIsBeingJudged() {
        checkLinksBetweenRequests(0);
    }

    @Test
    void noLinkTakesWhatIsBeingJudgedAmongHundredsOfWelds() {
        checkLinksBetweenRequests(23);
    }

    @Test
    void noLinkTakesWhatIsBeingJudgedAmongThousandsOfWelds() {
        checkThatItWaitsForAPause(71, "");
    }

    @Test
    void norAmongHundredsWithLongIdentifiers() {
        checkThatItWaitsForAPause(25, "~".repeat(480));
    }

    @Test
    void norAmongFewerBehindAProxyThatTakesOnlySmallRequests() {
        graph.eventsPerRequest = 100;
        checkThatItWaitsForAPause(10, "");
    }

    private void checkThatItWaitsForAPause(int browsersOfEach, String padding) {
        graph.link(GOOD, "login:cy", "email:cy@gmail.com", BROWSER);
        graph.link(GOOD, EVE, BROWSER);
        long from = graph.confirm(BAD, "login:cy", EVE);
        graph.link(GOOD, EVE, BROWSER);
        weldBesideARival(browsersOfEach, padding);

        Reversal stopped = revertFrom(from);

        assertThat(graph.together(ADA, HERS)).isTrue();
        assertThat(graph.together("login:cy", EVE)).as("another profile's weld").isFalse();
        assertThat(stopped.isComplete()).isFalse();
        assertThat(stopped.needingPause()).singleElement().isIn(ADA, HERS);

        graph.betweenRequestsOfRevert = () -> {};
        Reversal finished = Reversal.carryOutWithSendersPaused(graph.plan(rangeFrom(from)), graph);

        assertThat(finished.isComplete()).isTrue();
        assertThat(finished.rejudgedPairs()).isGreaterThan(browsersOfEach * browsersOfEach);
        assertThat(graph.together(ADA, HERS)).isTrue();
    }

    private void checkLinksBetweenRequests(int browsersOfEach) {
        assertThat(revertFrom(weldBesideARival(browsersOfEach, "")).isComplete())
                .isTrue();

        assertThat(graph.together(ADA, HERS)).isTrue();
    }

    private long weldBesideARival(int browsersOfEach, String padding) {
        for (int i = 0; i < browsersOfEach; i++) {
            graph.link(GOOD, ADA, "cookie:a" + i + padding);
            graph.link(GOOD, HERS, "cookie:b" + i + padding);
        }
        graph.link(GOOD, ADA, "card:1");
        long from = graph.link(BAD, ADA, HERS);
        for (int i = 0; i < browsersOfEach * browsersOfEach; i++) {
            graph.link(GOOD, "cookie:a" + i / browsersOfEach + padding, "cookie:b" + i % browsersOfEach + padding);
        }
        graph.confirm(GOOD, "card:1", HERS);
        graph.betweenEventsOfRevert = () -> {};
        graph.betweenRequestsOfRevert = () -> graph.link(GOOD, BOB, HERS);
        return from;
    }

    @Test
    void theEndOfAnotherRangesRevertFinishesNoInterruptedOne() {
        checkInterruptedRunBeside(from -> {
            long other = graph.link(BAD, BOB, "cookie:c2");
            graph.revert(LogRange.ofPositions(other, other));
        });
    }

    @Test
    void norDoesThatOfAnotherKeys() {
        checkInterruptedRunBeside(from -> {
            graph.link(BAD + 1, BOB, "cookie:c2");
            graph.revert(rangeFrom(from).sentWith(new Origin(BAD + 1, 0).keyId()));
        });
    }

    private void checkInterruptedRunBeside(LongConsumer otherRevert) {
        eveIsAdasGuest();
        long from = graph.confirm(BAD, ADA, EVE);
        graph.link(GOOD, EVE, BROWSER);
        graph.sendOnlyTheUnlinks(rangeFrom(from));
        otherRevert.accept(from);

        revertFrom(from);

        assertThat(graph.together(ADA, EVE)).isFalse();
    }

    @Test
    void aWiderRangeFindsTheWeldsOfWhatItNewlyRetracts() {
        eveIsAdasGuest();
        long from = graph.confirm(BAD, ADA, EVE);
        graph.link(GOOD, EVE, BROWSER);
        revertFrom(graph.link(BAD, ADA, "cookie:stranger"));

        revertFrom(from);

        assertThat(graph.together(ADA, EVE)).isFalse();
    }

    @Test
    void aRunAfterAnUnblockFindsTheWeldThatWasAwayDuringTheFirst() {
        use(Edition.FOURTH);
        graph.link(GOOD, ADA, HERS, BROWSER);
        long from = graph.confirm(BAD, ADA, EVE);
        graph.link(GOOD, EVE, BROWSER);
        graph.decide(GOOD, Op.BLOCK, EVE);
        revertFrom(from);
        revertFrom(from);
        graph.decide(GOOD, Op.UNBLOCK, EVE);
        assertThat(graph.together(ADA, EVE)).isTrue();

        revertFrom(from);

        assertThat(graph.together(ADA, EVE)).isFalse();
    }

    @Test
    void aClaimThatCameBeforeTheWeldWins() {
        graph.betweenEventsOfRevert = () -> {};
        graph.betweenRequestsOfRevert = graph::repair;
        checkEarlierClaim();
    }

    @Test
    void aClaimThatCameBeforeTheWeldWinsThoughRepairDividesTheRequest() {
        checkEarlierClaim();
    }

    private void checkEarlierClaim() {
        graph.link(GOOD, ADA, "card:1");
        long from = graph.link(BAD, ADA, EVE);
        graph.link(GOOD, BOB, EVE);
        graph.confirm(GOOD, "card:1", EVE);

        revertFreeingClaims(from);

        assertThat(graph.together(BOB, EVE)).isTrue();
    }

    @Test
    void aConfirmedCardThatWasNeverBlockedStays() {
        checkConfirmedCard();
    }

    @Test
    void aConfirmedCardThatWasBlockedBeforeItsLinkStays() {
        graph.decide(GOOD, Op.BLOCK, "card:1");
        graph.decide(GOOD, Op.UNBLOCK, "card:1");
        checkConfirmedCard();
    }

    private void checkConfirmedCard() {
        graph.confirm(GOOD, ADA, HERS);
        graph.confirm(GOOD, EVE, "card:1");
        long from = graph.confirm(BAD, ADA, EVE);
        graph.confirm(GOOD, ADA, "card:1");

        revertFrom(from);

        assertThat(graph.together(ADA, "card:1")).isTrue();
    }

    @Test
    void anIntroductionThatTheRangeMadeFinalIsProvisionalAgain() {
        adaIsIntroduced();
        long from = graph.link(BAD, ADA, HERS);
        bothUseASecondBrowser();

        revertFrom(from);

        assertThat(revertFrom(from).rejudgedPairs()).isZero();
        checkThatTwoSharedBrowsersPartThem();
    }

    @Test
    void anIntroductionWhoseBrowserIsBlockedIsProvisionalAgain() {
        adaIsIntroduced();
        long from = graph.link(BAD, ADA, HERS);
        graph.decide(GOOD, Op.BLOCK, BROWSER);

        revertFrom(from);
        graph.decide(GOOD, Op.UNBLOCK, BROWSER);
        bothUseASecondBrowser();

        checkThatTwoSharedBrowsersPartThem();
    }

    @Test
    void soIsOneWhoseWrongPairWasUnlinkedByHand() {
        adaIsIntroduced();
        long from = graph.link(BAD, ADA, HERS);
        graph.decide(GOOD, Op.UNLINK, ADA, HERS);

        revertFrom(from);
        bothUseASecondBrowser();

        checkThatTwoSharedBrowsersPartThem();
    }

    private void bothUseASecondBrowser() {
        graph.link(GOOD, HERS, "cookie:c2");
        graph.link(GOOD, ADA, "cookie:c2");
    }

    private void checkThatTwoSharedBrowsersPartThem() {
        graph.link(GOOD, BOB, BROWSER);
        assertThat(graph.together(ADA, HERS)).isTrue();
        graph.link(GOOD, BOB, "cookie:c2");
        assertThat(graph.together(ADA, HERS)).isFalse();
    }

    @Test
    void aReleaseSinceIsNoWeld() {
        eveIsAdasGuest();
        long from = graph.confirm(BAD, ADA, EVE);
        graph.decide(GOOD, Op.RELEASE, EVE, BROWSER);

        revertFrom(from);

        assertThat(graph.together(ADA, EVE)).isTrue();
    }

    @Test
    void aWeldIsFoundAfterABlockHasCutTheWrongPair() {
        eveIsAdasGuest();
        graph.confirm(GOOD, ADA, "card:1");
        long from = graph.confirm(BAD, EVE, "card:1");
        graph.link(GOOD, EVE, BROWSER);
        graph.decide(GOOD, Op.BLOCK, "card:1");

        revertFrom(from);

        assertThat(graph.together(ADA, EVE)).isFalse();
    }

    @Test
    void anUnblockBringsNoWeldBack() {
        eveIsAdasGuest();
        long from = graph.confirm(BAD, ADA, EVE);
        graph.link(GOOD, EVE, BROWSER);
        graph.decide(GOOD, Op.BLOCK, EVE);

        revertFrom(from);
        graph.decide(GOOD, Op.UNBLOCK, EVE);

        assertThat(graph.together(ADA, EVE)).isFalse();
    }

    @ParameterizedTest
    @EnumSource(names = {"FOURTH", "FIFTH"})
    void aPairThatWasCutLongAgoAndThenHeldIsNotSpared(Edition edition) {
        use(edition);
        graph.link(GOOD, EVE, BROWSER);
        graph.decide(GOOD, Op.BLOCK, EVE);
        graph.link(GOOD, ADA, HERS, BROWSER);
        graph.decide(GOOD, Op.UNBLOCK, EVE);

        revertFrom(graph.confirm(BAD, ADA, EVE, BROWSER));

        assertThat(graph.together(ADA, EVE)).isFalse();
    }

    @ParameterizedTest
    @EnumSource(names = {"FOURTH", "FIFTH"})
    void aPartSparesNoPairThatWasAlwaysHeld(Edition edition) {
        use(edition);
        adaIsIntroduced();
        graph.link(GOOD, PHONE, BROWSER);
        long from = graph.link(BAD, EVE, BROWSER);
        graph.link(BAD, ADA, PHONE, BROWSER);

        Reversal done = revertFrom(from);

        assertThat(graph.together(ADA, PHONE)).isFalse();
        assertThat(done.doubts()).isEmpty();
    }

    @Test
    void halvesKeepWhatTheWholeKeeps() {
        checkHalves(graph::revert);
    }

    private void checkHalves(Consumer<LogRange> revertNewerHalf) {
        adaIsIntroduced();
        long first = graph.link(BAD, EVE, BROWSER);
        long last = graph.link(BAD, ADA, HERS, BROWSER);

        revertNewerHalf.accept(LogRange.ofPositions(last, last));
        assertThat(graph.together(ADA, HERS)).isFalse();
        graph.revert(LogRange.ofPositions(first, last - 1));

        assertThat(graph.linksOf(List.of(ADA))).containsOnly(Set.of(ADA, BROWSER), Set.of(HERS, BROWSER));
    }

    @ParameterizedTest
    @EnumSource(names = {"FOURTH", "FIFTH"})
    void anOlderPairThatTheRangeUnlinksAndLinksStays(Edition edition) {
        use(edition);
        graph.link(GOOD, ADA, HERS);
        long from = graph.decide(BAD, Op.UNLINK, ADA, HERS);
        graph.link(BAD, ADA, HERS);

        Reversal done = revertFrom(from);

        assertThat(graph.together(ADA, HERS)).isTrue();
        assertThat(done.doubts()).isEmpty();
    }

    @Test
    void anotherKeysUnlinkStays() {
        graph.link(GOOD, ADA, EVE);
        long from = graph.decide(GOOD, Op.UNLINK, ADA, EVE);
        graph.link(BAD, ADA, EVE);

        revertFrom(from);

        assertThat(graph.together(ADA, EVE)).isFalse();
    }

    @Test
    void aBlockJustAfterTheRangeIsNamed() {
        graph.link(GOOD, ADA, HERS);
        long last = giveHerEmailToOthers(19);
        graph.decide(GOOD, Op.BLOCK, "cookie:kiosk");

        assertThat(graph.plan(LogRange.ofPositions(2, last)).blocked()).containsExactly(HERS);
    }

    @Test
    void revertedPairsCountTowardsAHubOnlyIfTheyComeAgain() {
        graph.link(GOOD, ADA, HERS);
        graph.revert(LogRange.ofPositions(2, giveHerEmailToOthers(18)));

        graph.link(GOOD, "login:husband", HERS);
        assertThat(graph.together(ADA, HERS)).isTrue();

        giveHerEmailToOthers(18);
        assertThat(graph.together(ADA, HERS)).isFalse();
    }

    @Test
    void anIntroductionThatNeededAWrongPairIsUndone() {
        graph.link(GOOD, "card:1", BROWSER);
        long from = graph.link(BAD, ADA, "card:1");
        graph.link(GOOD, EVE, BROWSER);
        assertThat(graph.together("card:1", EVE)).isTrue();

        revertFrom(from);

        assertThat(graph.together("card:1", EVE)).isFalse();
    }

    @Test
    void aHeldPairThatTheRangeLinkedIsStillInDoubtAtItsNextLink() {
        graph.link(GOOD, ADA, HERS);
        graph.link(GOOD, ADA, EVE, "card:1");
        graph.decide(GOOD, Op.UNLINK, ADA, HERS);
        revertFrom(graph.confirm(BAD, EVE, "card:1"));

        graph.link(GOOD, EVE, "card:1");

        assertThat(graph.together(ADA, EVE)).isFalse();
    }

    @Test
    void halvesOfTheFourthEditionDoToo() {
        use(Edition.FOURTH);
        checkHalves(graph::sendOnlyTheUnlinks);
    }

    @Test
    void anOlderPairIsNamedIfTheFourthEditionsLogNoLongerHasItsLink() {
        use(Edition.FOURTH);
        adaIsIntroduced();
        graph.keptFrom = graph.link(BAD, EVE, BROWSER);
        long last = graph.link(BAD, ADA, HERS, BROWSER);

        assertThat(graph.plan(LogRange.ofPositions(graph.keptFrom, last)).doubts())
                .containsExactly(List.of(HERS, BROWSER));
        graph.sendOnlyTheUnlinks(LogRange.ofPositions(last, last));
        assertThat(graph.revert(LogRange.ofPositions(graph.keptFrom, last - 1)).doubts())
                .containsExactly(List.of(HERS, BROWSER));
    }

    @Test
    void soIsOneThatTheRangeUnlinksAndLinks() {
        use(Edition.FOURTH);
        graph.link(GOOD, ADA, HERS);
        graph.keptFrom = graph.decide(BAD, Op.UNLINK, ADA, HERS);
        graph.link(BAD, ADA, HERS);

        assertThat(revertFrom(graph.keptFrom).doubts()).hasSize(1);
        assertThat(graph.together(ADA, HERS)).isFalse();
    }

    @Test
    void aLaterClaimGetsWhatTheWeldLoses() {
        eveIsAdasGuest();
        long from = graph.confirm(BAD, ADA, EVE);
        graph.link(GOOD, EVE, BROWSER);
        graph.link(GOOD, BOB, EVE);

        revertFreeingClaims(from);

        assertThat(graph.together(BOB, EVE)).isTrue();
    }

    @Test
    void aWeldOfTheFourthEditionGoesOnceTheTenantIsUpgraded() {
        use(Edition.FOURTH);
        graph.link(GOOD, ADA, HERS, BROWSER);
        long from = graph.confirm(BAD, ADA, EVE);
        graph.link(GOOD, EVE, BROWSER);
        graph.upgrade();

        revertFrom(from);

        assertThat(graph.together(ADA, EVE)).isFalse();
    }

    private long giveHerEmailToOthers(int logins) {
        return IntStream.range(0, logins)
                .mapToLong(i -> graph.link(BAD, "login:u" + i, HERS))
                .max()
                .orElseThrow();
    }

    private void use(Edition edition) {
        graph.close();
        graph = new RevertedGraph(edition);
    }

    private void eveIsAdasGuest() {
        graph.link(GOOD, ADA, HERS, BROWSER);
        graph.link(GOOD, EVE, BROWSER);
    }

    private void adaIsIntroduced() {
        graph.link(GOOD, ADA, BROWSER);
        graph.link(GOOD, HERS, BROWSER);
    }
}
