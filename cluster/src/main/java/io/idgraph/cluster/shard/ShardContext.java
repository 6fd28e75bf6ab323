package io.idgraph.cluster.shard;

import io.idgraph.cluster.history.ScratchFile;
import io.idgraph.cluster.request.RecentOutcomes;
import io.idgraph.graph.table.Memory;
import io.idgraph.platform.Loop;

/** What all the shard replicas of a node share. */
public record ShardContext(
        Loop loop,
        ShardSettings settings,
        Memory memory,
        ScratchFile scratch,
        WorkScheduler scheduler,
        RecentOutcomes recentOutcomes) {}
