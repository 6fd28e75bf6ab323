package io.idgraph.replication.checkpoint;

import io.idgraph.replication.StateMachine;
import io.idgraph.replication.model.CommitPoint;
import org.jspecify.annotations.Nullable;

/** What {@link Checkpoints} needs from its replica. */
public interface CheckpointOwner {
    /** The state machine, if it is loaded and holds only committed entries. */
    @Nullable
    StateMachine committedState();

    /** The last entry that the state machine has applied. */
    CommitPoint appliedPosition();

    /** A checkpoint has been {@linkplain Checkpoints#isOpening opened}. */
    void resumeApplying();

    /** The node believed to lead. */
    @Nullable
    String leader();

    /** The least that any follower still in touch has of this leader's log. */
    long slowestMatchIndex();

    /** A fetched checkpoint is now durable. */
    void install(CommitPoint position, long bytes);
}
