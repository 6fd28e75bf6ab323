package io.idgraph.cluster.shard;

import io.idgraph.cluster.transfer.Snapshots;
import io.idgraph.control.api.ClusterLevel;
import io.idgraph.control.api.Levels;
import io.idgraph.replication.StateMachine.Snapshot;
import io.idgraph.rpc.Futures;
import java.util.List;

/**
 * The level at which a shard writes its log and checkpoints. Nodes hear of a new level at different times, so a replica
 * switches only where the log says so.
 */
final class ShardLevel {
    private final ClusterLevel ofCluster;
    private final Runnable onFirstRaise;
    private int level = Levels.FIRST;
    private boolean isRising;

    ShardLevel(ClusterLevel ofCluster, Runnable onFirstRaise) {
        this.onFirstRaise = onFirstRaise;
        this.ofCluster = ofCluster;
    }

    int current() {
        return level;
    }

    /** For the leader. */
    void raiseIfBehind(Proposer proposer) {
        int wanted = ofCluster.current();
        if (wanted > level && !isRising) {
            isRising = true;
            Futures.whenDone(
                    proposer.propose(
                            1 + Integer.BYTES, out -> out.u8(Command.SET_LEVEL).i32(wanted)),
                    (_, _) -> isRising = false);
        }
    }

    /** A release that is too old stops here, before it reads what follows in the log or the checkpoint. */
    void reach(int stored) {
        ofCluster.reach(stored);
        boolean isFirstRaise = level == Levels.FIRST && stored > level;
        level = Math.max(level, stored);
        if (isFirstRaise) {
            onFirstRaise.run();
        }
    }

    /** What a checkpoint begins with. */
    List<Snapshot> firstParts() {
        return level == Levels.FIRST
                ? List.of()
                : List.of(Snapshots.of(Section.LEVEL.label().i32(level)));
    }
}
