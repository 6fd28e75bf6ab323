package io.idgraph.replication.recovery;

import io.idgraph.replication.checkpoint.Checkpoints;
import java.io.IOException;

/** What recovery needs from its replica. */
public interface RecoveryOwner {
    AppliedState applied();

    Checkpoints checkpoints();

    boolean isRaftLeader();

    /** Runs Raft afresh, if the replica is proven. */
    void restartRaft();

    void stopRaft();

    void entryUnreadable(long index, IOException cause);
}
