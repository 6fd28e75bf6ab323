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
import org.junit.jupiter.params.provider.ValueSource;

/** Which confirmations a revert takes back, and what a second run of it leaves alone. */
class RevertConfirmationsTest extends RevertStory {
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
}
