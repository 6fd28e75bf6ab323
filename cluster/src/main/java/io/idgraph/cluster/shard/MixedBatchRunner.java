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
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Hands the parts of each committed {@link MixedBatch} to their tenants, once, and gathers their results. */
final class MixedBatchRunner {
    private static final int USUAL_RESULT_BYTES = 16;

    private final RequestLedger<byte[]> ledger;
    private final Map<RequestId, CompletableFuture<byte[]>> running = new HashMap<>();
    private final IntFunction<@Nullable TenantReplica> tenants;

    MixedBatchRunner(RecentResults recent, IntFunction<@Nullable TenantReplica> tenants) {
        ledger = new RequestLedger<>(recent, (results, out) -> out.blob(results), ByteReader::blob);
        this.tenants = tenants;
    }

    /** A later copy changes nothing, and gets the results of the first. */
    CompletableFuture<byte[]> accept(MixedBatch batch, long logFreshAt) {
        RequestId id = batch.id();
        if (ledger.saved(id) != 0) {
            return resultsOfEarlierCopy(id);
        }
        ledger.file(id, 1, null);
        List<@Nullable CompletableFuture<List<Outcomes>>> parts =
                new ArrayList<>(batch.parts().size());
        for (MixedBatch.Part part : batch.parts()) {
            EventBatch events = part.events();
            TenantReplica tenant = events == null ? null : tenants.apply(part.tenant());
            parts.add(
                    events == null || tenant == null
                            ? null
                            : tenant.accept(Command.ofEvents(tenant.ref(), events), logFreshAt));
        }
        CompletableFuture<byte[]> results = Futures.allEnded(parts).thenApply(_ -> finish(id, parts));
        if (!results.isDone()) {
            running.put(id, results);
        }
        return results;
    }

    void stopSavingResults() {
        ledger.stopSavingResults();
    }

    void writeTo(ByteWriter out) {
        ledger.writeTo(out);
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

    private byte[] finish(RequestId id, List<@Nullable CompletableFuture<List<Outcomes>>> parts) {
        var out = new ByteWriter(parts.size() * USUAL_RESULT_BYTES);
        parts.forEach(part -> writeResult(part, out));
        byte[] bytes = out.toBytes();
        running.remove(id);
        ledger.addResult(id, bytes);
        return bytes;
    }

    private static void writeResult(@Nullable CompletableFuture<List<Outcomes>> part, ByteWriter out) {
        if (part == null) {
            out.constant(MixedBatch.Fate.DECLINED);
        } else if (!part.isCompletedExceptionally()) {
            Outcomes.concat(part.resultNow()).writeTo(out.constant(MixedBatch.Fate.SAVED));
        } else {
            Failure failure = ServiceException.of(part.exceptionNow()).failure();
            boolean wasVoid = failure == Failure.OVERTAKEN || failure == Failure.HOME_MOVED;
            out.constant(wasVoid ? MixedBatch.Fate.DECLINED : MixedBatch.Fate.IN_DOUBT);
        }
    }
}
