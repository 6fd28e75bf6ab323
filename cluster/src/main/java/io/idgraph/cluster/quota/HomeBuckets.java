package io.idgraph.cluster.quota;

import io.idgraph.cluster.quota.QuotaMessages.LeaseQuota;
import io.idgraph.cluster.shard.Shards;
import io.idgraph.control.api.Directory;
import io.idgraph.control.api.Quota;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.platform.Loop;
import io.idgraph.rpc.Calls;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.Method;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** The one bucket of each rate, kept by the leader of the tenant's home. Nothing is stored, but those who may lead next hear of long debts. */
final class HomeBuckets {
    private static final long SWEEP_MILLIS = 10_000;
    private static final long DEBT_MILLIS_MAX = 15_000;
    private static final long MOVE_CHECK_MILLIS = 50;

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
            List<String> replicas = shards.leader(call.shard()).group().voters();
            return CompletableFuture.completedFuture(new ByteWriter().list(call.requests(), (request, out) -> {
                TokenBucket bucket = bucketOf(request.tenant, request.rate, request.perSecond);
                bucket.giveBack(request.unused);
                TokenBucket.Grant grant = bucket.grant(request.ask, loop.millis());
                if (grant.tokens() > 0) {
                    tellOfDebt(calls, request, bucket, replicas, new HashSet<>());
                }
                grant.writeTo(out);
            }));
        });
        calls.serve(Method.NOTE_DEBT, (_, in) -> {
            bucketOf(in.smallVarint(), in.constant(Rate.values()), in.varint())
                    .owe(Math.min(DEBT_MILLIS_MAX, in.varint()), loop.millis());
            return CompletableFuture.completedFuture(new ByteWriter());
        });
    }

    /** Goes on while the debt is long, since the home may move meanwhile. */
    private void tellOfDebt(Calls calls, Request request, TokenBucket bucket, List<String> voters, Set<String> told) {
        long millis = bucket.longDebtMillis(loop.millis());
        if (millis == 0) {
            return;
        }
        ByteWriter debt = new ByteWriter()
                .varint(request.tenant)
                .constant(request.rate)
                .varint(request.perSecond)
                .varint(millis);
        for (String node :
                Stream.concat(voters.stream(), nodesOfHomes(request.tenant)).toList()) {
            if (!node.equals(calls.localNode()) && told.add(node)) {
                Futures.detach(calls.call(node, Method.NOTE_DEBT, debt, millis));
            }
        }
        loop.schedule(MOVE_CHECK_MILLIS, () -> tellOfDebt(calls, request, bucket, voters, told));
    }

    private Stream<String> nodesOfHomes(int tenant) {
        return Stream.ofNullable(directory.cachedTenant(tenant))
                .flatMap(entry -> Stream.of(entry.home(), entry.wantedHome()))
                .flatMap(shard -> directory.nodesOf(shard).stream());
    }

    private TokenBucket bucketOf(int tenant, Rate rate, long perSecond) {
        if (buckets.isEmpty()) {
            loop.schedule(SWEEP_MILLIS, this::sweep);
        }
        TenantEntry entry = directory.cachedTenant(tenant);
        long known = entry == null ? Quota.UNLIMITED : rate.in(entry.quota());
        TokenBucket bucket = buckets.computeIfAbsent(new Key(tenant, rate), _ -> new TokenBucket());
        bucket.setRate(Math.max(1, known == Quota.UNLIMITED ? perSecond : known), loop.millis());
        return bucket;
    }

    private void sweep() {
        long now = loop.millis();
        buckets.values().removeIf(bucket -> bucket.isIdle(now));
        if (!buckets.isEmpty()) {
            loop.schedule(SWEEP_MILLIS, this::sweep);
        }
    }
}
