package io.idgraph.backup.recovery;

import io.idgraph.cluster.deletion.StopHome;
import io.idgraph.cluster.shard.Command;
import io.idgraph.cluster.shard.Shard;
import io.idgraph.cluster.shard.Shards;
import io.idgraph.cluster.shard.TenantReplica;
import io.idgraph.cluster.state.Address;
import io.idgraph.cluster.state.EpochHeader;
import io.idgraph.cluster.state.HomeOwnership;
import io.idgraph.cluster.state.HomeReplica;
import io.idgraph.graph.policy.Policy;
import io.idgraph.rpc.Calls;
import io.idgraph.rpc.Method;
import io.idgraph.rpc.ServiceException;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * What one shard has of a tenant.
 *
 * @param position the tenant's, when its records here last changed
 * @param isSound whether those records show one moment
 * @param successor where the home has gone from here, or {@link EpochHeader#NO_SHARD}
 * @param policy the last that is known here
 */
record ShardRemains(
        long epoch,
        long position,
        long bytes,
        boolean isSetAside,
        boolean isSound,
        int successor,
        @Nullable Policy policy,
        @Nullable HomeRemains home) {
    private static final ShardRemains NOTHING =
            new ShardRemains(0, 0, 0, false, true, EpochHeader.NO_SHARD, null, null);

    static void serve(Calls calls, Shards shards) {
        calls.serve(Method.SURVEY_SLICE, (_, in) -> {
            var address = Address.read(in);
            Shard shard = shards.leader(address.shard());
            return shard.latestEvenIfSetAside(address.tenant()).thenApply(tenant -> {
                if (shard.reloadIfDamaged()) {
                    throw ServiceException.tryOtherNode();
                }
                return tenant.map(here -> of(shard, here)).orElse(NOTHING).writeTo(new ByteWriter());
            });
        });
        // No write is acknowledged after this, even if a new release could run the tenant again.
        calls.serve(Method.STOP_HOME, (_, in) -> {
            var request = StopHome.read(in);
            return shards.leader(request.address().shard())
                    .setAside(request.tenant(), "its recovery has begun and not ended")
                    .thenApply(_ -> new ByteWriter());
        });
        calls.serve(Method.FREE_RECORDS, (_, in) -> {
            var request = StopHome.read(in);
            var drop = Command.of(Command.Kind.DROP, request.tenant(), new ByteWriter(0));
            return shards.leader(request.address().shard()).propose(drop).thenApply(_ -> new ByteWriter());
        });
    }

    private static ShardRemains of(Shard shard, TenantReplica tenant) {
        HomeOwnership ownership = tenant.ownership();
        HomeReplica home = ownership.activeOrLeaving();
        return new ShardRemains(
                tenant.slice().epoch(),
                tenant.slice().position(),
                tenant.bytes(),
                tenant.whySetAside() != null,
                tenant.isBetweenChanges() && !tenant.isDropped(),
                ownership.hasHandedOver() ? ownership.successor() : EpochHeader.NO_SHARD,
                ownership.policy(),
                home == null ? null : HomeRemains.of(shard, tenant.ref().id(), home));
    }

    /** After a loss, its slice's epoch is then that home's, and means nothing to another. */
    boolean hasHomeInOffice() {
        return home != null && successor == EpochHeader.NO_SHARD;
    }

    /** The highest position that it has seen. */
    long furthest() {
        return Math.max(position, home == null ? 0 : home.position());
    }

    static ShardRemains read(ByteReader in) {
        return new ShardRemains(
                in.varint(),
                in.varint(),
                in.varint(),
                in.bool(),
                in.bool(),
                in.smallVarint(),
                in.optional(Policy::read),
                in.optional(HomeRemains::read));
    }

    private ByteWriter writeTo(ByteWriter out) {
        out.varint(epoch)
                .varint(position)
                .varint(bytes)
                .bool(isSetAside)
                .bool(isSound)
                .varint(successor);
        return out.optional(policy, Policy::writeTo).optional(home, HomeRemains::writeTo);
    }
}
