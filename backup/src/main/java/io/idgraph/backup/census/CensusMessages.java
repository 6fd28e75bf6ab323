package io.idgraph.backup.census;

import io.idgraph.cluster.shard.Commands.Yield;
import io.idgraph.cluster.state.OwnershipClaim;
import io.idgraph.cluster.state.TenantRef;
import io.idgraph.graph.policy.Policy;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The bodies of the calls of a census, each named after its {@code Method}. */
final class CensusMessages {
    private CensusMessages() {}

    record OpenShard(int shard, long closure, int era) {
        static OpenShard read(ByteReader in) {
            return new OpenShard(in.smallVarint(), in.varint(), in.smallVarint());
        }

        ByteWriter encode() {
            return new ByteWriter().varint(shard).varint(closure).varint(era);
        }
    }

    record ObeyCensus(int shard, List<CensusOrder> orders) {
        /** In place of the flag before an order. Since level 2. */
        private static final int YIELD_WITH_EPOCH = 2;

        static ObeyCensus read(ByteReader in) {
            var request = new ObeyCensus(in.smallVarint(), new ArrayList<>());
            while (in.hasMore()) {
                request.orders.add(readOrder(TenantRef.read(in), in));
            }
            return request;
        }

        ByteWriter encode() {
            var out = new ByteWriter().varint(shard);
            orders.forEach(order -> writeOrder(order, out));
            return out;
        }

        private static CensusOrder readOrder(TenantRef tenant, ByteReader in) {
            boolean hasEpoch = in.skipIf(YIELD_WITH_EPOCH);
            return hasEpoch || in.bool()
                    ? new YieldOrder(
                            tenant,
                            new Yield(in.varint(), in.varint(), OwnershipClaim.read(in), hasEpoch ? in.varint() : 0))
                    : new SetAsideOrder(tenant, in.string(), in.optional(Policy::read));
        }

        private static void writeOrder(CensusOrder order, ByteWriter out) {
            switch (order) {
                case YieldOrder(var tenant, var body) ->
                    body.writeTo(tenant.writeTo(out).u8(body.epochOwed() == 0 ? 1 : YIELD_WITH_EPOCH));
                case SetAsideOrder(var tenant, var cause, var policy) ->
                    tenant.writeTo(out).bool(false).string(cause).optional(policy, Policy::writeTo);
            }
        }
    }

    /** What a shard must do with its part of one tenant. */
    sealed interface CensusOrder {}

    record YieldOrder(TenantRef tenant, Yield body) implements CensusOrder {}

    record SetAsideOrder(
            TenantRef tenant, String cause, @Nullable Policy policy) implements CensusOrder {}
}
