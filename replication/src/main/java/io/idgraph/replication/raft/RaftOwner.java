package io.idgraph.replication.raft;

import io.idgraph.replication.model.Entry;
import io.idgraph.replication.model.Message;
import io.idgraph.replication.model.RecoveryMarker;
import java.util.List;
import java.util.function.Consumer;

/** What a {@link RaftCore} needs from its replica. */
public interface RaftOwner {
    void send(String node, Message message);

    /** Whether this replica could do a leader's work if it won. */
    boolean isFitToLead();

    /** Whether it could pass its log on if it won, however much of that it has yet to apply. */
    boolean isFitToRelay();

    RecoveryMarker newDoubt();

    /** Whether the disk has room for the leader's proposals. */
    boolean takesProposals();

    /** Whether a follower has answered this leader lately. */
    boolean isAnswering(String follower);

    /** Whether a follower has told this leader that it is about to stop. */
    boolean isRetiring(String follower);

    /** The role, the log or the commit index may have changed. Never called from inside MicroRaft. */
    void raftChanged();

    /** The leader no longer has the entries that this replica lacks. */
    void needsCheckpoint(String leader, long minIndex);

    /** Hands over the entries after one index and up to another: at once, later, or never if they are damaged. */
    void readRun(long previous, long last, Consumer<List<Entry>> then);
}
