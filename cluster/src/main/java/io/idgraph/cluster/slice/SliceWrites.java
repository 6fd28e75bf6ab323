package io.idgraph.cluster.slice;

import io.idgraph.cluster.admission.Capacity;
import io.idgraph.cluster.shard.Command;
import io.idgraph.cluster.shard.Shard;
import io.idgraph.cluster.shard.Shards;
import io.idgraph.cluster.shard.TenantReplica;
import io.idgraph.cluster.state.Address;
import io.idgraph.cluster.state.SliceReplica;
import io.idgraph.cluster.state.TenantRef;
import io.idgraph.cluster.transfer.Chunk;
import io.idgraph.control.api.Censuses;
import io.idgraph.platform.Loop;
import io.idgraph.rpc.Calls;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.Method;
import io.idgraph.rpc.ServiceException;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Commits the write sets that homes send to this node's slices. The reply says whether the tenant's room is low. */
public final class SliceWrites {
    private static final long ASK_MILLIS = 2_000;

    private final Shards shards;
    private final Capacity capacity;
    private final Censuses censuses;
    private final Loop loop;
    private final WriteSetOrder order;

    public SliceWrites(Shards shards, Capacity capacity, Censuses censuses, Loop loop) {
        this.shards = shards;
        this.capacity = capacity;
        this.censuses = censuses;
        this.loop = loop;
        order = new WriteSetOrder(loop);
    }

    public void serve(Calls calls) {
        calls.serve(Method.DELIVER_WRITE_SET, (_, in) -> {
            Shard shard = shards.leader(in.smallVarint());
            return commit(shard, in, false).whenComplete((_, thrown) -> askForCensusIfDisagreeing(shard, thrown));
        });
        calls.serve(Method.DELIVER_EARLY_WRITE_SET, (_, in) -> commitAfter(in.varint(), in.smallVarint(), in, false));
        calls.serve(Method.DELIVER_WRITE_SET_AT_TICK, (_, in) -> commitAfter(in.varint(), in.smallVarint(), in, true));
    }

    /** If it is refused, its sender waits for the one before, and only a second refusal shows a lost history. */
    private CompletableFuture<ByteWriter> commitAfter(long epoch, int shardId, ByteReader in, boolean mayWait) {
        var slice = new Address(shardId, TenantRef.read(in.fork()).id());
        TenantReplica tenant = shards.leader(shardId).tenant(slice.tenant());
        CompletableFuture<Void> turn = tenant != null && tenant.slice().epoch() >= epoch
                ? CompletableFuture.completedFuture(null)
                : order.after(slice, epoch);
        return turn.thenCompose(_ -> commit(shards.leader(shardId), in, mayWait))
                .exceptionallyCompose(thrown -> CompletableFuture.failedFuture(
                        SliceReplica.isDisagreement(ServiceException.of(thrown))
                                ? WriteSetOrder.outOfOrder()
                                : thrown));
    }

    private CompletableFuture<ByteWriter> commit(Shard shard, ByteReader in, boolean mayWait) {
        var command = Command.ofChunk(Command.Kind.WRITE_SET, in);
        int tenant = command.tenant().id();
        var result = mayWait ? shard.proposeByTick(command) : shard.propose(command);
        order.noteProposed(new Address(shard.id(), tenant), Chunk.serialOf(command.body()), result);
        return result.thenApply(_ -> {
            // The next draft counts on the write set, and asks a follower if this leader is late.
            if (shard.leads()) {
                shard.announceCommits();
            }
            return new ByteWriter().bool(capacity.isLow(shard.id(), tenant));
        });
    }

    /** Disks have gone back unannounced. Without a census the tenant would wait for ever, and could not be recovered. */
    private void askForCensusIfDisagreeing(Shard shard, @Nullable Throwable thrown) {
        if (thrown != null && SliceReplica.isDisagreement(ServiceException.of(thrown))) {
            Futures.detach(censuses.askFor(shard.id(), loop.millis() + ASK_MILLIS));
        }
    }
}
