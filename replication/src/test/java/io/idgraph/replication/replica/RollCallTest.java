package io.idgraph.replication.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.replication.model.CommitPoint;
import io.idgraph.replication.model.Doubt;
import io.idgraph.replication.model.EntryId;
import io.idgraph.replication.model.Membership;
import io.idgraph.replication.model.ReplicaState;
import java.util.List;
import org.junit.jupiter.api.Test;

class RollCallTest {
    private static final Membership MEMBERS = new Membership(List.of("a", "b", "c"), List.of("d"));
    private static final ReplicaState EMPTY =
            new ReplicaState(0, EntryId.NONE, Membership.NONE, CommitPoint.NONE, Doubt.LOST);

    @Test
    void aLearnersLongerLogIsNoFloor() {
        RollCall call = new RollCall("a", 1);
        call.answered("b", holding(10));
        call.answered("c", holding(11));
        call.answered("d", holding(12));

        assertThat(call.isComplete(EMPTY, false)).isTrue();
        assertThat(call.bestOfVoters(EMPTY).last().index()).isEqualTo(11);
    }

    @Test
    void anEmptyLearnerNeedsOnlyAMajority() {
        RollCall call = new RollCall("d", 1);
        call.answered("a", holding(10));
        assertThat(call.isComplete(EMPTY, true)).isFalse();

        call.answered("b", holding(10));
        assertThat(call.isComplete(EMPTY, false)).isTrue();
    }

    @Test
    void aRestartedVoterWaitsBrieflyForTheThirdWitness() {
        RollCall call = new RollCall("a", 1);
        assertThat(call.isComplete(holding(10), true)).isFalse();

        call.answered("b", holding(10));
        assertThat(call.isComplete(holding(10), false)).isFalse();
        assertThat(call.isComplete(holding(10), true)).isTrue();
    }

    private static ReplicaState holding(long lastIndex) {
        return new ReplicaState(
                1, new EntryId(1, lastIndex), MEMBERS, new CommitPoint(new EntryId(1, 5), MEMBERS), Doubt.NONE);
    }
}
