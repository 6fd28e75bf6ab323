package io.idgraph.cluster.shard;

import io.idgraph.cluster.request.MixedBatch;
import io.idgraph.cluster.request.RecentResults;
import io.idgraph.cluster.request.RequestId;
import io.idgraph.cluster.request.RequestLedger;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.result.Outcomes;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.ServiceException;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Hands the parts of committed {@link MixedBatch}es to their tenants, once, and gathers their results. */
final class MixedBatchRunner {
    private static final int USUAL_RESULT_BYTES = 16;

    private final RequestLedger<byte[]> ledger;
    private final Map<RequestId, CompletableFuture<byte[]>> running = new HashMap<>();
    private final IntFunction<@Nullable TenantReplica> tenants;

    MixedBatchRunner(RecentResults recent, IntFunction<@Nullable TenantReplica> tenants) {
        ledger = new RequestLedger<>(recent, (results, out) -> out.blob(results), ByteReader::blob);
        this.tenants = tenants;
    }

    /**
     * Takes batches that follow each other in one entry, and adds the results of each to the list. A later copy changes
     * nothing, and gets the results of the first.
     */
    void accept(List<MixedBatch> batches, long logFreshAt, List<CompletableFuture<?>> results) {
        Int2ObjectMap<Joined> byTenant = new Int2ObjectLinkedOpenHashMap<>();
        List<FirstCopy> firstCopies = new ArrayList<>(batches.size());
        for (MixedBatch batch : batches) {
            if (ledger.saved(batch.id()) != 0) {
                results.add(resultsOfEarlierCopy(batch.id()));
                continue;
            }
            ledger.file(batch.id(), 1, null);
            var first = new FirstCopy(batch.id(), new ArrayList<>(batch.parts().size()), new CompletableFuture<>());
            for (MixedBatch.Part part : batch.parts()) {
                EventBatch events = part.events();
                first.shares.add(
                        events == null
                                ? null
                                : byTenant.computeIfAbsent(part.tenant(), Joined::new)
                                        .add(events));
            }
            running.put(first.id, first.results);
            results.add(first.results);
            firstCopies.add(first);
        }
        byTenant.values().forEach(joined -> joined.start(tenants.apply(joined.tenantId), logFreshAt));
        firstCopies.forEach(this::finishOnceRun);
    }

    void writeTo(ByteWriter out) {
        ledger.writeTo(out);
    }

    void keepResultsOffDisk() {
        ledger.keepResultsOffDisk();
    }

    void restore(ByteReader in) {
        ledger.restore(in);
    }

    private CompletableFuture<byte[]> resultsOfEarlierCopy(RequestId id) {
        byte[] kept = ledger.result(id);
        if (kept != null) {
            return CompletableFuture.completedFuture(kept);
        }
        return running.getOrDefault(
                id, ServiceException.failed(Failure.CONFLICT, "the events may be saved, but their results were lost"));
    }

    private void finishOnceRun(FirstCopy batch) {
        List<@Nullable CompletableFuture<?>> runs = new ArrayList<>(batch.shares.size());
        batch.shares.forEach(share -> runs.add(share == null ? null : share.of.outcomes));
        Futures.forward(Futures.allEnded(runs).thenApply(_ -> finish(batch)), batch.results);
    }

    private byte[] finish(FirstCopy batch) {
        var out = new ByteWriter(batch.shares.size() * USUAL_RESULT_BYTES);
        batch.shares.forEach(share -> writeResult(share, out));
        byte[] bytes = out.toBytes();
        running.remove(batch.id);
        ledger.addResult(batch.id, bytes);
        return bytes;
    }

    private static void writeResult(@Nullable Share share, ByteWriter out) {
        CompletableFuture<Outcomes> run = share == null ? null : share.of.outcomes;
        if (share == null || run == null) {
            out.constant(MixedBatch.Fate.DECLINED);
        } else if (!run.isCompletedExceptionally()) {
            run.resultNow().slice(share.from, share.to).writeTo(out.constant(MixedBatch.Fate.SAVED));
        } else {
            Failure failure = ServiceException.of(run.exceptionNow()).failure();
            boolean wasVoid = failure == Failure.OVERTAKEN || failure == Failure.HOME_MOVED;
            out.constant(wasVoid ? MixedBatch.Fate.DECLINED : MixedBatch.Fate.IN_DOUBT);
        }
    }

    /** A share is null for a part that the leader declined. */
    private record FirstCopy(RequestId id, List<@Nullable Share> shares, CompletableFuture<byte[]> results) {}

    private record Share(Joined of, int from, int to) {}

    /** One tenant's parts as one batch, so that the rules wait for all their cache misses at once. */
    private static final class Joined {
        final int tenantId;
        private final List<EventBatch> parts = new ArrayList<>();
        private int count;

        /** Stays null if the tenant is not on this shard. */
        @Nullable
        CompletableFuture<Outcomes> outcomes;

        Joined(int tenantId) {
            this.tenantId = tenantId;
        }

        Share add(EventBatch events) {
            parts.add(events);
            count += events.count();
            return new Share(this, count - events.count(), count);
        }

        void start(@Nullable TenantReplica tenant, long logFreshAt) {
            if (tenant != null) {
                outcomes = tenant.accept(Command.ofEvents(tenant.ref(), EventBatch.concat(parts)), logFreshAt)
                        .thenApply(Outcomes::concat);
            }
        }
    }
}
