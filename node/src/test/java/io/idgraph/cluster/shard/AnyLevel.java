package io.idgraph.cluster.shard;

import io.idgraph.control.api.ClusterLevel;
import io.idgraph.control.api.Levels;

/** For a shard without a node. */
final class AnyLevel implements ClusterLevel {
    @Override
    public int current() {
        return Levels.SECOND;
    }

    @Override
    public void reach(int level) {}
}
