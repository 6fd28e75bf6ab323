package io.idgraph.cluster.home;

import io.idgraph.cluster.epoch.ChunkSender;
import io.idgraph.cluster.epoch.LeaderContext;
import io.idgraph.cluster.shard.Command;
import io.idgraph.cluster.shard.Commands.Forget;
import io.idgraph.cluster.shard.Shard;
import io.idgraph.cluster.shard.TenantReplica;
import io.idgraph.cluster.state.EpochHeader;
import io.idgraph.cluster.state.HomeReplica;
import io.idgraph.control.api.Feature;
import io.idgraph.rpc.Method;
import io.idgraph.wire.ByteWriter;
import java.util.concurrent.CompletableFuture;

/** Moves a tenant's home to another shard. Its slices stay where they are, so there is little to send. */
record Handover(LeaderContext context, Shard shard, TenantReplica tenant) {
    /** Stops the home here for good. The last epoch must have been delivered. */
    CompletableFuture<?> stop(HomeReplica home, int successor) {
        var header = EpochHeader.after(home.view()).moving(shard.id(), successor);
        return shard.propose(Command.of(Command.Kind.HAND_OVER, tenant.ref(), header.writeTo(new ByteWriter())));
    }

    /** Sends the stopped home to its successor, and then frees it. Any later leader may do this again. */
    CompletableFuture<?> send(HomeReplica leaving) {
        int move = leaving.moves();
        var sender = new ChunkSender(context, tenant.ref(), tenant.ownership().successor(), Method.ADOPT_HOME, move);
        var adopted = Feature.HOME_CHUNKS_AHEAD.isOnAt(shard.level())
                ? sender.sendAheadAndClose(leaving.snapshot())
                : sender.sendAndClose(leaving.snapshot());
        return adopted.thenCompose(_ -> shard.propose(new Forget(move).commandFor(tenant.ref())));
    }
}
