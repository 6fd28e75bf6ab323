package io.idgraph.cluster.history;

import io.idgraph.replication.StateMachine.Snapshot;
import io.idgraph.rpc.Futures;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A history's blocks as they were at one instant. Each chunk is a list of what was dropped, then records. */
final class HistorySnapshot implements Snapshot {
    /** @param chunk made at once if the block may get more records */
    private record Held(Block block, @Nullable CompletableFuture<byte[]> chunk) {}

    private final Deque<Held> unread = new ArrayDeque<>();
    private final BiFunction<Block, Consumer<ByteReader>, CompletableFuture<Void>> visits;
    private @Nullable CompletableFuture<byte[]> nextChunk;

    HistorySnapshot(
            byte[] dropped,
            List<Block> blocks,
            BiFunction<Block, Consumer<ByteReader>, CompletableFuture<Void>> visits) {
        this.visits = visits;
        nextChunk = CompletableFuture.completedFuture(dropped);
        for (Block block : blocks) {
            block.retain();
            unread.add(new Held(block, block.takesRecords() ? chunkOf(block) : null));
        }
    }

    @Override
    public byte @Nullable [] next() {
        if (nextChunk == null) {
            return null;
        }
        if (!nextChunk.isDone()) {
            return NOT_YET;
        }
        byte[] chunk = nextChunk.resultNow();
        nextChunk = readAhead();
        return chunk;
    }

    private @Nullable CompletableFuture<byte[]> readAhead() {
        Held next = unread.poll();
        if (next == null) {
            return null;
        }
        CompletableFuture<byte[]> chunk = next.chunk() != null ? next.chunk() : chunkOf(next.block());
        next.block().release();
        return chunk;
    }

    /** It never completes if the block is damaged, so that is never saved. */
    private CompletableFuture<byte[]> chunkOf(Block block) {
        var chunk = new CompletableFuture<byte[]>();
        Futures.detach(visits.apply(
                block, records -> chunk.complete(new ByteWriter(1).varint(0).followedBy(records))));
        return chunk;
    }

    @Override
    public void close() {
        unread.forEach(held -> held.block().release());
        unread.clear();
    }
}
