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
        var parts = new Parts(in);
        beat.countWrites(parts.tenants.length);
        if (ledger.saved(id) != 0) {
            return resultsOfEarlierCopy(id);
        }
        ledger.file(id, 1, null);
        var batch = new Batch(id, parts.tenants.length);
        running.put(id, batch.results);
        handOut(parts, batch, logFreshAt);
        batch.countDown();
        return batch.results;
    }

    private void handOut(Parts parts, Batch batch, long logFreshAt) {
        @Nullable TenantReplica[] replicas = find(parts.tenants);
        for (int i = 0; i < replicas.length; i++) {
            TenantReplica tenant = replicas[i];
            if (tenant != null && parts.lengths[i] > 0) {
                var command =
                        Command.of(Command.Kind.EVENTS, tenant.ref(), parts.entry, parts.starts[i], parts.lengths[i]);
                tenant.accept(batch.new Part(i, command, logFreshAt));
            }
        }
    }

    /** In loops of its own, so that the cache misses overlap. */
    private @Nullable TenantReplica[] find(int[] ids) {
        var replicas = new @Nullable TenantReplica[ids.length];
        for (int i = 0; i < ids.length; i++) {
            replicas[i] = tenants.apply(ids[i]);
        }
        long loaded = 0;
        for (TenantReplica tenant : replicas) {
            loaded += tenant == null ? 0 : tenant.prefetch(0);
        }
        for (TenantReplica tenant : replicas) {
            loaded += tenant == null ? 0 : tenant.prefetchQueue();
        }
        prefetched = loaded;
        return replicas;
    }

    /** Null unless a copy of the call is in the log. */
    @Nullable
    CompletableFuture<byte[]> resultsIfLogged(RequestId id) {
        return ledger.saved(id) == 0 ? null : resultsOfEarlierCopy(id);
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

    /** Where each part's events lie in the entry. One that the leader declined has no length. */
    private static final class Parts {
        final byte[] entry;
        final int[] tenants;
        final int[] starts;
        final int[] lengths;

        Parts(ByteReader in) {
            entry = in.array();
            tenants = new int[in.count()];
            starts = new int[tenants.length];
            lengths = new int[tenants.length];
            for (int i = 0; i < tenants.length; i++) {
                tenants[i] = in.smallVarint();
                if (in.bool()) {
                    starts[i] = in.position();
                    in.skip(in.count());
                    lengths[i] = in.position() - starts[i];
                }
            }
        }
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
