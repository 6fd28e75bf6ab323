package io.idgraph.cluster.home;

import io.idgraph.cluster.call.Calls;
import io.idgraph.cluster.call.Method;
import io.idgraph.cluster.read.Address;
import io.idgraph.cluster.shard.Chunk;
import io.idgraph.cluster.shard.Command;
import io.idgraph.cluster.shard.Shard;
import io.idgraph.cluster.shard.Shards;
import io.idgraph.cluster.shard.TenantRef;
import io.idgraph.cluster.shard.TenantReplica;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.rules.PolicyChange;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Serves the calls that add to a shard's log. */
public final class HomeWrites {
    private final Shards shards;
    private final Sequencers sequencers;
    private final Capacity capacity;

    public HomeWrites(Shards shards, Sequencers sequencers, Capacity capacity) {
        this.shards = shards;
        this.sequencers = sequencers;
        this.capacity = capacity;
    }

    public void serve(Calls calls) {
        calls.serve(Method.WRITE_EVENTS, (from, in) -> writeEvents(in, !from.equals(calls.localNode())));
        calls.serve(Method.CHANGE_POLICY, (_, in) -> changePolicy(in));
        calls.serve(Method.DELIVER_WRITE_SET, (_, in) -> commit(Command.Kind.WRITE_SET, in));
        calls.serve(Method.ADOPT_HOME, (_, in) -> commit(Command.Kind.ADOPT, in));
    }

    private CompletableFuture<ByteWriter> writeEvents(ByteReader in, boolean fromPeer) {
        var address = Address.read(in);
        Shard shard = shards.leader(address.shard());
        String phoneRegion = in.string();
        var batch = EventBatch.of(in);
        if (fromPeer) {
            // Once committed, a batch that the rules cannot run would stop every replica, and again at each start.
            batch.check();
        }
        return sequencer(shard, address.tenant())
                .thenCompose(sequencer -> sequencer.write(batch, phoneRegion))
                .thenApply(outcomes -> new ByteWriter().add(outcomes::writeTo));
    }

    /** Only the shard that the control group names may create the tenant; a successor must wait to adopt it. */
    private CompletableFuture<ByteWriter> changePolicy(ByteReader in) {
        var address = Address.read(in);
        Shard shard = shards.leader(address.shard());
        var ref = new TenantRef(address.tenant(), in.i64());
        boolean mayCreate = in.bool();
        var command = Command.of(Command.Kind.POLICY, ref, new ByteWriter().add(PolicyChange.read(in)::writeTo));

        CompletableFuture<?> saved = mayCreate && withHomeHere(shard, ref.id()) == null
                ? shard.propose(command)
                : sequencer(shard, ref.id()).thenCompose(sequencer -> sequencer.commitWhileStill(command));
        return saved.thenApply(_ -> new ByteWriter());
    }

    private CompletableFuture<ByteWriter> commit(Command.Kind kind, ByteReader in) {
        Shard shard = shards.leader(in.smallVarint());
        var command = Command.of(kind, TenantRef.read(in), in);
        Chunk.read(in); // Throws here, in place of on every replica.
        return shard.propose(command).thenApply(_ -> new ByteWriter().bool(capacity.isFull(shard.id())));
    }

    private static @Nullable TenantReplica withHomeHere(Shard shard, int tenantId) {
        TenantReplica tenant = shard.tenant(tenantId);
        return tenant != null && tenant.succession().active() != null ? tenant : null;
    }

    /** Saying that the home is not here takes a leadership check; using it does not. */
    private CompletableFuture<Sequencer> sequencer(Shard shard, int tenantId) {
        TenantReplica here = withHomeHere(shard, tenantId);
        if (here != null) {
            return CompletableFuture.completedFuture(sequencers.of(shard, here));
        }
        return shard.latest(tenantId).thenApply(tenant -> {
            tenant.succession().require();
            return sequencers.of(shard, tenant);
        });
    }
}
