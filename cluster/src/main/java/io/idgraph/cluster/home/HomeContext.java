package io.idgraph.cluster.home;

import io.idgraph.cluster.call.GroupCalls;
import io.idgraph.cluster.control.Directory;
import io.idgraph.cluster.read.Questions;
import io.idgraph.cluster.shard.ShardSettings;
import io.idgraph.platform.Loop;

/** What all the tenants led from this node share. */
public record HomeContext(
        Loop loop,
        ShardSettings settings,
        GroupCalls groups,
        Questions questions,
        Directory directory,
        Capacity capacity,
        Helpers helpers) {
    private static final long STEP_MILLIS_MAX = 5_000;

    /** The deadline for calls to other shards that start now. */
    long deadline() {
        return loop.millis() + STEP_MILLIS_MAX;
    }
}
