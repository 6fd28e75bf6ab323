package io.idgraph.cluster.shard;

import io.idgraph.cluster.write.request.MultiTenantBatch;
import io.idgraph.cluster.write.request.RequestId;
import io.idgraph.cluster.write.request.RequestLedger;
import io.idgraph.graph.result.Outcomes;
import io.idgraph.platform.GroupCommit;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.ServiceException;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Hands the parts of each committed {@link MultiTenantBatch} to their tenants, once, and gathers their results.
 *
 * <p>A job costs about as much as three events, and a part has two. So a tenant's parts in adjacent batches run as one batch, and
 * make one record of its log. That depends on the entry alone, so all replicas get the same digests.
 */
final class MultiTenantBatchRunner {
    private static final int USUAL_RESULT_BYTES = 16;
    private static final int JOINED_SINCE_VERSION = 5;

    private final RequestLedger<byte[]> ledger;
    private final Map<RequestId, CompletableFuture<byte[]>> running = new HashMap<>();
    private final IntFunction<@Nullable TenantReplica> tenants;
    private final GroupCommit beat;
    private final WorkScheduler scheduler;

    @SuppressWarnings("UnusedVariable") // Keeps the compiler from dropping the loads.
    private long prefetched;

    MultiTenantBatchRunner(ShardContext context, IntFunction<@Nullable TenantReplica> tenants) {
        beat = context.beat();
        scheduler = context.scheduler();
        ledger = new RequestLedger<>(context.recentResults(), (results, out) -> out.blob(results), ByteReader::blob);
        this.tenants = tenants;
    }

    /** Reads a batch and those that follow it directly, and gives the results of each. */
    List<CompletableFuture<byte[]>> accept(ByteReader in, int entryVersion, long logFreshAt) {
        var parts = new MultiTenantParts(in.array());
        List<Batch> batchOfPart = new ArrayList<>();
        List<CompletableFuture<byte[]>> results = new ArrayList<>();
        do {
            results.add(read(in, parts, batchOfPart));
        } while (entryVersion >= JOINED_SINCE_VERSION && in.hasMore() && in.skipIf(Command.MIXED_BATCH));
        handOut(parts, batchOfPart, logFreshAt);
        return results;
    }

    /** A later copy changes nothing, and gets the results of the first. */
    private CompletableFuture<byte[]> read(ByteReader in, MultiTenantParts parts, List<Batch> batchOfPart) {
        RequestId id = RequestId.read(in);
        int firstPart = parts.size();
        parts.read(in);
        int count = parts.size() - firstPart;
        beat.countWrites(count);
        if (ledger.saved(id) != 0) {
            parts.dropFrom(firstPart);
            return resultsOfEarlierCopy(id);
        }
        ledger.file(id, 1, null);
        var batch = new Batch(id, firstPart, count);
        running.put(id, batch.results);
        for (int part = firstPart; part < parts.size(); part++) {
            batchOfPart.add(batch);
            batch.open += parts.hasEvents(part) ? 1 : 0;
        }
        batch.countDown();
        return batch.results;
    }

    private void handOut(MultiTenantParts parts, List<Batch> batchOfPart, long logFreshAt) {
        int[] firsts = parts.linkByTenant();
        var routes = new Routes(parts.size());
        @Nullable TenantReplica[] replicas = find(parts, firsts);
        for (int i = 0; i < firsts.length; i++) {
            int firstRoute = routes.size;
            int part = firsts[i];
            do {
                routes.add(batchOfPart.get(part), part, parts.eventCount(part));
                part = parts.next(part);
            } while (part != MultiTenantParts.NONE);
            TenantReplica tenant = replicas[i];
            if (tenant == null) {
                routes.end(firstRoute, routes.size, MultiTenantBatch.Fate.DECLINED, null);
            } else {
                var command = Command.of(Command.Kind.EVENTS, tenant.ref(), parts.join(firsts[i]));
                tenant.accept(new PartsJob(command, logFreshAt, routes, firstRoute, routes.size));
            }
        }
        scheduler.countJoinedParts(routes.size - firsts.length);
    }

