package io.idgraph.cluster.slice;

import io.idgraph.cluster.admission.Capacity;
import io.idgraph.cluster.shard.Command;
import io.idgraph.cluster.shard.Shard;
import io.idgraph.cluster.shard.Shards;
import io.idgraph.cluster.shard.TenantReplica;
import io.idgraph.cluster.state.TenantRef;
import io.idgraph.cluster.transfer.Chunk;
import io.idgraph.rpc.Calls;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Method;
import io.idgraph.rpc.ServiceException;
import io.idgraph.wire.ByteWriter;

/** Commits the write sets that homes send to this node's slices. The reply says whether the tenant's room is low. */
public record SliceWrites(Shards shards, Capacity capacity) {
    /** A write set that is still early then is refused: in the log, it would end the arrival of the one before. */
    private static final long TURN_MILLIS_MAX = 1_000;

    public void serve(Calls calls) {
        calls.serve(Method.DELIVER_WRITE_SET, (_, in) -> {
            Shard shard = shards.leader(in.smallVarint());
            var command = Command.ofChunk(Command.Kind.WRITE_SET, in.fork());
            TenantReplica tenant = shard.tenant(TenantRef.read(in).id());
            Chunk chunk = Chunk.read(in);
            return (tenant != null && tenant.slice().isEarly(chunk)
                            ? tenant.until(() -> !tenant.slice().isEarly(chunk), TURN_MILLIS_MAX)
                                    .thenCompose(_ -> tenant.slice().isEarly(chunk)
                                            ? ServiceException.failed(
                                                    Failure.UNAVAILABLE, "an earlier write set has not arrived")
                                            : shard.propose(command))
                            : shard.propose(command))
                    .thenApply(_ -> new ByteWriter()
                            .bool(capacity.isLow(shard.id(), command.tenant().id())));
        });
    }
}
