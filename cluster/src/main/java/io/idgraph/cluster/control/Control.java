package io.idgraph.cluster.control;

import io.idgraph.cluster.call.Calls;
import io.idgraph.cluster.call.GroupCalls;
import io.idgraph.platform.Platform;
import io.idgraph.replication.Replicas;
import io.idgraph.replication.StateMachine;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** One node's part in membership, placement, tenant names and keys. Only the signatures are in place so far. */
public final class Control {
    /** The control group's ID. Shards are the groups from 1 up. */
    public static final int GROUP = 0;

    public Control(
            Platform platform, Calls calls, NodeInfo self, Map<String, String> seeds, ControlSettings settings) {}

    public StateMachine newMachine() {
        throw new UnsupportedOperationException();
    }

    public void start(Replicas replicas, GroupCalls groupCalls, Supplier<List<ShardLoad>> loads) {
        throw new UnsupportedOperationException();
    }

    public Directory directory() {
        throw new UnsupportedOperationException();
    }

    public Administration administration() {
        throw new UnsupportedOperationException();
    }

    public boolean isReady() {
        return false;
    }
}