    /** In loops of its own, so that the cache misses overlap. */
    private @Nullable TenantReplica[] find(MultiTenantParts parts, int[] firsts) {
        var replicas = new @Nullable TenantReplica[firsts.length];
        for (int i = 0; i < firsts.length; i++) {
            replicas[i] = tenants.apply(parts.tenant(firsts[i]));
        }
        long loaded = 0;
        for (TenantReplica tenant : replicas) {
            loaded += tenant == null ? 0 : tenant.prefetch();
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

    /** Where the parts' results go, in the order of their jobs. In the order of the parts, each would cost several cache misses. */
    private static final class Routes {
        private final Batch[] batches;
        private final int[] partsAndCounts;
        int size;

        Routes(int parts) {
            batches = new Batch[parts];
            partsAndCounts = new int[2 * parts];
        }

        void add(Batch batch, int part, int events) {
            batches[size] = batch;
            partsAndCounts[2 * size] = part;
            partsAndCounts[2 * size + 1] = events;
            size++;
        }

        void end(int from, int to, MultiTenantBatch.Fate fate, Outcomes.@Nullable Cutter outcomes) {
            for (int i = from; i < to; i++) {
                ByteWriter result = batches[i].ended.constant(fate);
                if (outcomes != null) {
                    outcomes.writeNext(partsAndCounts[2 * i + 1], result);
                }
                batches[i].end(partsAndCounts[2 * i]);
            }
        }
    }

    /** All the parts of one tenant. */
    private static final class PartsJob extends Job {
        private final Routes routes;
        private final int from;
        private final int to;

        PartsJob(Command command, long logFreshAt, Routes routes, int from, int to) {
            super(command, logFreshAt);
            this.routes = routes;
            this.from = from;
            this.to = to;
        }

        @Override
        void end(List<Outcomes> pieces) {
            routes.end(from, to, MultiTenantBatch.Fate.SAVED, new Outcomes.Cutter(Outcomes.concat(pieces)));
        }

        @Override
        void fail(ServiceException why) {
            boolean wasVoid = why.failure() == Failure.OVERTAKEN || why.failure() == Failure.HOME_MOVED;
            routes.end(from, to, wasVoid ? MultiTenantBatch.Fate.DECLINED : MultiTenantBatch.Fate.IN_DOUBT, null);
        }
    }

    /** Its parts may end in any order, since some wait behind their tenants' other work. */
    private final class Batch {
        final CompletableFuture<byte[]> results = new CompletableFuture<>();

        private final RequestId id;
        private final int firstPart;
        private final int parts;

        /** The parts' results, in the order of their ending. As objects they would have left the cache by the last. */
        final ByteWriter ended;

        /** For each of those its part, and where it ends. A part that has none was declined. */
        private final IntArrayList partsAndEnds;

        /** One more than the parts that are open, until all have been counted. */
        int open = 1;

        Batch(RequestId id, int firstPart, int parts) {
            this.id = id;
            this.firstPart = firstPart;
            ended = new ByteWriter(parts * USUAL_RESULT_BYTES);
            this.parts = parts;
            partsAndEnds = new IntArrayList(2 * parts);
        }

        /** Its result has just been written. */
        void end(int part) {
            partsAndEnds.add(part - firstPart);
            partsAndEnds.add(ended.size());
            countDown();
        }

        void countDown() {
            if (--open == 0) {
                finish();
            }
        }

        private void finish() {
            int[] starts = new int[parts];
            int[] lengths = new int[parts];
            for (int i = 0, start = 0; i < partsAndEnds.size(); i += 2) {
                int part = partsAndEnds.getInt(i);
                starts[part] = start;
                lengths[part] = partsAndEnds.getInt(i + 1) - start;
                start += lengths[part];
            }
            var out = new ByteWriter(ended.size());
            for (int i = 0; i < starts.length; i++) {
                if (lengths[i] == 0) {
                    out.constant(MultiTenantBatch.Fate.DECLINED);
                } else {
                    out.raw(ended.array(), starts[i], lengths[i]);
                }
            }
            byte[] bytes = out.toBytes();
            running.remove(id);
            ledger.addResult(id, bytes);
            results.complete(bytes);
        }
    }
}
