package io.idgraph.cluster.route;

import io.idgraph.cluster.api.IdentityService;
import io.idgraph.cluster.api.TenantInfo;
import io.idgraph.cluster.api.Upgrades;
import io.idgraph.cluster.state.CounterJump;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.policy.Edition;
import io.idgraph.platform.Loop;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.Method;
import io.idgraph.rpc.ServiceException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntSupplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Asks tenants' homes to describe them, and keeps the spellings that can no longer change. */
public final class Descriptions {
    private static final long UPGRADE_WATCH_MILLIS = 30_000;

    private final Loop loop;
    private final HomeRouter router;
    private final Map<Integer, Fixed> fixedSpellings = new ConcurrentHashMap<>();
    private final Map<Integer, Upgrades> upgradeTimes = new ConcurrentHashMap<>();

    private final AtomicLong version = new AtomicLong();

    /** At most one question is under way for each tenant, however many requests wait. */
    private final Map<Integer, CompletableFuture<String>> spellingsAsked = new HashMap<>();

    /** It is final only until the tenant goes back, so it holds for the positions up to the next leap. */
    private record Fixed(String spelling, long era) {}

    public Descriptions(Loop loop, HomeRouter router) {
        this.loop = loop;
        this.router = router;
    }

    /** Nothing else would tell this node that a tenant with a fixed spelling has been upgraded since. */
    public void watchForUpgrades(IntSupplier level) {
        loop.schedule(UPGRADE_WATCH_MILLIS, () -> {
            if (fixedSpellings
                    .keySet()
                    .removeIf(tenant ->
                            upgradeTimes.getOrDefault(tenant, Upgrades.PENDING).isPendingAt(level.getAsInt()))) {
                version.incrementAndGet();
            }
            watchForUpgrades(level);
        });
    }

    public CompletableFuture<TenantInfo> latest(TenantEntry tenant, long deadline) {
        return describe(tenant, IdentityService.LATEST, deadline);
    }

    /** 0 before the first change of policy has created the home. */
    public CompletableFuture<Long> position(TenantEntry tenant, long deadline) {
        return latest(tenant, deadline)
                .thenApply(TenantInfo::position)
                .exceptionallyCompose(thrown -> ServiceException.of(thrown).failure() == Failure.UNKNOWN_TENANT
                        ? CompletableFuture.completedFuture(0L)
                        : CompletableFuture.failedFuture(thrown));
    }

    /** Any thread. */
    @Nullable
    public String fixedSpelling(TenantEntry tenant) {
        Fixed fixed = fixedSpellings.get(tenant.id());
        return fixed == null ? null : fixed.spelling();
    }

    /** Up to which era the tenant is known to have this spelling, or -1. Any thread. */
    public long lastEraWith(TenantEntry tenant, String spelling) {
        Fixed fixed = fixedSpellings.get(tenant.id());
        return fixed != null && fixed.spelling().equals(spelling) ? fixed.era() : -1;
    }

    /** For a write that the home has refused for its spelling. */
    public void doubtSpelling(TenantEntry tenant) {
        fixedSpellings.remove(tenant.id());
        version.incrementAndGet();
    }

    /** Rises when what was known of a tenant with a fixed spelling no longer holds. Any thread. */
    public long version() {
        return version.get();
    }

    /** Fails a read that has just begun if its answer comes from beyond a loss that has changed the spelling. */
    public <R> CompletableFuture<R> requireSameSpelling(
            TenantEntry tenant, CompletableFuture<R> read, ToLongFunction<R> asOf, long deadline) {
        Fixed used = fixedSpellings.get(tenant.id());
        if (used == null
                || (read.state() == Future.State.SUCCESS
                        && CounterJump.eraOf(asOf.applyAsLong(read.resultNow())) <= used.era())) {
            return read;
        }
        return read.thenCompose(result -> {
            long position = asOf.applyAsLong(result);
            return CounterJump.eraOf(position) <= used.era()
                    ? read
                    : describe(tenant, position, deadline)
                            .thenCompose(info -> spellingOf(info).equals(used.spelling())
                                    ? read
                                    : ServiceException.failed(
                                            Failure.UNAVAILABLE,
                                            "phone_region or hashed_emails has changed; ask again"));
        });
    }

    /** Any thread. */
    public Upgrades upgradesOf(TenantEntry tenant) {
        return upgradeTimes.getOrDefault(tenant.id(), Upgrades.PENDING);
    }

    /** A replica that has identifiers has the final spelling, so the leader is needed only for an empty tenant. */
    public CompletableFuture<String> spelling(TenantEntry tenant) {
        long deadline = loop.millis() + HomeRouter.CALL_MILLIS_MAX;
        CompletableFuture<String> earlier = spellingsAsked.get(tenant.id());
        // Whatever comes of a question that began before this call may be out of date, a failure too.
        return earlier == null || fixedSpelling(tenant) != null
                ? sharedSpelling(tenant, deadline)
                : earlier.handle((_, _) -> true).thenCompose(_ -> sharedSpelling(tenant, deadline));
    }

    private CompletableFuture<String> sharedSpelling(TenantEntry tenant, long deadline) {
        String fixed = fixedSpelling(tenant);
        if (fixed != null) {
            return CompletableFuture.completedFuture(fixed);
        }
        CompletableFuture<String> asked = spellingsAsked.get(tenant.id());
        if (asked == null) {
            asked = askSpelling(tenant, deadline).whenComplete((_, _) -> spellingsAsked.remove(tenant.id()));
            if (!asked.isDone()) {
                spellingsAsked.put(tenant.id(), asked);
            }
        }
        return asked.copy();
    }

    private CompletableFuture<String> askSpelling(TenantEntry tenant, long deadline) {
        CompletableFuture<TenantInfo> certain = latest(tenant, deadline);
        Futures.onSuccess(describe(tenant, 0, deadline), info -> {
            if (info.counts().identifiers() > 0) {
                certain.complete(info);
            }
        });
        return certain.thenApply(Descriptions::spellingOf);
    }

    private CompletableFuture<TenantInfo> describe(TenantEntry tenant, long atLeast, long deadline) {
        return router.call(tenant, Method.DESCRIBE_TENANT, (out, _) -> out.zigzag(atLeast), atLeast, deadline)
                .thenApply(reply -> {
                    var info = TenantInfo.read(reply);
                    remember(tenant.id(), info);
                    return info;
                });
    }

    private void remember(int tenant, TenantInfo info) {
        Fixed before = fixedSpellings.get(tenant);
        Upgrades upgrades = Upgrades.of(info.policy());
        boolean isUpgraded = !upgrades.equals(upgradeTimes.put(tenant, upgrades));
        if (info.policy().edition() != Edition.FIRST) {
            fixedSpellings.compute(
                    tenant,
                    (_, _) -> info.counts().identifiers() > 0
                            ? new Fixed(spellingOf(info), CounterJump.eraOf(info.position()))
                            : null);
        }
        if (before != null && (isUpgraded || !before.equals(fixedSpellings.get(tenant)))) {
            version.incrementAndGet();
        }
    }

    private static String spellingOf(TenantInfo info) {
        return info.policy().spelling().code();
    }
}
