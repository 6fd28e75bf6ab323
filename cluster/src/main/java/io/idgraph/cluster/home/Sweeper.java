package io.idgraph.cluster.home;

import io.idgraph.cluster.epoch.LeaderContext;
import io.idgraph.cluster.shard.TenantReplica;
import io.idgraph.cluster.state.HomeReplica;
import io.idgraph.graph.policy.Edition;
import io.idgraph.graph.policy.Policy;
import io.idgraph.graph.state.Horizons;
import io.idgraph.graph.sweep.SweepSearch;
import io.idgraph.graph.table.Keys;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Searches a tenant for identifiers that are due while its writes go on, and appends the entries that expire them.
 * Only its end is replicated: a new leader sweeps at once, from a random key, so that short terms cover all keys too.
 */
final class Sweeper {
    /** A sweep can miss an identifier whose profile moves, so a day has several. */
    private static final long INTERVAL_MILLIS = TimeUnit.HOURS.toMillis(6);

    /** New identifiers that come to this part of the tenant bring the next sweep forward, so that memory follows what is live. */
    private static final int GROWTH_DIVISOR = 4;

    private static final int GROWTH_MIN = 10_000;

    /** A full tenant does not grow, so its refusals bring the next sweep forward. This is its rest if none is due. */
    private static final long REST_WHEN_FULL_MILLIS = 60_000;

    private final LeaderContext context;
    private final TenantReplica tenant;
    private final Sequencer sequencer;
    private final SweepPace pace;
    private final Concealer concealer;

    private Map<String, Integer> daysByType = Map.of();
    private @Nullable PacedSearch sweep;
    private CompletableFuture<?> barring = CompletableFuture.completedFuture(null);
    private long nextAtMillis;
    private long nextAtCreated;
    private long endedAtMillis;

    Sweeper(LeaderContext context, TenantReplica tenant, Sequencer sequencer, SweepPace pace) {
        this.context = context;
        this.tenant = tenant;
        this.sequencer = sequencer;
        this.pace = pace;
        concealer = new Concealer(context.loop(), tenant, sequencer, pace);
    }

    /** Called now and then. A step that has failed is taken up by the next call. */
    void look(HomeReplica home) {
        concealer.look(home);
        followPolicy();
        if (sweep == null && isDue(home)) {
            begin(home);
        }
        if (sweep != null) {
            sweep.resume();
        }
    }

    /** Must be called after a change of policy before writes go on, so that no entry follows a policy that has ended. */
    void followPolicy() {
        HomeReplica home = tenant.ownership().active();
        if (home != null && !home.rules().policy().expireAfterDays().equals(daysByType)) {
            dropSweep();
            daysByType = home.rules().policy().expireAfterDays();
            nextAtMillis = Long.MIN_VALUE;
        }
    }

    /** Must be called before writes are ordered. A link without a time that came before the first sweep would be removed unasked. */
    void barUndated(HomeReplica home) {
        Set<String> types = home.rules().policy().expireAfterDays().keySet();
        if (!types.isEmpty()
                && barring.isDone()
                && !home.rules().horizons().byType().keySet().containsAll(types)) {
            followPolicy();
            barring = sequencer
                    .prepend(home, SweepSearch.barUndated(types, home.rules().horizons()))
                    .result();
        }
    }

    /** A write has been refused for want of room, which a sweep may make. */
    void noteShortage() {
        if (sweep == null) {
            nextAtMillis = Math.min(nextAtMillis, endedAtMillis + REST_WHEN_FULL_MILLIS);
        }
    }

    void close() {
        concealer.close();
        dropSweep();
    }

    private void dropSweep() {
        barring.completeExceptionally(PacedSearch.outdated());
        PacedSearch ended = sweep;
        sweep = null;
        if (ended != null) {
            ended.close();
        }
    }

    boolean isUnderWay() {
        return sweep != null || concealer.isUnderWay();
    }

    boolean hasNewWork(HomeReplica home) {
        return isDue(home) || (Concealer.isBehind(home) && !concealer.isUnderWay());
    }

    private boolean isDue(HomeReplica home) {
        return !daysByType.isEmpty() && (context.loop().millis() >= nextAtMillis || everCreated(home) >= nextAtCreated);
    }

    private void begin(HomeReplica home) {
        Policy policy = home.rules().policy();
        OptionalLong present = context.directory().sureMillis();
        if (present.isEmpty()) {
            return; // A horizon never falls, so no minority of clocks may set one.
        }
        long firstKey = context.loop().random().nextLong(Keys.END);
        Horizons horizons = SweepSearch.horizonsAt(policy, present.getAsLong());
        var search = new SweepSearch(policy, horizons, firstKey);
        // It is to be over before the tenant has taken in enough for the next.
        long createdBefore = everCreated(home);
        long growth = Math.max(GROWTH_MIN, home.rules().counts().identifiers() / GROWTH_DIVISOR);
        Predicate<HomeReplica> isBehind = now -> everCreated(now) - createdBefore > search.progress() * growth;
        sweep = new PacedSearch(tenant, sequencer, pace, search::nextStep, search::isDone, isBehind, _ -> ended());
        sweep.endWith(
                now -> SweepSearch.ending(now.rules().edition().isAtLeast(Edition.SIXTH) ? horizons : Horizons.NONE));
        nextAtCreated = createdBefore + growth;
        nextAtMillis = context.loop().millis() + INTERVAL_MILLIS;
    }

    private void ended() {
        sweep = null;
        endedAtMillis = context.loop().millis();
    }

    private static long everCreated(HomeReplica home) {
        return home.rules().counts().identifiers() + home.rules().counters().removedIdentifiers;
    }
}
