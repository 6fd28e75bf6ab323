package io.idgraph.backup.recovery;

import io.idgraph.backup.recovery.RecoveryMessages.CopyRecords;
import io.idgraph.backup.recovery.RecoveryMessages.CopySlice;
import io.idgraph.cluster.epoch.ChunkSender;
import io.idgraph.cluster.epoch.LeaderContext;
import io.idgraph.cluster.shard.Shard;
import io.idgraph.cluster.shard.Shards;
import io.idgraph.cluster.shard.TenantReplica;
import io.idgraph.cluster.state.Address;
import io.idgraph.cluster.state.CopiedSlice;
import io.idgraph.cluster.state.CopiedTenant;
import io.idgraph.cluster.state.TenantRef;
import io.idgraph.rpc.Calls;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.Method;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.Collection;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;

/**
 * The old home's side of a recovery without the log. If every slice is at an epoch from which the home's write sets lead
 * to its own position, each is copied on its shard, and then the home follows.
 */
record RecordCopy(LeaderContext context, Shards shards) {
    /** In place of how far a copy has got, if it must begin again. */
    static final long SPOILT = -1;

    /** Likewise, once the stand-in has the home. */
    static final long DONE = -2;

    void serve(Calls calls) {
        calls.serve(Method.COPY_RECORDS, (_, in) -> {
            var request = CopyRecords.read(in);
            Shard shard = shards.leader(request.home().shard());
            return new Step(context, shard, request.home().tenant(), request.target(), request.standIn())
                    .take()
                    .thenApply(reached -> new ByteWriter().zigzag(reached));
        });
    }

    private static <T> CompletableFuture<Map<Integer, T>> onEach(
            Collection<Integer> shards, IntFunction<CompletableFuture<T>> call) {
        Map<Integer, T> answers = new TreeMap<>();
        return Futures.all(shards.stream()
                        .map(shard -> call.apply(shard).thenAccept(answer -> answers.put(shard, answer)))
                        .toList())
                .thenApply(_ -> answers);
    }

    /** Gives the point that every slice's copy has reached, {@link #SPOILT} or {@link #DONE}. */
    private record Step(LeaderContext context, Shard shard, int tenant, int target, TenantRef standIn) {
        CompletableFuture<Long> take() {
            return stoppedHome().thenCompose(old -> {
                var others = old.shards();
                // The stand-in's home goes first, since that is where a repeated call learns that all is done.
                return copyRange(target, others.remove(target))
                        .thenCompose(atTarget -> onEach(others, other -> copyRange(other, true))
                                .thenCompose(epochs -> {
                                    epochs.put(target, atTarget);
                                    long least = epochs.values().stream().reduce(CopiedSlice.COMPLETE, Math::min);
                                    return least < CopiedSlice.COMPLETE
                                            ? CompletableFuture.completedFuture(least)
                                            : stoppedHome().thenCompose(now -> complete(now, epochs));
                                }));
            });
        }

        private CompletableFuture<CopiedTenant> stoppedHome() {
            return shard.latestEvenIfSetAside(tenant).thenApply(found -> {
                Optional<TenantReplica> stopped = found.filter(TenantReplica::isSetAsideForGood);
                stopped.ifPresent(here -> SliceCopy.requireSound(shard, here));
                return new CopiedTenant(
                        stopped.map(here -> here.ownership().activeOrLeaving()).orElseThrow(SliceCopy::cannotBeCopied));
            });
        }

        private CompletableFuture<Long> copyRange(int source, boolean isNeeded) {
            ByteWriter request = new CopySlice(new Address(source, tenant), standIn, isNeeded).encode();
            return context.groups()
                    .toLeader(source, Method.COPY_SLICE, request, context.deadline())
                    .thenApply(ByteReader::zigzag);
        }

        /** Sends one write set that a copy is owed, or else the home. */
        private CompletableFuture<Long> complete(CopiedTenant old, Map<Integer, Long> epochs) {
            if (!epochs.keySet().containsAll(old.shards())) {
                return CompletableFuture.completedFuture(SPOILT);
            }
            for (var copy : epochs.entrySet()) {
                if (copy.getValue() != old.finalEpochOf(copy.getKey())) {
                    CopiedTenant.Owed owed = old.nextOwedTo(copy.getKey(), copy.getValue());
                    return owed == null
                            ? CompletableFuture.completedFuture(SPOILT)
                            : new ChunkSender(context, standIn, copy.getKey(), Method.DELIVER_WRITE_SET, owed.epoch())
                                    .send(owed.parts())
                                    .thenApply(_ -> CopiedSlice.COMPLETE);
                }
            }
            return new ChunkSender(context, standIn, target, Method.ADOPT_HOME, CopiedTenant.MOVE)
                    .sendAndClose(old.homeOn(target))
                    .thenApply(_ -> DONE);
        }
    }
}
