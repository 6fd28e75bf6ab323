package io.idgraph.cluster.admission;

import io.idgraph.rpc.Futures;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.concurrent.CompletableFuture;

/** What each tenant's latest links may add to its {@link BlockReserve}, from their admission until a survey has weighed them. */
final class UnweighedLinks {
    private final Int2LongOpenHashMap all = new Int2LongOpenHashMap();
    private final Int2LongOpenHashMap saved = new Int2LongOpenHashMap();
    private final Int2LongOpenHashMap onScales = new Int2LongOpenHashMap();

    long of(int tenant) {
        return all.get(tenant);
    }

    void add(int tenant, long bytes, CompletableFuture<?> result) {
        all.addTo(tenant, bytes);
        Futures.whenDone(result, (_, _) -> saved.addTo(tenant, bytes));
    }

    void weighingBegins() {
        for (Int2LongMap.Entry links : saved.int2LongEntrySet()) {
            onScales.addTo(links.getIntKey(), links.getLongValue());
        }
        saved.clear();
    }

    void weighingEnds() {
        for (Int2LongMap.Entry links : onScales.int2LongEntrySet()) {
            all.addTo(links.getIntKey(), -links.getLongValue());
            all.remove(links.getIntKey(), 0);
        }
        onScales.clear();
    }
}
