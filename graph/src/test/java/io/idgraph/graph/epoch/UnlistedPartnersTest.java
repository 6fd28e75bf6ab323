package io.idgraph.graph.epoch;

import static io.idgraph.graph.rules.LocalTenant.event;
import static io.idgraph.graph.rules.LocalTenant.link;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.placement.Placement;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.graph.rules.LocalTenant;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class UnlistedPartnersTest {
    private static final String TABLET = "device:tablet";

    @Test
    @ExpectedToFail(
            value = "only a walk of all pairs finds partners that the third edition dropped",
            withExceptions = AssertionError.class)
    void anErasureTakesNoMoreRoundsInALargerTenant() {
        assertThat(roundsToErase(50_000)).isEqualTo(roundsToErase(0));
    }

    private static int roundsToErase(int otherPairs) {
        var tenant = new LocalTenant();
        tenant.home.changePolicy(PolicyChange.NONE.underThirdEdition());
        tenant.apply(event(Op.BLOCK, "b", 0, TABLET));
        IntStream.range(0, 900).forEach(i -> tenant.apply(link(1, TABLET, "cookie:~visitor-number-" + i)));
        tenant.home.changePolicy(PolicyChange.upgrade(2));
        IntStream.range(0, otherPairs).forEach(i -> tenant.apply(link(3, "login:a" + i, "login:b" + i)));
        var erasure = EventBatch.of(List.of(event(Op.ERASE, "e", 4, TABLET)));
        var planner =
                new ErasurePlanner(tenant.home, Placement.single(1), List.of(erasure), ErasurePlanner.HELD_PAIRS_MAX);
        int rounds = 0;
        for (var round = planner.nextRound(); !round.isEmpty(); round = planner.nextRound()) {
            round.forEach((shard, question) ->
                    planner.answer(shard, tenant.home.position(), EpochResponder.answer(tenant.slice, question)));
            rounds++;
        }
        tenant.close();
        return rounds;
    }
}
