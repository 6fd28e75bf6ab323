package io.idgraph.backup.recovery;

import io.idgraph.backup.recovery.RecoveryMessages.CopySlice;
import io.idgraph.backup.replay.Replayer;
import io.idgraph.cluster.epoch.ChunkSender;
import io.idgraph.cluster.epoch.LeaderContext;
import io.idgraph.cluster.shard.Shard;
import io.idgraph.cluster.shard.Shards;
import io.idgraph.cluster.shard.TenantReplica;
import io.idgraph.cluster.state.Address;
import io.idgraph.cluster.state.CopiedSlice;
import io.idgraph.cluster.state.SliceReplica;
import io.idgraph.cluster.state.TenantRef;
import io.idgraph.rpc.Calls;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Method;
import io.idgraph.rpc.ServiceException;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** One shard's side of a {@link RecordCopy}. Its records go to the stand-in on the same shard. */
record SliceCopy(LeaderContext context, Shards shards) {
    void serve(Calls calls) {
        calls.serve(Method.COPY_SLICE, (_, in) -> {
            var request = CopySlice.read(in);
            Address address = request.slice();
            return copyNextRange(
                            shards.leader(address.shard()), address.tenant(), request.standIn(), request.isNeeded())
                    .thenApply(epoch -> new ByteWriter().zigzag(epoch));
        });
    }

    /** Throws unless the tenant's state on this replica is one that its log has led to. */
    static void requireSound(Shard shard, TenantReplica tenant) {
        if (shard.reloadIfDamaged()) {
            throw ServiceException.tryOtherNode();
        }
        if (!tenant.isBetweenChanges()) {
            throw cannotBeCopied();
        }
    }

    static ServiceException cannotBeCopied() {
        return new ServiceException(Failure.CONFLICT, "the tenant's records cannot be copied");
    }

    /** Gives the epoch that the copy has then reached. */
    private CompletableFuture<Long> copyNextRange(Shard shard, int tenant, TenantRef standIn, boolean isNeeded) {
        return shard.latestIfAny(standIn.id()).thenCompose(made -> {
            if (made.isPresent() && made.get().ownership().active() != null) {
                return CompletableFuture.completedFuture(RecordCopy.DONE);
            }
            long epoch = made.map(here -> here.slice().epoch()).orElse(0L);
            long position = made.map(here -> here.slice().position()).orElse(0L);
            return shard.latestEvenIfSetAside(tenant).thenCompose(old -> {
                Optional<TenantReplica> needed = old.filter(_ -> isNeeded);
                needed.ifPresent(here -> requireSound(shard, here));
                SliceReplica records = needed.map(TenantReplica::slice).orElse(null);
                var source = new CopiedSlice(records);
                if (source.hasChangedUnder(epoch, position)) {
                    return CompletableFuture.completedFuture(RecordCopy.SPOILT);
                }
                return epoch < CopiedSlice.COMPLETE
                        ? send(shard, standIn, source, epoch)
                        : CompletableFuture.completedFuture(epoch);
            });
        });
    }

    private CompletableFuture<Long> send(Shard shard, TenantRef standIn, CopiedSlice source, long point) {
        Replayer.requireRoom(shard.id(), context.capacity().roomForCopies(shard.id(), standIn.id()));
        CopiedSlice.Range range = source.rangeAfter(point, context.settings().chunkBytes() / 2);
        return new ChunkSender(context, standIn, shard.id(), Method.DELIVER_WRITE_SET, range.epoch())
                .send(new ArrayDeque<>(List.of(range.writeSet()))::poll)
                // Another sender's range may have come first, so the next call reads how far the copy really is.
                .thenApply(_ -> Math.min(range.epoch(), CopiedSlice.COMPLETE - 1));
    }
}
