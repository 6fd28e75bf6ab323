package io.idgraph.cluster.backup;

import io.idgraph.cluster.api.BackupService;
import io.idgraph.cluster.shard.Shards;
import io.idgraph.platform.Problem;
import io.idgraph.replication.Replicas;
import io.idgraph.rpc.Calls;
import java.util.List;

/** One node's parts of this package, put together and started. */
public final class Backups {
    private final BackupLeader leader;
    private final BackupService service;

    public Backups(BackupContext context, Calls calls, Replicas replicas, Shards shards) {
        new HomeLogs(shards).serve(calls);
        leader = new BackupLeader(context, replicas);
        leader.start(calls);
        service = new BackupRequests(context, calls);
    }

    public BackupService service() {
        return service;
    }

    public List<Problem> problems() {
        return leader.problems();
    }
}
