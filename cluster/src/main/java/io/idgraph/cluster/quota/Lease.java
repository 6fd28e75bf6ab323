package io.idgraph.cluster.quota;

import io.idgraph.cluster.api.Allowance;
import io.idgraph.control.api.Quota;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.platform.Loop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The tokens that one loop holds of a tenant's bucket. It asks for more before they run out, as many as it has lately
 * used in a fifth of a second, so the rate follows the traffic from node to node.
 */
final class Lease implements Allowance {
    private static final long AHEAD_MILLIS = 200;

    /** How long an empty bucket is left alone. */
    private static final long DRY_MILLIS = 100;

    private static final long PAUSE_MILLIS = 500;

    /** So that a client soon notices a raised quota. */
    private static final int RETRY_SECONDS_MAX = 30;

    final int tenant;
    final Quota quota;
    private final Rate rate;
    private final long perSecond;
    private final Loop loop;
    private final Consumer<Lease> renew;
    private final Queue<Waiter> waiters = new ArrayDeque<>(1);
    private long tokens;
    private long renewBelow;
    private boolean isRenewing;
    private @Nullable Denial whileDry;
    private long dryAt = Long.MIN_VALUE;
    private boolean hasDenied;
    private @Nullable Denial whilePaused;
    private long spent;
    private long spentAtRenewal;
    private long renewedAt;
    private long spentAtSample;
    private long sampledAt;
    private long recentPerSecond;

    private record Waiter(int amount, CompletableFuture<@Nullable Denial> verdict) {}

    /** @param renew runs on the loop, and must lead to {@link #renewed} */
    Lease(TenantEntry entry, Rate rate, Loop loop, Consumer<Lease> renew) {
        tenant = entry.id();
        quota = entry.quota();
        perSecond = rate.in(quota);
        this.rate = rate;
        this.loop = loop;
        this.renew = renew;
        tokens = perSecond == Quota.UNLIMITED ? Long.MAX_VALUE : 0;
        whilePaused = perSecond == 0 ? new Denial(rate.denial(0), 1) : null;
    }

    @Override
    public synchronized CompletableFuture<@Nullable Denial> take(int amount) {
        var verdict = new CompletableFuture<@Nullable Denial>();
        if (has(amount)) {
            spend(amount);
            verdict.complete(null);
        } else if (perSecond > 0 && perSecond != Quota.UNLIMITED && amount > TokenBucket.mostAtOnce(perSecond)) {
            verdict.complete(new Denial(rate.denialOfBatch(perSecond, amount), 1));
        } else if (whilePaused != null || whileDry != null) {
            hasDenied = true;
            verdict.complete(standingDenial());
        } else {
            waiters.add(new Waiter(amount, verdict));
            renewIfLow();
        }
        return verdict;
    }

    @Override
    public synchronized boolean has(int amount) {
        return tokens >= amount && whilePaused == null && waiters.isEmpty();
    }

    @Override
    public synchronized void spend(int amount) {
        tokens -= amount;
        spent += amount;
        renewIfLow();
    }

    @Override
    public synchronized @Nullable Denial standingDenial() {
        return whilePaused != null || !hasDenied ? whilePaused : whileDry;
    }

    @Override
    public synchronized void pause(String message) {
        if (whilePaused == null) {
            whilePaused = new Denial(message, 1);
            loop.execute(() -> loop.schedule(PAUSE_MILLIS, this::endPause));
        }
    }

    /** What to ask of the bucket. This and the methods below are for the loop. */
    synchronized HomeBuckets.Request renewal(int loops) {
        long now = loop.millis();
        long expected = (spent - spentAtRenewal) * AHEAD_MILLIS / Math.max(AHEAD_MILLIS / 4, now - renewedAt);
        long spare = Math.max(reserve(loops), Math.min(expected, perSecond / 10));
        spentAtRenewal = spent;
        renewedAt = now;
        renewBelow = spare / 2;
        if (spent == 0 || now - sampledAt >= 1000) {
            recentPerSecond = (spent - spentAtSample) * 1000 / Math.max(1, now - sampledAt);
            spentAtSample = spent;
            sampledAt = now;
        }
        List<Integer> needs = new ArrayList<>(waiters.size());
        waiters.forEach(waiter -> needs.add((int) Math.max(0, waiter.amount - (needs.isEmpty() ? tokens : 0))));
        var ask = new TokenBucket.Ask(needs, spare, dryAt >= now - TokenBucket.LATELY_MILLIS);
        return new HomeBuckets.Request(tenant, rate, perSecond, 0, ask);
    }

    void renewed(TokenBucket.Grant grant) {
        // Outside the lock, since a verdict sets its request going.
        settle(grant).forEach(Runnable::run);
    }

    /** The rate at which this loop goes on while the bucket cannot be reached. */
    synchronized long shareAlone(int loops) {
        return Math.clamp(recentPerSecond, Math.ceilDiv(perSecond, loops), perSecond);
    }

    synchronized boolean wasRenewedSince(long millis) {
        return isRenewing || renewedAt >= millis;
    }

    /** Gives up all but its reserve. Null if it has no more. */
    synchronized HomeBuckets.@Nullable Request surrender(int loops) {
        long unused = tokens - reserve(loops);
        if (unused <= 0) {
            return null;
        }
        tokens -= unused;
        renewBelow = tokens / 2;
        return new HomeBuckets.Request(tenant, rate, perSecond, unused, new TokenBucket.Ask(List.of(), 0, false));
    }

    /** Kept however long, so that sparse requests need not wait. All loops' together are a quarter of a second's worth. */
    private long reserve(int loops) {
        return perSecond / (4L * loops);
    }

    private synchronized List<Runnable> settle(TokenBucket.Grant grant) {
        tokens += grant.tokens();
        isRenewing = false;
        hasDenied = false;
        if (grant.waitMillis() > 0) {
            whileDry = new Denial(
                    rate.denial(perSecond), Math.clamp(Math.ceilDiv(grant.waitMillis(), 1000), 1, RETRY_SECONDS_MAX));
            dryAt = loop.millis();
            loop.schedule(DRY_MILLIS, this::endDry);
        }
        List<Runnable> verdicts = new ArrayList<>(waiters.size());
        while (!waiters.isEmpty() && (whileDry != null || waiters.element().amount <= tokens)) {
            Waiter waiter = waiters.remove();
            Denial denial = waiter.amount <= tokens ? null : whileDry;
            if (denial == null) {
                tokens -= waiter.amount;
                spent += waiter.amount;
            }
            hasDenied |= denial != null;
            verdicts.add(() -> waiter.verdict.complete(denial));
        }
        renewIfLow();
        return verdicts;
    }

    private void renewIfLow() {
        if (!isRenewing && whileDry == null && (tokens < renewBelow || !waiters.isEmpty())) {
            isRenewing = true;
            loop.execute(() -> renew.accept(this));
        }
    }

    private synchronized void endDry() {
        whileDry = null;
    }

    private synchronized void endPause() {
        whilePaused = null;
    }
}
