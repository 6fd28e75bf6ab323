package io.idgraph.cluster.slice;

import io.idgraph.cluster.admission.Capacity;
import io.idgraph.cluster.shard.Command;
import io.idgraph.cluster.shard.Shard;
import io.idgraph.cluster.shard.Shards;
import io.idgraph.rpc.Calls;
import io.idgraph.rpc.Method;
import io.idgraph.wire.ByteWriter;

/** Commits the write sets that homes send to this node's slices. The reply says whether the tenant's room is low. */
public record SliceWrites(Shards shards, Capacity capacity) {
    public void serve(Calls calls) {
        calls.serve(Method.DELIVER_WRITE_SET, (_, in) -> {
            Shard shard = shards.leader(in.smallVarint());
            var command = Command.ofChunk(Command.Kind.WRITE_SET, in);
            return shard.propose(command)
                    .thenApply(_ -> new ByteWriter()
                            .bool(capacity.isLow(shard.id(), command.tenant().id())));
        });
    }
}
