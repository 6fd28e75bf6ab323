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
    @CsvSource({"a, a~1 b c", "b, a~1 b c", "a, a~1 b~1 c~1", "c, a~1 b d"})
    void aMoveWithinANodeNeverGivesItTwoVotesNorLeavesOneVoter(String firstLeader, String wish) {
        assertThat(carryOut(firstLeader, List.of(wish.split(" ")), "")).containsExactlyInAnyOrder(wish.split(" "));
    }

    @Test
    void aFailedVoterIsReplacedBeforeAMoveWithinANode() {
        assertThat(carryOut("b", List.of("a~1", "b", "d"), "c")).containsExactlyInAnyOrder("a~1", "b", "d");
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
                    .hasSizeGreaterThan(1);
            assertThat(members.voters()).contains(leader);
        }
        throw new AssertionError("the move does not end: " + members);
    }
}
