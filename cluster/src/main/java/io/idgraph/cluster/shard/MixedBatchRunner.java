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
import java.util.Arrays;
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
                var events = new ByteReader(in.array(), starts[i], ends[i] - starts[i]);
                tenant.accept(batch.new Part(i, Command.of(Command.Kind.EVENTS, tenant.ref(), events), logFreshAt));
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
        private final MixedBatch.Fate[] fates;
        private final Outcomes[] outcomes;

        /** One more than the parts that are open, until all have been handed out. */
        private int open = 1;

        Batch(RequestId id, int parts) {
            this.id = id;
            fates = new MixedBatch.Fate[parts];
            outcomes = new Outcomes[parts];
            Arrays.fill(fates, MixedBatch.Fate.DECLINED);
        }

        void countDown() {
            if (--open == 0) {
                finish();
            }
        }

        private void finish() {
            var out = new ByteWriter(fates.length * USUAL_RESULT_BYTES);
            for (int i = 0; i < fates.length; i++) {
                out.constant(fates[i]);
                if (fates[i] == MixedBatch.Fate.SAVED) {
                    outcomes[i].writeTo(out);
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
                fates[place] = MixedBatch.Fate.SAVED;
                outcomes[place] = Outcomes.concat(pieces);
                countDown();
            }

            @Override
            void fail(ServiceException why) {
                boolean wasVoid = why.failure() == Failure.OVERTAKEN || why.failure() == Failure.HOME_MOVED;
                fates[place] = wasVoid ? MixedBatch.Fate.DECLINED : MixedBatch.Fate.IN_DOUBT;
                countDown();
            }
        }
    }
}
