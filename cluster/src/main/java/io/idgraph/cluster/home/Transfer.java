package io.idgraph.cluster.home;

import io.idgraph.cluster.call.Method;
import io.idgraph.cluster.shard.Chunk;
import io.idgraph.cluster.shard.Chunk.Ends;
import io.idgraph.cluster.shard.Fragments;
import io.idgraph.cluster.shard.TenantRef;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/** Commits chunks to another shard's log, one after another. */
record Transfer(HomeContext context, TenantRef tenant, int target, Method method, long serial) {
    /** Completes with the reply to the last chunk. There must be at least one array, and each may have any size. */
    CompletableFuture<ByteReader> send(Fragments.Source arrays) {
        var cutter = new Fragments.Cutter(arrays, context.settings().chunkBytes());
        return sendFrom(cutter, context.loop().random().nextLong(), 0, Objects.requireNonNull(cutter.next()));
    }

    private CompletableFuture<ByteReader> sendFrom(
            Fragments.Cutter cutter, long attempt, int index, Fragments.Fragment fragment) {
        Fragments.Fragment following = cutter.next();
        Ends ends = following == null ? Ends.TRANSFER : fragment.endsArray() ? Ends.ARRAY : Ends.NOTHING;
        var request = tenant.writeTo(new ByteWriter(fragment.bytes().length + 64).varint(target));
        new Chunk(serial, attempt, index, ends, fragment.bytes()).writeTo(request);
        var reply = context.groups().toLeader(target, method, request, context.deadline());
        return following == null ? reply : reply.thenCompose(_ -> sendFrom(cutter, attempt, index + 1, following));
    }
}
