package io.idgraph.node;

import io.idgraph.cluster.shard.ShardSettings;
import io.idgraph.control.api.ControlSettings;
import io.idgraph.platform.GroupCommit;
import io.idgraph.replication.ReplicationSettings;

/** The sizes and times of each of a node's layers. */
public record NodeSettings(
        ReplicationSettings replication, ControlSettings control, ShardSettings shards, GroupCommit.Settings beat) {
    public static NodeSettings defaults() {
        return new NodeSettings(
                ReplicationSettings.defaults(),
                ControlSettings.defaults(),
                ShardSettings.defaults(),
                GroupCommit.Settings.DEFAULT);
    }

    public NodeSettings withSyncIntervalMillis(long millis) {
        return new NodeSettings(replication.withSyncIntervalMillis(millis), control, shards, beat);
    }

    public NodeSettings withLongestBeatMillis(long millis) {
        return new NodeSettings(
                replication, control, shards, new GroupCommit.Settings(millis, beat.calmWritesPerSecond()));
    }

    public NodeSettings withTrustedDisk() {
        return new NodeSettings(replication.withTrustedDisk(), control, shards, beat);
    }

    public NodeSettings withControl(ControlSettings changed) {
        return new NodeSettings(replication, changed, shards, beat);
    }

    public NodeSettings withCopiedProfileSizeMax(int members) {
        return new NodeSettings(replication, control, shards.withCopiedProfileSizeMax(members), beat);
    }

    /** The changes and the effective log keep their hours. */
    public NodeSettings withLogOf(long events) {
        return new NodeSettings(replication, control, shards.withHistory(events, shards.coldHours()), beat);
    }

    public NodeSettings withEventsKept(long events) {
        return new NodeSettings(replication, control, shards.withEventsKept(events), beat);
    }

    /** All the loops that get the result share one disk. */
    public NodeSettings withSharedDisk() {
        return new NodeSettings(replication.withSharedDisk(), control, shards, beat);
    }
}
