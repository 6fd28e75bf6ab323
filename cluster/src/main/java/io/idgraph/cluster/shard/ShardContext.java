package io.idgraph.cluster.shard;

import io.idgraph.cluster.history.ScratchFile;
import io.idgraph.cluster.write.request.RecentResults;
import io.idgraph.control.api.ClusterLevel;
import io.idgraph.graph.table.Memory;
import io.idgraph.platform.GroupCommit;
import io.idgraph.platform.Loop;

/** What all the shard replicas of a node share. */
public record ShardContext(
        Loop loop,
        GroupCommit beat,
        ShardSettings settings,
        Memory memory,
        ScratchFile scratch,
        WorkScheduler scheduler,
        RecentResults recentResults,
        ClusterLevel level) {}
