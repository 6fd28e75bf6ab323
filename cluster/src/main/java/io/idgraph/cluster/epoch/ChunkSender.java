package io.idgraph.cluster.epoch;

import io.idgraph.cluster.state.TenantRef;
import io.idgraph.cluster.transfer.Chunk;
import io.idgraph.cluster.transfer.Chunk.Ends;
import io.idgraph.cluster.transfer.Fragments;
import io.idgraph.replication.StateMachine.Snapshot;
import io.idgraph.rpc.Method;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/** Commits chunks to another shard's log, one after another. */
public record ChunkSender(LeaderContext context, TenantRef tenant, int target, Method method, long serial) {
    private static final int HEAD_BYTES = 80;

    /** Completes with the reply to the last chunk. There must be at least one array, and each may have any size. */
    public CompletableFuture<ByteReader> send(Fragments.Source arrays) {
        var cutter = new Fragments.Cutter(arrays, context.settings().chunkBytes());
        return sendFrom(cutter, context.loop().random().nextLong(), 0, Objects.requireNonNull(cutter.next()));
    }

    /** For a write set of one chunk, which follows that of an epoch that may still be on its way. */
    CompletableFuture<ByteReader> sendAfter(long epoch, byte[] writeSet) {
        var chunk = new Chunk(serial, context.loop().random().nextLong(), 0, Ends.TRANSFER, writeSet);
        return call(new ByteWriter(writeSet.length + HEAD_BYTES).varint(epoch), chunk);
    }

    public CompletableFuture<ByteReader> sendAndClose(Snapshot arrays) {
        return send(arrays::next).whenComplete((_, _) -> arrays.close());
    }

    private CompletableFuture<ByteReader> sendFrom(
            Fragments.Cutter cutter, long attempt, int index, Fragments.Fragment fragment) {
        Fragments.Fragment following = cutter.next();
        Ends afterArray = method == Method.DELIVER_WRITE_SET ? Ends.PART : Ends.ARRAY;
        Ends ends = following == null ? Ends.TRANSFER : fragment.endsArray() ? afterArray : Ends.NOTHING;
        var chunk = new Chunk(serial, attempt, index, ends, fragment.bytes());
        var reply = call(new ByteWriter(fragment.bytes().length + HEAD_BYTES), chunk);
        return following == null ? reply : reply.thenCompose(_ -> sendFrom(cutter, attempt, index + 1, following));
    }

    private CompletableFuture<ByteReader> call(ByteWriter request, Chunk chunk) {
        chunk.writeTo(tenant.writeTo(request.varint(target)));
        return context.groups().toLeader(target, method, request, context.deadline());
    }
}
