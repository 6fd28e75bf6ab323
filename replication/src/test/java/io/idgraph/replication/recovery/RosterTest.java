package io.idgraph.replication.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.replication.Hint;
import io.idgraph.replication.model.CommitPoint;
import io.idgraph.replication.model.EntryId;
import io.idgraph.replication.model.Membership;
import io.idgraph.replication.model.ReplicaState;
import io.idgraph.replication.model.Trust;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class RosterTest {
    private static final Membership ABC = new Membership(List.of("a", "b", "c"), List.of());
    private static final Membership LEARNING = ABC.withLearner("d");
    private static final ReplicaState EMPTY =
            new ReplicaState(0, EntryId.NONE, Membership.NONE, CommitPoint.NONE, Trust.LOST, false, false, false, null);

    private final NavigableMap<String, ReplicaState> states = new TreeMap<>();
    private final Roster roster = new Roster(states, Hint.NONE);

    @Test
    void aVoterWaitsForTheLearnerAndTakesItsLongerLog() {
        states.putAll(Map.of("a", EMPTY, "b", follower(10, LEARNING, LEARNING), "c", follower(11, LEARNING, LEARNING)));
        assertThat(roster.coversPromisesOf("a")).isFalse();

        states.put("d", follower(12, LEARNING, LEARNING));

        assertThat(roster.coversPromisesOf("a")).isTrue();
        assertThat(roster.bestLog().index()).isEqualTo(12);
    }

    @Test
    void aLearnerNeedsAProvenMajorityWithTheLeaderOfTheHighestTerm() {
        states.putAll(Map.of("d", EMPTY, "b", follower(10, LEARNING, LEARNING), "c", follower(10, LEARNING, LEARNING)));
        assertThat(roster.coversPromisesOf("d")).as("without the leader").isFalse();

        states.put("b", state(1, 10, LEARNING, LEARNING, Trust.PROVEN, true));
        assertThat(roster.coversPromisesOf("d")).isTrue();

        states.put("c", state(2, 10, LEARNING, LEARNING, Trust.PROVEN, false));
        assertThat(roster.coversPromisesOf("d")).as("with a deposed leader").isFalse();

        states.put("c", state(1, 10, LEARNING, LEARNING, Trust.UNPROVEN, false));
        assertThat(roster.coversPromisesOf("d")).as("with an unproven voter").isFalse();
    }

    @Test
    void theMembersAreNotThoseOfTheReplicasOwnOldList() {
        Membership four = LEARNING.promoting("d");
        states.put("a", state(1, 5, ABC, ABC, Trust.UNPROVEN, false));
        states.putAll(Map.of("b", follower(10, four, four), "c", follower(5, ABC, ABC)));

        assertThat(roster.absent()).containsExactly("d");
        assertThat(roster.coversPromisesOf("a")).isFalse();
    }

    @Test
    void aVoterWhoseRemovalIsNotCommittedIsStillAsked() {
        states.putAll(Map.of("a", EMPTY, "b", follower(10, ABC.without("c"), ABC)));

        assertThat(roster.absent()).containsExactly("c");
        assertThat(roster.coversPromisesOf("a")).isFalse();
    }

    @Test
    void aLeftoverDoesNotReopenPastTheSilentHeirOfALaterGeneration() {
        ABC.voters().forEach(node -> states.put(node, follower(10, ABC, ABC)));
        var restart = new Hint(1_000, 0, List.of("d", "b", "c"), List.of());
        var survivors = new Survivors(new Roster(states, restart));

        assertThat(survivors.canReopenWithout(List.of())).isFalse();
        assertThat(survivors.canReopenWithout(List.of("d"))).isTrue();
    }

    private static ReplicaState follower(long lastIndex, Membership newest, Membership committed) {
        return state(1, lastIndex, newest, committed, Trust.PROVEN, false);
    }

    private static ReplicaState state(
            int term, long lastIndex, Membership newest, Membership committed, Trust trust, boolean isLeader) {
        var commitPoint = new CommitPoint(new EntryId(1, lastIndex - 1), committed);
        return new ReplicaState(
                term, new EntryId(1, lastIndex), newest, commitPoint, trust, true, isLeader, false, null);
    }
}
