package io.idgraph.cluster.write;

import io.idgraph.cluster.epoch.LeaderContext;
import io.idgraph.cluster.flow.Debt;
import io.idgraph.cluster.flow.Grant;
import io.idgraph.cluster.home.Sequencers;
import io.idgraph.cluster.shard.Shard;
import io.idgraph.cluster.shard.Shards;
import io.idgraph.cluster.write.request.MultiTenantBatch;
import io.idgraph.cluster.write.request.RequestId;
import io.idgraph.cluster.write.request.WriteCall;
import io.idgraph.cluster.write.request.WriteReply;
import io.idgraph.graph.result.Outcomes;
import io.idgraph.platform.Loop;
import io.idgraph.rpc.Calls;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.Method;
import io.idgraph.rpc.TimeLimit;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Serves {@link WriteCall}s. It answers when all of a call's parts have ended, or some have and its patience is over.
 * The others go on, and the gateway's next copy finds them under way.
 */
public final class EventWrites {
    private static final MultiTenantBatch.Fate[] FATES = MultiTenantBatch.Fate.values();

    /** In place of a tenant. */
    private static final int MIXED_BATCH = -1;

    private final Loop loop;
    private final LeaderContext context;
    private final Sequencers sequencers;
    private final Shards shards;
    private final HomeWrites homeWrites;
    private final MultiTenantWrites mixedWrites;
    private final Map<Key, CompletableFuture<byte[]>> batchesUnderWay = new HashMap<>();
    private final Map<Key, CompletableFuture<Outcomes>> partsUnderWay = new HashMap<>();

    private record Key(int shard, int tenant, RequestId id) {}

    public EventWrites(LeaderContext context, Shards shards, Sequencers sequencers, HomeWrites homeWrites) {
        loop = context.loop();
        this.context = context;
        this.sequencers = sequencers;
        this.shards = shards;
        this.homeWrites = homeWrites;
        mixedWrites = new MultiTenantWrites(context, sequencers);
    }

    public void serve(Calls calls) {
        calls.serve(Method.WRITE_EVENTS, (from, in, limit) -> {
            Shard shard = shards.leader(in.smallVarint());
            return new Answer(shard, new WriteCall(in), !from.equals(calls.localNode()), limit).start();
        });
    }

    private static <T> CompletableFuture<T> joinOrStart(
            Map<Key, CompletableFuture<T>> underWay, Key key, Supplier<CompletableFuture<T>> start) {
        CompletableFuture<T> work = underWay.get(key);
        if (work == null) {
            work = Futures.attempt(start);
            underWay.put(key, work);
            Futures.whenDone(work, (_, _) -> underWay.remove(key));
        }
        return work;
    }

    /** The work for one copy of a call. */
    private final class Answer {
        private final Shard shard;
        private final WriteCall call;
        private final boolean fromPeer;
        private final TimeLimit limit;
        private final List<CompletableFuture<Outcomes>> declined = new ArrayList<>();
        private final List<CompletableFuture<Outcomes>> queued = new ArrayList<>();
        private final CompletableFuture<ByteWriter> reply = new CompletableFuture<>();
        private @Nullable CompletableFuture<byte[]> batch;
        private Loop.Timer patience = () -> {};
        private int awaited;
        private int starting;
        private boolean hasNews;
        private boolean isImpatient;

        Answer(Shard shard, WriteCall call, boolean fromPeer, TimeLimit limit) {
            this.shard = shard;
            this.call = call;
            this.fromPeer = fromPeer;
            long unawaitedMillis = call.terms().unawaitedMillis();
            this.limit = unawaitedMillis == 0 ? limit : limit.awaitedFor(() -> limit.millisLeft() - unawaitedMillis);
            isImpatient = call.terms().patienceMillis() == 0;
        }

        CompletableFuture<ByteWriter> start() {
            if (!isImpatient) {
                patience = loop.schedule(call.terms().patienceMillis(), () -> {
                    isImpatient = true;
                    replyIfDue();
                });
            }
            starting++;
            for (int part = 0; !call.terms().skipsQueued() && part < call.parts(); part++) {
                if (call.isQueued(part)) {
                    queued.add(queue(part));
                }
            }
            if (call.sharedParts() > 0) {
                awaited++;
                batch = joinOrStart(batchesUnderWay, keyOf(MIXED_BATCH), () -> mixedWrites.propose(shard, call))
                        .thenApply(this::queueDeclined);
                Futures.whenDone(batch, (_, _) -> ended(declined.size() < call.sharedParts()));
            }
            starting--;
            replyIfDue();
            return reply;
        }

        /** A shared part is queued only now, since only the log can rule out that another copy has saved it. */
        private byte[] queueDeclined(byte[] fates) {
            var results = new ByteReader(fates);
            starting++;
            for (int part = 0; part < call.parts(); part++) {
                if (call.isQueued(part)) {
                    continue;
                }
                switch (results.constant(FATES)) {
                    case SAVED -> Outcomes.skip(results);
                    case DECLINED -> declined.add(queue(part));
                    case IN_DOUBT -> {}
                }
            }
            starting--;
            return fates;
        }

        private CompletableFuture<Outcomes> queue(int part) {
            CompletableFuture<Outcomes> saved = joinOrStart(
                    partsUnderWay,
                    keyOf(call.tenant(part)),
                    () -> homeWrites.write(shard, call, part, fromPeer, limit));
            awaited++;
            Futures.whenDone(saved, (_, _) -> ended(true));
            return saved;
        }

        private void ended(boolean isNews) {
            awaited--;
            hasNews |= isNews;
            replyIfDue();
        }

        private void replyIfDue() {
            if (starting > 0 || reply.isDone() || (awaited > 0 && !(hasNews && isImpatient))) {
                return;
            }
            patience.cancel();
            CompletableFuture<?> sole = soleWork();
            if (sole != null && sole.isCompletedExceptionally()) {
                reply.completeExceptionally(sole.exceptionNow());
                return;
            }
            var out = new ByteWriter();
            if (batch != null) {
                WriteReply.writeEnd(batch, (results, to) -> to.blob(results), out);
            }
            if (batch != null && !batch.isCompletedExceptionally()) {
                declined.forEach(part -> WriteReply.writeEnd(part, Outcomes::writeTo, out));
            }
            queued.forEach(part -> WriteReply.writeEnd(part, Outcomes::writeTo, out));
            reply.complete(shard.isRunning() ? withGrant(out) : out);
        }

        private ByteWriter withGrant(ByteWriter out) {
            List<Grant.Slowed> slowed = new ArrayList<>(0);
            for (int part = 0; part < call.parts(); part++) {
                Debt ofSlices = call.isQueued(part) ? sequencers.debtOfSlices(shard, call.tenant(part)) : Debt.NONE;
                if (ofSlices.isFelt()) {
                    slowed.add(new Grant.Slowed(call.tenant(part), ofSlices));
                }
            }
            return Grant.write(
                    shard.group().areFollowersBehind(),
                    context.capacity().debtOf(shard.id()),
                    slowed,
                    context.directory().level(),
                    out);
        }

        private @Nullable CompletableFuture<?> soleWork() {
            if (queued.isEmpty()) {
                return batch;
            }
            return batch == null && queued.size() == 1 ? queued.getFirst() : null;
        }

        private Key keyOf(int tenant) {
            return new Key(shard.id(), tenant, call.id());
        }
    }
}
