package io.idgraph.cluster.history;

import io.idgraph.replication.StateMachine.Snapshot;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A history's blocks as they were at one instant. Each chunk is a list of what was dropped, then records. */
final class HistorySnapshot implements Snapshot {
    /** @param taken its records, if it was in memory, where more may be added */
    private record Held(Block block, @Nullable CompletableFuture<ByteReader> taken) {}

    private final Deque<Held> unread = new ArrayDeque<>();
    private final Function<Block, CompletableFuture<ByteReader>> reader;
    private byte @Nullable [] dropped;
    private @Nullable CompletableFuture<ByteReader> reading;

    HistorySnapshot(byte[] dropped, List<Block> blocks, Function<Block, CompletableFuture<ByteReader>> reader) {
        this.dropped = dropped;
        this.reader = reader;
        for (Block block : blocks) {
            block.retain();
            unread.add(new Held(block, block.isInMemory() ? block.read() : null));
        }
    }

    @Override
    public byte @Nullable [] next() {
        if (dropped != null) {
            byte[] first = dropped;
            dropped = null;
            reading = readAhead();
            return first;
        }
        if (reading == null) {
            return null;
        }
        if (reading.state() != Future.State.SUCCESS) {
            return NOT_YET; // For ever if the block is damaged, so it is never saved.
        }
        ByteReader records = reading.resultNow();
        reading = readAhead();
        return new ByteWriter(1).varint(0).followedBy(records);
    }

    private @Nullable CompletableFuture<ByteReader> readAhead() {
        Held next = unread.poll();
        if (next == null) {
            return null;
        }
        CompletableFuture<ByteReader> records = next.taken() != null ? next.taken() : reader.apply(next.block());
        next.block().release();
        return records;
    }

    @Override
    public void close() {
        unread.forEach(held -> held.block().release());
        unread.clear();
    }
}
