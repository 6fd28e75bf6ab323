package io.idgraph.cluster.slice;

import io.idgraph.cluster.admission.Capacity;
import io.idgraph.cluster.shard.Command;
import io.idgraph.cluster.shard.Shard;
import io.idgraph.cluster.shard.Shards;
import io.idgraph.cluster.state.SliceReplica;
import io.idgraph.control.api.Censuses;
import io.idgraph.platform.Loop;
import io.idgraph.rpc.Calls;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.Method;
import io.idgraph.rpc.ServiceException;
import io.idgraph.wire.ByteWriter;
import org.jspecify.annotations.Nullable;

/** Commits the write sets that homes send to this node's slices. The reply says whether the tenant's room is low. */
public record SliceWrites(Shards shards, Capacity capacity, Censuses censuses, Loop loop) {
    private static final long ASK_MILLIS = 2_000;

    public void serve(Calls calls) {
        calls.serve(Method.DELIVER_WRITE_SET, (_, in) -> {
            Shard shard = shards.leader(in.smallVarint());

            var command = Command.ofChunk(Command.Kind.WRITE_SET, in);

            return shard.propose(command)
                    .whenComplete((_, thrown) -> askForCensusIfDisagreeing(shard, thrown))
                    .thenApply(_ -> new ByteWriter()
                            .bool(capacity.isLow(shard.id(), command.tenant().id())));
        });
    }

    /** Disks have gone back unannounced. Without a census the tenant would wait for ever, and could not be recovered. */
    private void askForCensusIfDisagreeing(Shard shard, @Nullable Throwable thrown) {
        if (thrown != null && SliceReplica.isDisagreement(ServiceException.of(thrown))) {
            Futures.detach(censuses.askFor(shard.id(), loop.millis() + ASK_MILLIS));
        }
    }
}
