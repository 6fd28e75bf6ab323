package io.idgraph.cluster.quota;

import io.idgraph.cluster.api.ShardWrite;
import io.idgraph.cluster.quota.QuotaMessages.LeaseQuota;
import io.idgraph.control.api.Directory;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.platform.Loop;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.GroupCalls;
import io.idgraph.rpc.Method;
import io.idgraph.rpc.ServiceException;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** One loop's {@link Lease}s, and their calls to the {@link HomeBuckets}. A lease that is not used costs nothing. */
final class Leases {
    /** The longest that a request waits for a silent leader. */
    private static final long CALL_MILLIS = 500;

    private static final long UNUSED_MILLIS = 500;

    private final Loop loop;
    private final GroupCalls groups;
    private final Directory directory;
    private final Map<Integer, Lease> ofEvents = new ConcurrentHashMap<>();
    private final Map<Integer, Lease> ofLookups = new ConcurrentHashMap<>();

    /** By shard, those to be renewed in one call. */
    private final Map<Integer, List<Lease>> due = new TreeMap<>();

    private final Set<Lease> inUse = new LinkedHashSet<>();

    /** The shards whose leaders have not answered, and the buckets that stand in for theirs. */
    private final Set<Integer> silent = new HashSet<>();

    private final Map<Lease, TokenBucket> ownBuckets = new LinkedHashMap<>();
    private boolean isSweeping;
    private int loops = 1;

    Leases(Loop loop, GroupCalls groups, Directory directory) {
        this.loop = loop;
        this.groups = groups;
        this.directory = directory;
    }

    /** Any thread. */
    Lease of(TenantEntry tenant, Rate rate) {
        Map<Integer, Lease> leases = rate == Rate.EVENTS ? ofEvents : ofLookups;
        Lease known = leases.get(tenant.id());
        return known != null && known.quota.equals(tenant.quota())
                ? known
                : leases.merge(
                        tenant.id(),
                        new Lease(tenant, rate, loop, this::renew),
                        (old, fresh) -> old.quota.equals(fresh.quota) ? old : fresh);
    }

    private void renew(Lease lease) {
        inUse.add(lease);
        sweepLater();
        int shard = shardOf(lease);
        if (silent.contains(shard)) {
            renewAlone(lease, lease.renewal(loops));
            return;
        }
        if (due.isEmpty()) {
            loop.execute(() -> {
                var all = new TreeMap<>(due);
                due.clear();
                all.forEach(this::renewAt);
            });
        }
        due.computeIfAbsent(shard, _ -> new ArrayList<>()).add(lease);
    }

    private void renewAt(int shard, List<Lease> leases) {
        List<HomeBuckets.Request> requests =
                leases.stream().map(lease -> lease.renewal(loops)).toList();
        Futures.whenDone(call(shard, requests), (grants, failure) -> {
            if (failure != null && silent.add(shard)) {
                awaitLeader(shard);
            }
            for (int i = 0; i < leases.size(); i++) {
                if (failure == null) {
                    leases.get(i).renewed(grants.get(i));
                } else {
                    renewAlone(leases.get(i), requests.get(i));
                }
            }
        });
    }

    private void renewAlone(Lease lease, HomeBuckets.Request request) {
        TokenBucket bucket = ownBuckets.computeIfAbsent(lease, _ -> {
            var own = new TokenBucket();
            own.setRate(lease.shareAlone(loops), loop.millis());
            return own;
        });
        // The home's bucket would never hear of a large batch's debt.
        TokenBucket.Ask ask = request.ask();
        List<Integer> small = ask.needs().stream()
                .takeWhile(need -> need <= TokenBucket.mostWithoutLongDebt(request.perSecond()))
                .toList();
        TokenBucket.Grant grant =
                bucket.grant(new TokenBucket.Ask(small, ask.spare(), ask.foundEmpty()), loop.millis());
        lease.renewed(
                small.size() == ask.needs().size()
                        ? grant
                        : new TokenBucket.Grant(grant.tokens(), Math.max(CALL_MILLIS, grant.waitMillis())));
    }

    private void awaitLeader(int shard) {
        Futures.whenDone(call(shard, List.of()), (_, failure) -> {
            if (failure == null || !isSweeping) {
                silent.remove(shard);
            } else {
                loop.schedule(CALL_MILLIS, () -> awaitLeader(shard));
            }
        });
    }

    private void sweepLater() {
        if (!isSweeping) {
            isSweeping = true;
            loops = Math.max(1, directory.loopCount());
            loop.schedule(UNUSED_MILLIS, this::sweep);
        }
    }

    /** Gives back the tokens that traffic has left behind. */
    private void sweep() {
        long now = loop.millis();
        Map<Integer, List<HomeBuckets.Request>> unused = new TreeMap<>();
        for (Iterator<Lease> leases = inUse.iterator(); leases.hasNext(); ) {
            Lease lease = leases.next();
            if (!lease.wasRenewedSince(now - UNUSED_MILLIS)) {
                leases.remove();
                HomeBuckets.Request request = lease.surrender(loops);
                if (request != null) {
                    unused.computeIfAbsent(shardOf(lease), _ -> new ArrayList<>())
                            .add(request);
                }
            }
        }
        unused.forEach((shard, requests) -> Futures.detach(call(shard, requests)));
        ownBuckets.values().removeIf(bucket -> bucket.isIdle(now));
        isSweeping = false;
        if (!inUse.isEmpty() || !ownBuckets.isEmpty()) {
            sweepLater();
        }
    }

    private CompletableFuture<List<TokenBucket.Grant>> call(int shard, List<HomeBuckets.Request> requests) {
        if (shard == ShardWrite.NO_SHARD) {
            return ServiceException.failed(Failure.UNKNOWN_TENANT, "the tenant is gone");
        }
        ByteWriter body = new LeaseQuota(shard, requests).encode();
        return groups.toLeader(shard, Method.LEASE_QUOTA, body, loop.millis() + CALL_MILLIS)
                .thenApply(in -> in.list(TokenBucket.Grant::read));
    }

    private int shardOf(Lease lease) {
        TenantEntry entry = directory.cachedTenant(lease.tenant);
        return entry == null ? ShardWrite.NO_SHARD : entry.home();
    }
}
