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
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Commits chunks to another shard's log, in order. */
public record ChunkSender(LeaderContext context, TenantRef tenant, int target, Method method, long serial) {
    private static final int HEAD_BYTES = 80;

    /** Completes with the reply to the last chunk. There must be at least one array, and each may have any size. */
    public CompletableFuture<ByteReader> send(Fragments.Source arrays) {
        return sendRest(new Chunks(this, arrays));
    }

    /** For a write set of one chunk, which follows that of an epoch that may still be on its way. */
    CompletableFuture<ByteReader> sendAfter(long epoch, byte[] writeSet) {
        var chunk = new Chunk(serial, context.loop().random().nextLong(), 0, Ends.TRANSFER, writeSet);
        return call(new ByteWriter(writeSet.length + HEAD_BYTES).varint(epoch), chunk);
    }

    public CompletableFuture<ByteReader> sendAndClose(Snapshot arrays) {
        return send(arrays::next).whenComplete((_, _) -> arrays.close());
    }

    /** The same without a round trip for each chunk. It holds more of the arrays in memory. */
    public CompletableFuture<ByteReader> sendAheadAndClose(Snapshot arrays) {
        return new ChunkWindow(new Chunks(this, arrays::next), this::call)
                .send()
                .whenComplete((_, _) -> arrays.close());
    }

    private CompletableFuture<ByteReader> sendRest(Chunks chunks) {
        Chunk chunk = chunks.get();
        return chunk.last() ? call(chunk) : call(chunk).thenCompose(_ -> sendRest(chunks));
    }

    private CompletableFuture<ByteReader> call(Chunk chunk) {
        return call(new ByteWriter(chunk.bytes().length + HEAD_BYTES), chunk);
    }

    private CompletableFuture<ByteReader> call(ByteWriter request, Chunk chunk) {
        chunk.writeTo(tenant.writeTo(request.varint(target)));
        return context.groups().toLeader(target, method, request, context.deadline());
    }

    /** Those of one attempt, up to the last. */
    private static final class Chunks implements Supplier<Chunk> {
        private final ChunkSender sender;
        private final Fragments.Cutter cutter;
        private final long attempt;
        private Fragments.@Nullable Fragment following;
        private int index;

        Chunks(ChunkSender sender, Fragments.Source arrays) {
            this.sender = sender;
            cutter = new Fragments.Cutter(arrays, sender.context.settings().chunkBytes());
            attempt = sender.context.loop().random().nextLong();
            following = cutter.next();
        }

        @Override
        public Chunk get() {
            Fragments.Fragment fragment = Objects.requireNonNull(following);
            following = cutter.next();
            Ends afterArray = sender.method == Method.DELIVER_WRITE_SET ? Ends.PART : Ends.ARRAY;
            Ends ends = following == null ? Ends.TRANSFER : fragment.endsArray() ? afterArray : Ends.NOTHING;
            return new Chunk(sender.serial, attempt, index++, ends, fragment.bytes());
        }
    }
}
