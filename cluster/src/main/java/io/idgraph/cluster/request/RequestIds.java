package io.idgraph.cluster.request;

import io.idgraph.platform.Loop;
import io.idgraph.rpc.Futures;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Numbers a gateway's requests, and knows which of them it still waits for. */
public final class RequestIds {
    private final int node;
    private final long life;
    private final Map<Integer, LongLinkedOpenHashSet> openByTenant = new HashMap<>();
    private long nextNumber;

    public RequestIds(Loop loop, String nodeId) {
        node = nodeId.hashCode();
        life = loop.random().nextLong();
    }

    /** Runs a request under a new ID, which is open until the request ends. */
    public <T> CompletableFuture<T> open(int tenant, Function<RequestId, CompletableFuture<T>> request) {
        LongLinkedOpenHashSet open = openByTenant.computeIfAbsent(tenant, _ -> new LongLinkedOpenHashSet(1));
        long number = nextNumber++;
        open.add(number);
        var id = new RequestId(node, life, number, open.firstLong());
        return Futures.attempt(() -> request.apply(id)).whenComplete((_, _) -> open.remove(number));
    }
}
