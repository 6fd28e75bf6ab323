package io.idgraph.cluster.home;

import io.idgraph.cluster.call.Method;
import io.idgraph.cluster.shard.Chunk;
import io.idgraph.cluster.shard.TenantRef;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Commits chunks to another shard's log, one after another. */
record Transfer(HomeContext context, TenantRef tenant, int target, Method method, long serial) {
    /** Completes with the reply to the last chunk. There must be at least one. */
    CompletableFuture<ByteReader> send(Source source) {
        return sendFrom(source, context.loop().random().nextLong(), 0, Objects.requireNonNull(source.next()));
    }

    private CompletableFuture<ByteReader> sendFrom(Source source, long attempt, int index, byte[] bytes) {
        byte[] following = source.next();
        var request = tenant.writeTo(new ByteWriter(bytes.length + 64).varint(target));
        new Chunk(serial, attempt, index, following == null, bytes).writeTo(request);
        var reply = context.groups().toLeader(target, method, request, context.deadline());
        return following == null ? reply : reply.thenCompose(_ -> sendFrom(source, attempt, index + 1, following));
    }

    /** Gives null after the last chunk. */
    interface Source {
        byte @Nullable [] next();
    }
}
