package io.idgraph.backup.schedule;

import io.idgraph.cluster.api.BackupService;
import io.idgraph.cluster.epoch.LeaderContext;
import io.idgraph.cluster.shard.Shards;
import io.idgraph.platform.Problem;
import io.idgraph.replication.Replicas;
import io.idgraph.rpc.Calls;
import java.util.List;
import java.util.stream.Stream;

/** One node's parts of this package, put together and started. */
public final class Backups {
    private final BackupLeader leader;
    private final DoubtedShards doubts;
    private final BackupService service;

    public Backups(BackupContext context, Calls calls, Replicas replicas, Shards shards, LeaderContext homes) {
        new HomeLogs(shards).serve(calls);
        leader = new BackupLeader(context, replicas);
        leader.start(calls);
        doubts = new DoubtedShards(context, shards, homes);
        doubts.start();
        service = new BackupRequests(context, calls);
    }

    public BackupService service() {
        return service;
    }

    public List<Problem> problems() {
        return Stream.concat(leader.problems().stream(), doubts.problems().stream())
                .toList();
    }

    /** The operator's word that these nodes' disks have not gone back. */
    public void vouch(List<String> nodes) {
        doubts.vouch(nodes);
    }
}
