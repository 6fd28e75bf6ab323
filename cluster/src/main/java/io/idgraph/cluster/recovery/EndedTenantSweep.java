package io.idgraph.cluster.recovery;

import io.idgraph.cluster.shard.Command;
import io.idgraph.cluster.shard.Shard;
import io.idgraph.cluster.shard.Shards;
import io.idgraph.cluster.shard.TenantReplica;
import io.idgraph.control.api.Directory;
import io.idgraph.platform.Loop;
import io.idgraph.rpc.Futures;
import io.idgraph.wire.ByteWriter;
import java.util.List;

/**
 * Frees what the shards that this node leads hold of tenants that have been deleted or replaced. It goes by what a
 * shard has, not by the tenant's placement, so it also finds former homes, half-done moves and late arrivals.
 */
public final class EndedTenantSweep {
    private static final long PERIOD_MILLIS = 250;
    /** While the directory stands still, only a new leader or a late command can bring work. */
    private static final int PERIODS_PER_IDLE_SWEEP = 12;

    private final Directory directory;
    private final Shards shards;
    private long sweptVersion;
    private int periods;

    public EndedTenantSweep(Directory directory, Shards shards) {
        this.directory = directory;
        this.shards = shards;
    }

    public void start(Loop loop) {
        loop.every(PERIOD_MILLIS, () -> {
            if (++periods % PERIODS_PER_IDLE_SWEEP == 0 || directory.version() != sweptVersion) {
                sweptVersion = directory.version();
                shards.all().stream()
                        .filter(shard -> shard.group().isLeader())
                        .toList()
                        .forEach(this::sweep);
            }
        });
    }

    private void sweep(Shard shard) {
        List<Command> drops = shard.tenants().stream()
                .map(TenantReplica::ref)
                .filter(tenant -> directory.hasEnded(tenant.id()))
                .map(tenant -> Command.of(Command.Kind.DROP, tenant, new ByteWriter()))
                .toList();
        drops.forEach(drop -> Futures.detach(Futures.attempt(() -> shard.propose(drop))));
    }
}
