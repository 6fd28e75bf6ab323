package io.idgraph.replication.recovery;

import io.idgraph.replication.checkpoint.Checkpoints;
import io.idgraph.replication.model.Entry;
import java.util.List;
import java.util.function.Consumer;

/** What recovery needs from its replica. */
public interface RecoveryOwner {
    AppliedState applied();

    Checkpoints checkpoints();

    boolean isRaftLeader();

    /** Runs Raft afresh, if the replica is proven. */
    void restartRaft();

    void stopRaft();

    /** Soon gets the entries of a replica that has left out of the node's log, where no purge would look for them. */
    void scrubLog();

    /** Hands over the entries after one index and up to another: at once, later, or never if they are damaged. */
    void readRun(long previous, long last, Consumer<List<Entry>> then);
}
