package io.idgraph.cluster.epoch;

import io.idgraph.cluster.transfer.Chunk;
import io.idgraph.rpc.Futures;
import io.idgraph.wire.ByteReader;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Keeps several chunks of one transfer on their way. The receiver refuses one that comes out of turn, so all from there on
 * are sent again, in a window of half the width. See journal/stalls.md.
 */
final class ChunkWindow {
    private static final int CHUNKS_MAX = 64;

    /** The receiver's other tenants queue behind these. */
    private static final int BYTES_WANTED = 4 << 20;

    private final Supplier<Chunk> source;
    private final Function<Chunk, CompletableFuture<ByteReader>> call;
    private final Deque<Chunk> unsent = new ArrayDeque<>();
    private final Deque<Sent> sent = new ArrayDeque<>();
    private long bytesSent;
    private int width = CHUNKS_MAX;
    private boolean hasReadAll;

    /** It is early if it left before the one in front of it was confirmed. */
    private record Sent(Chunk chunk, boolean isEarly, CompletableFuture<ByteReader> reply) {}

    ChunkWindow(Supplier<Chunk> source, Function<Chunk, CompletableFuture<ByteReader>> call) {
        this.source = source;
        this.call = call;
    }

    /** Completes with the reply to the last chunk, and fails only for a chunk that was sent in its turn. */
    CompletableFuture<ByteReader> send() {
        var result = new CompletableFuture<ByteReader>();
        advance(result);
        return result;
    }

    private void advance(CompletableFuture<ByteReader> result) {
        try {
            fill();
        } catch (RuntimeException unreadable) {
            result.completeExceptionally(unreadable);
            return;
        }
        Sent oldest = sent.getFirst();
        Futures.whenDone(oldest.reply(), (reply, failure) -> {
            if (failure == null && oldest.chunk().last()) {
                result.complete(reply);
            } else if (failure == null) {
                bytesSent -= sent.removeFirst().chunk().bytes().length;
                advance(result);
            } else if (oldest.isEarly()) {
                goBack();
                advance(result);
            } else {
                result.completeExceptionally(failure);
            }
        });
    }

    private void fill() {
        while (sent.size() < width && bytesSent < BYTES_WANTED && !(hasReadAll && unsent.isEmpty())) {
            Chunk chunk = unsent.isEmpty() ? source.get() : unsent.removeFirst();
            hasReadAll |= chunk.last();
            bytesSent += chunk.bytes().length;
            sent.add(new Sent(chunk, !sent.isEmpty(), call.apply(chunk)));
        }
    }

    private void goBack() {
        width = Math.max(1, width / 2);
        while (!sent.isEmpty()) {
            unsent.addFirst(sent.removeLast().chunk());
        }
        bytesSent = 0;
    }
}
