package io.idgraph.cluster.shard;

import io.idgraph.cluster.history.HistoryContext;
import io.idgraph.cluster.request.RecentResults;
import io.idgraph.graph.table.Memory;
import io.idgraph.platform.Beat;
import io.idgraph.platform.Loop;
import io.idgraph.replication.log.Attachments;

/** What all the shard replicas of a node share. */
public record ShardContext(
        Loop loop,
        Beat beat,
        ShardSettings settings,
        Memory memory,
        Attachments attachments,
        WorkScheduler scheduler,
        RecentResults recentResults) {
    HistoryContext ofHistories(int shard, Runnable onDamage) {
        return new HistoryContext(loop, attachments, shard, settings.eventsKept(), 2 * settings.chunkBytes(), onDamage);
    }
}
