package io.idgraph.cluster.slice;

import io.idgraph.cluster.state.Address;
import io.idgraph.platform.Loop;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.ServiceException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Lets a write set into a slice's log right behind the one before it, which need not be committed yet. It only saves time: a
 * replica refuses any write set that does not follow its epoch.
 */
final class WriteSetOrder {
    static final long HOLD_MILLIS_MAX = 1_000;

    private final Loop loop;

    /** For each write set that is proposed here and has not run, or that another waits for: whether it is proposed. */
    private final Map<WriteSetId, CompletableFuture<Void>> proposed = new HashMap<>();

    private record WriteSetId(Address slice, long epoch) {}

    WriteSetOrder(Loop loop) {
        this.loop = loop;
    }

    static ServiceException outOfOrder() {
        return new ServiceException(Failure.OVERTAKEN, "the slice lacks the write set before this one");
    }

    /** Completes once this epoch's write set has been proposed. For one that has not run. */
    CompletableFuture<Void> after(Address slice, long epoch) {
        return proposed.computeIfAbsent(new WriteSetId(slice, epoch), id -> {
            var awaited = new CompletableFuture<Void>();
            Loop.Timer timeUp = loop.schedule(HOLD_MILLIS_MAX, () -> {
                proposed.remove(id, awaited);
                awaited.completeExceptionally(outOfOrder());
            });
            Futures.whenDone(awaited, (_, _) -> timeUp.cancel());
            return awaited;
        });
    }

    void noteProposed(Address slice, long epoch, CompletableFuture<?> result) {
        var id = new WriteSetId(slice, epoch);
        CompletableFuture<Void> noted = proposed.computeIfAbsent(id, _ -> new CompletableFuture<>());
        Futures.whenDone(result, (_, _) -> proposed.remove(id, noted));
        noted.complete(null);
    }
}
