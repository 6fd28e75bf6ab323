package io.idgraph.cluster.shard;

import io.idgraph.cluster.request.MixedBatch;
import io.idgraph.cluster.request.RequestId;
import io.idgraph.cluster.request.RequestLedger;
import io.idgraph.graph.result.Outcomes;
import io.idgraph.platform.Beat;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.ServiceException;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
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
    private final Beat beat;

    @SuppressWarnings("UnusedVariable") // Keeps the compiler from dropping the loads.
    private long prefetched;

    MixedBatchRunner(ShardContext context, IntFunction<@Nullable TenantReplica> tenants) {
        beat = context.beat();
        ledger = new RequestLedger<>(context.recentResults(), (results, out) -> out.blob(results), ByteReader::blob);
        this.tenants = tenants;
    }

    /** Reads a batch in place. A later copy changes nothing, and gets the results of the first. */
    CompletableFuture<byte[]> accept(ByteReader in, long logFreshAt) {
        RequestId id = RequestId.read(in);
        int count = in.count();
        var replicas = new @Nullable TenantReplica[count];
        int[] starts = new int[count];
        int[] ends = new int[count];
        for (int i = 0; i < count; i++) {
            int tenant = in.smallVarint();
            if (in.bool()) {
                replicas[i] = tenants.apply(tenant);
                starts[i] = in.position();
                in.skip(in.count());
                ends[i] = in.position();
            }
        }
        beat.countWrites(count);
        if (ledger.saved(id) != 0) {
            return resultsOfEarlierCopy(id);
        }
        ledger.file(id, 1, null);
        prefetchQueues(replicas);
        var batch = new Batch(id, count);
        running.put(id, batch.results);
        for (int i = 0; i < count; i++) {
            TenantReplica tenant = replicas[i];
            if (tenant != null) {
                var command = Command.of(Command.Kind.EVENTS, tenant.ref(), in.array(), starts[i], ends[i] - starts[i]);
                tenant.accept(batch.new Part(i, command, logFreshAt));
            }
        }
        batch.countDown();
        return batch.results;
    }

    private void prefetchQueues(@Nullable TenantReplica[] replicas) {
        long loaded = 0;
        for (TenantReplica tenant : replicas) {
            loaded += tenant == null ? 0 : tenant.prefetchQueue();
        }
        prefetched = loaded;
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

    /** Its parts may end in any order, since some wait behind their tenants' other work. */
    private final class Batch {
        final CompletableFuture<byte[]> results = new CompletableFuture<>();

        private final RequestId id;

        /** The parts' results, in the order of their ending. As objects they would have left the cache by the last. */
        private final ByteWriter ended;

        // Where each part's result lies. One that has none was declined.
        private final int[] starts;
        private final int[] lengths;

        /** One more than the parts that are open, until all have been handed out. */
        private int open = 1;

        Batch(RequestId id, int parts) {
            this.id = id;
            ended = new ByteWriter(parts * USUAL_RESULT_BYTES);
            starts = new int[parts];
            lengths = new int[parts];
        }

        void countDown() {
            if (--open == 0) {
                finish();
            }
        }

        private void finish() {
            var out = new ByteWriter(ended.size());
            for (int i = 0; i < starts.length; i++) {
                if (lengths[i] == 0) {
                    out.constant(MixedBatch.Fate.DECLINED);
                } else {
                    out.raw(ended.array(), starts[i], lengths[i]);
                }
            }
            byte[] bytes = out.toBytes();
            running.remove(id);
            ledger.addResult(id, bytes);
            results.complete(bytes);
        }

        private final class Part extends Job {
            private final int place;

            Part(int place, Command command, long logFreshAt) {
                super(command, logFreshAt);
                this.place = place;
                open++;
            }

            @Override
            void end(List<Outcomes> pieces) {
                int start = ended.size();
                Outcomes.concat(pieces).writeTo(ended.constant(MixedBatch.Fate.SAVED));
                endAt(start);
            }

            @Override
            void fail(ServiceException why) {
                boolean wasVoid = why.failure() == Failure.OVERTAKEN || why.failure() == Failure.HOME_MOVED;
                ended.constant(wasVoid ? MixedBatch.Fate.DECLINED : MixedBatch.Fate.IN_DOUBT);
                endAt(ended.size() - 1);
            }

            private void endAt(int start) {
                starts[place] = start;
                lengths[place] = ended.size() - start;
                countDown();
            }
        }
    }
}
