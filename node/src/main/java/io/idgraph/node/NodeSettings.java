package io.idgraph.node;

import io.idgraph.cluster.audit.Audit;
import io.idgraph.cluster.shard.ShardSettings;
import io.idgraph.control.api.ControlSettings;
import io.idgraph.platform.GroupCommit;
import io.idgraph.replication.ReplicationSettings;

/** The sizes and times of each of a node's layers. */
public record NodeSettings(
        ReplicationSettings replication,
        ControlSettings control,
        ShardSettings shards,
        GroupCommit.Settings beat,
        long auditBytes) {
    public NodeSettings {
        if (auditBytes < Audit.BYTES_MIN) {
            throw new IllegalArgumentException("the audit needs at least 1 MiB");
        }
    }

    public NodeSettings(
            ReplicationSettings replication, ControlSettings control, ShardSettings shards, GroupCommit.Settings beat) {
        this(replication, control, shards, beat, Audit.DEFAULT_BYTES);
    }

    public static NodeSettings defaults() {
        return new NodeSettings(
                ReplicationSettings.defaults(),
                ControlSettings.defaults(),
                ShardSettings.defaults(),
                GroupCommit.Settings.DEFAULT);
    }

    public NodeSettings withAuditBytes(long bytes) {
        return new NodeSettings(replication, control, shards, beat, bytes);
    }

    public NodeSettings withSyncIntervalMillis(long millis) {
        return new NodeSettings(replication.withSyncIntervalMillis(millis), control, shards, beat, auditBytes);
    }

    public NodeSettings withLongestBeatMillis(long millis) {
        return new NodeSettings(
                replication, control, shards, new GroupCommit.Settings(millis, beat.calmWritesPerSecond()), auditBytes);
    }

    public NodeSettings withTrustedDisk() {
        return new NodeSettings(replication.withTrustedDisk(), control, shards, beat, auditBytes);
    }

    public NodeSettings withControl(ControlSettings changed) {
        return new NodeSettings(replication, changed, shards, beat, auditBytes);
    }

    public NodeSettings withCopiedProfileSizeMax(int members) {
        return new NodeSettings(replication, control, shards.withCopiedProfileSizeMax(members), beat, auditBytes);
    }

    /** The changes and the effective log keep their hours. */
    public NodeSettings withLogOf(long events) {
        return new NodeSettings(replication, control, shards.withHistory(events, shards.coldHours()), beat, auditBytes);
    }

    public NodeSettings withEventsKept(long events) {
        return new NodeSettings(replication, control, shards.withEventsKept(events), beat, auditBytes);
    }

    /** All the loops that get the result share one disk. */
    public NodeSettings withSharedDisk() {
        return new NodeSettings(replication.withSharedDisk(), control, shards, beat, auditBytes);
    }
}
