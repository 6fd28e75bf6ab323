package io.idgraph.cluster.write.request;

import io.idgraph.platform.Loop;
import io.idgraph.rpc.Futures;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;

/**
 * Numbers a gateway's requests, and knows which of them it still waits for. There is one series for all shards, since
 * a part keeps its call's ID when it follows its tenant to another.
 */
public final class RequestIds {
    private static final long SERIES_MILLIS = 2_000;
    private static final int SERIES = 4;

    private final LongSupplier dateMillis;
    private final int node;
    private final long life;
    private final LongLinkedOpenHashSet open = new LongLinkedOpenHashSet();
    private long nextNumber;

    /** @param dateMillis the cluster's time */
    public RequestIds(Loop loop, String nodeId, LongSupplier dateMillis) {
        this.dateMillis = dateMillis;
        // A home forgets an undated life after four more of its series. Those take longer than any call of that life
        // can last.
        node = nodeId.hashCode() + (Math.floorMod(loop.wallMillis() / SERIES_MILLIS, SERIES) << (Integer.SIZE - 2));
        life = loop.random().nextLong();
    }

    /** Runs a request under a new ID, which is open until the request ends. */
    public <T> CompletableFuture<T> open(Function<RequestId, CompletableFuture<T>> request) {
        long number = Math.max(nextNumber, RequestId.firstNumberAt(dateMillis.getAsLong()));
        nextNumber = number + 1;
        open.add(number);
        var id = new RequestId(node, life, number, open.firstLong());
        return Futures.attempt(() -> request.apply(id)).whenComplete((_, _) -> open.remove(number));
    }
}
