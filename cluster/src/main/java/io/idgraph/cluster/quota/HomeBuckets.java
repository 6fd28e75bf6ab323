package io.idgraph.cluster.quota;

import io.idgraph.cluster.quota.QuotaMessages.LeaseQuota;
import io.idgraph.cluster.shard.Shards;
import io.idgraph.control.api.Directory;
import io.idgraph.control.api.Quota;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.platform.Loop;
import io.idgraph.rpc.Calls;
import io.idgraph.rpc.Method;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The one bucket of each rate, kept by the leader of the tenant's home. Nothing is stored. */
final class HomeBuckets {
    private static final long SWEEP_MILLIS = 10_000;

    private final Loop loop;
    private final Directory directory;
    private final Map<Key, TokenBucket> buckets = new LinkedHashMap<>();

    private record Key(int tenant, Rate rate) {}

    /** @param perSecond as the asker knows it, for a leader that has yet to hear of the quota */
    record Request(int tenant, Rate rate, long perSecond, long unused, TokenBucket.Ask ask) {
        static Request read(ByteReader in) {
            return new Request(
                    in.smallVarint(), in.constant(Rate.values()), in.varint(), in.varint(), TokenBucket.Ask.read(in));
        }

        void writeTo(ByteWriter out) {
            ask.writeTo(out.varint(tenant).constant(rate).varint(perSecond).varint(unused));
        }
    }

    HomeBuckets(Loop loop, Directory directory) {
        this.loop = loop;
        this.directory = directory;
    }

    void serve(Calls calls, Shards shards) {
        calls.serve(Method.LEASE_QUOTA, (_, in) -> {
            var call = LeaseQuota.read(in);
            var _ = shards.leader(call.shard());
            return CompletableFuture.completedFuture(new ByteWriter()
                    .list(call.requests(), (request, out) -> grant(request).writeTo(out)));
        });
    }

    private TokenBucket.Grant grant(Request request) {
        if (buckets.isEmpty()) {
            loop.schedule(SWEEP_MILLIS, this::sweep);
        }
        TenantEntry entry = directory.cachedTenant(request.tenant);
        long known = entry == null ? Quota.UNLIMITED : request.rate.in(entry.quota());
        TokenBucket bucket = buckets.computeIfAbsent(new Key(request.tenant, request.rate), _ -> new TokenBucket());
        bucket.setRate(Math.max(1, known == Quota.UNLIMITED ? request.perSecond : known), loop.millis());
        bucket.giveBack(request.unused);
        return bucket.grant(request.ask, loop.millis());
    }

    private void sweep() {
        long now = loop.millis();
        buckets.values().removeIf(bucket -> bucket.isIdle(now));
        if (!buckets.isEmpty()) {
            loop.schedule(SWEEP_MILLIS, this::sweep);
        }
    }
}
