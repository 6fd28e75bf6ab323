package io.idgraph.cluster.epoch;

import io.idgraph.cluster.admission.Capacity;
import io.idgraph.cluster.shard.ShardSettings;
import io.idgraph.cluster.slice.SliceQuestions;
import io.idgraph.control.api.Directory;
import io.idgraph.platform.GroupCommit;
import io.idgraph.platform.Loop;
import io.idgraph.rpc.GroupCalls;

/** What all the tenants led from this node share. */
public record LeaderContext(
        Loop loop,
        GroupCommit beat,
        ShardSettings settings,
        GroupCalls groups,
        SliceQuestions questions,
        Directory directory,
        Capacity capacity,
        Helpers helpers,
        EpochCounts counts) {
    private static final long STEP_MILLIS_MAX = 5_000;

    /** The deadline for calls to other shards that start now. */
    public long deadline() {
        return loop.millis() + STEP_MILLIS_MAX;
    }
}
