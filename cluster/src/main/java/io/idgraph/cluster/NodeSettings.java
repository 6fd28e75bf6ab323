package io.idgraph.cluster;

import io.idgraph.cluster.shard.ShardSettings;
import io.idgraph.control.api.ControlSettings;
import io.idgraph.replication.ReplicationSettings;

/** The sizes and times of each of a node's layers. */
public record NodeSettings(ReplicationSettings replication, ControlSettings control, ShardSettings shards) {
    public static NodeSettings defaults() {
        return new NodeSettings(ReplicationSettings.defaults(), ControlSettings.defaults(), ShardSettings.defaults());
    }

    public NodeSettings withSyncIntervalMillis(long millis) {
        return new NodeSettings(replication.withSyncIntervalMillis(millis), control, shards);
    }

    public NodeSettings withControl(ControlSettings changed) {
        return new NodeSettings(replication, changed, shards);
    }

    public NodeSettings withEventsKept(long events) {
        return new NodeSettings(replication, control, shards.withEventsKept(events));
    }
}
