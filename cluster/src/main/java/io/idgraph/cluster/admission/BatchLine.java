package io.idgraph.cluster.admission;

import io.idgraph.cluster.shard.WriteLimits;
import io.idgraph.platform.Loop;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.ServiceException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;

/**
 * Bounds the delay of one shard's mixed batches, which pass no {@link WriteQueue}. Without that, a slow leader would save them after
 * their senders had given up, and then be sent them again.
 */
public final class BatchLine {
    private final Loop loop;

    /** One that a later batch has overtaken waits only for one tenant's long work, and leaves the line. */
    private final Deque<Batch> batches = new ArrayDeque<>();

    private long bytesEver;

    private record Batch(long arrivedAt, long bytesBefore) {}

    public BatchLine(Loop loop) {
        this.loop = loop;
    }

    public void requireRoom() {
        Batch oldest = batches.peek();
        if (oldest != null
                && bytesEver - oldest.bytesBefore > WriteLimits.ALWAYS_QUEUED_BYTES
                && loop.millis() - oldest.arrivedAt > WriteLimits.QUEUE_MILLIS) {
            throw new ServiceException(Failure.OVERLOADED, "the shard is being sent more than it can save just now");
        }
    }

    /** Returns {@code results}. */
    public <T> CompletableFuture<T> add(int bytes, CompletableFuture<T> results) {
        var batch = new Batch(loop.millis(), bytesEver);
        batches.add(batch);
        bytesEver += Math.max(1, bytes);
        Futures.whenDone(results, (_, _) -> {
            while (!batches.isEmpty() && batches.element().bytesBefore <= batch.bytesBefore) {
                batches.remove();
            }
        });
        return results;
    }
}
