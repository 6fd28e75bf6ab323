package io.idgraph.replication.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.platform.LoopIds;
import io.idgraph.replication.model.Membership;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReconcilerTest {
    @ParameterizedTest
    @CsvSource({"a, a~1 b c, a b c", "b, a~1 b c, a b c", "a, a~1 b~1 c~1, a b c", "c, a~1 b d, a~1 b d"})
    void aWishForAMoveWithinANodeNeverGivesItTwoVotesNorLeavesTwoVoters(String firstLeader, String wish, String end) {
        assertThat(carryOut(firstLeader, List.of(wish.split(" ")), "")).containsExactlyInAnyOrder(end.split(" "));
    }

    @Test
    void aFailedVoterIsReplacedDespiteSuchAWish() {
        assertThat(carryOut("b", List.of("a~1", "b", "d"), "c")).containsExactlyInAnyOrder("a", "b", "d");
    }

    @Test
    void suchAMoveOfAnEarlierReleaseIsUndoneOrFinished() {
        List<String> wanted = List.of("a~1", "b", "c");
        var begun = new Membership(List.of("a", "b", "c"), List.of("a~1"));

        assertThat(Reconciler.next(begun, "b", wanted, _ -> true, _ -> false))
                .isEqualTo(new Reconciler.Change(begun.without("a~1")));
        assertThat(Reconciler.next(begun.without("a"), "b", wanted, _ -> true, _ -> false))
                .isEqualTo(new Reconciler.Change(begun.without("a").promoting("a~1")));
    }

    @Test
    void aMoveWithinANodeWaitsWhileAnotherVoterIsAway() {
        assertThat(carryOut("b", List.of("a~1", "b", "c"), "c")).containsExactly("a", "b", "c");
    }

    private static List<String> carryOut(String firstLeader, List<String> wanted, String failed) {
        var members = new Membership(List.of("a", "b", "c"), List.of());
        String leader = firstLeader;
        for (int steps = 0; steps < 20; steps++) {
            switch (Reconciler.next(members, leader, wanted, node -> !node.equals(failed), failed::equals)) {
                case Reconciler.Change(Membership next) -> members = next;
                case Reconciler.HandOver(String voter) -> leader = voter;
                case null -> {
                    return members.voters();
                }
            }
            assertThat(LoopIds.nodesOf(members.voters()))
                    .hasSameSizeAs(members.voters())
                    .hasSizeGreaterThan(failed.isEmpty() ? 2 : 1);
            assertThat(members.voters()).contains(leader);
        }
        throw new AssertionError("the move does not end: " + members);
    }
}
