package io.idgraph.cluster.recovery;

import io.idgraph.cluster.epoch.LeaderContext;
import io.idgraph.cluster.shard.TenantReplica;
import io.idgraph.cluster.state.Address;
import io.idgraph.rpc.Method;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.Collection;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** How far one shard's records of a tenant have got, and what they weigh. */
record SliceSurvey(long epoch, long position, long bytes, boolean isFreed) {
    static final SliceSurvey NONE = new SliceSurvey(0, 0, 0, false);

    static SliceSurvey of(Optional<TenantReplica> tenant) {
        return tenant.map(here ->
                        new SliceSurvey(here.slice().epoch(), here.slice().position(), here.bytes(), here.isDropped()))
                .orElse(NONE);
    }

    static CompletableFuture<Map<Integer, SliceSurvey>> ask(
            LeaderContext context, int tenant, Collection<Integer> shards) {
        return RecordCopy.onEach(
                shards,
                shard -> context.groups()
                        .toLeader(shard, Method.SURVEY_SLICE, new Address(shard, tenant).request(), context.deadline())
                        .thenApply(SliceSurvey::read));
    }

    static SliceSurvey read(ByteReader in) {
        return new SliceSurvey(in.varint(), in.varint(), in.varint(), in.bool());
    }

    ByteWriter writeTo(ByteWriter out) {
        return out.varint(epoch).varint(position).varint(bytes).bool(isFreed);
    }
}
