package io.idgraph.cluster.slice;

import io.idgraph.cluster.admission.Capacity;
import io.idgraph.cluster.shard.Command;
import io.idgraph.cluster.shard.Shard;
import io.idgraph.cluster.shard.Shards;
import io.idgraph.rpc.Calls;
import io.idgraph.rpc.Method;
import io.idgraph.wire.ByteWriter;

/** Commits the write sets that homes send to this node's slices. The reply says whether the shard is full. */
public record SliceWrites(Shards shards, Capacity capacity) {
    public void serve(Calls calls) {
        calls.serve(Method.DELIVER_WRITE_SET, (_, in) -> {
            Shard shard = shards.leader(in.smallVarint());
            return shard.propose(Command.ofChunk(Command.Kind.WRITE_SET, in))
                    .thenApply(_ -> new ByteWriter().bool(capacity.isFull(shard.id())));
        });
    }
}
