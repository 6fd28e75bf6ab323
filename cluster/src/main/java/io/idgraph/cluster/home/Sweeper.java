package io.idgraph.cluster.home;

import io.idgraph.cluster.admission.Write;
import io.idgraph.cluster.epoch.LeaderContext;
import io.idgraph.cluster.shard.TenantReplica;
import io.idgraph.cluster.state.HomeReplica;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.EventCursor;
import io.idgraph.graph.policy.Policy;
import io.idgraph.graph.sweep.SweepSearch;
import io.idgraph.graph.table.Keys;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.ServiceException;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Searches a tenant for identifiers that are due while its writes go on, and appends the entries that expire them.
 * Nothing here is replicated: a new leader sweeps at once, from a random key, so that short terms cover all keys too.
 */
final class Sweeper {
    /** A sweep can miss an identifier whose profile moves, so a day has several. */
    private static final long INTERVAL_MILLIS = TimeUnit.HOURS.toMillis(6);

    /** Growth by this part of the tenant brings the next sweep forward, so that memory follows what is live. */
    private static final int GROWTH_DIVISOR = 4;

    private static final int GROWTH_MIN = 10_000;

    private final LeaderContext context;
    private final TenantReplica tenant;
    private final Sequencer sequencer;
    private final SweepPace pace;

    private Map<String, Integer> daysByType = Map.of();
    private @Nullable Sweep sweep;
    private CompletableFuture<?> barring = CompletableFuture.completedFuture(null);
    private long nextAtMillis;
    private long nextAtIdentifiers;

    Sweeper(LeaderContext context, TenantReplica tenant, Sequencer sequencer, SweepPace pace) {
        this.context = context;
        this.tenant = tenant;
        this.sequencer = sequencer;
        this.pace = pace;
    }

    /** Called now and then. A step that has failed is taken up by the next call. */
    void look(HomeReplica home) {
        followPolicy();
        if (sweep == null && isDue(home)) {
            begin(home.rules().policy());
        }
        if (sweep != null) {
            sweep.resume();
        }
    }

    /** Must be called after a change of policy before writes go on, so that no entry follows a policy that has ended. */
    void followPolicy() {
        HomeReplica home = tenant.ownership().active();
        if (home != null && !home.rules().policy().expireAfterDays().equals(daysByType)) {
            close();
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

    void close() {
        barring.completeExceptionally(outdated());
        Sweep ended = sweep;
        sweep = null;
        if (ended != null) {
            ended.queued.completeExceptionally(outdated());
        }
    }

    boolean isUnderWay() {
        return sweep != null;
    }

    boolean isDue(HomeReplica home) {
        return !daysByType.isEmpty()
                && (context.loop().millis() >= nextAtMillis
                        || home.rules().counts().identifiers() >= nextAtIdentifiers);
    }

    private void begin(Policy policy) {
        long present;
        try {
            present = context.directory().nowMillis();
        } catch (ServiceException clocksDisagree) {
            return; // A horizon never falls, so no single clock may set one.
        }
        long firstKey = context.loop().random().nextLong(Keys.END);
        sweep = new Sweep(new SweepSearch(policy, SweepSearch.horizonsAt(policy, present), firstKey));
        nextAtMillis = context.loop().millis() + INTERVAL_MILLIS;
    }

    private static ServiceException outdated() {
        return new ServiceException(Failure.OVERTAKEN, "the leader or the policy has changed");
    }

    private final class Sweep {
        private final SweepSearch search;
        private @Nullable EventBatch unsaved;
        private CompletableFuture<?> queued = CompletableFuture.completedFuture(null);
        private boolean hasBegun;
        private boolean inStep;

        Sweep(SweepSearch search) {
            this.search = search;
        }

        /** The first step reads nothing and raises the horizons, so it waits for no other tenant. */
        void resume() {
            if (inStep) {
                return;
            }
            inStep = true;
            CompletableFuture<Void> turn = hasBegun ? pace.nextTurn() : CompletableFuture.completedFuture(null);
            hasBegun = true;
            Futures.whenDone(turn.thenCompose(_ -> find()).thenCompose(this::save), (_, thrown) -> {
                inStep = false;
                if (thrown == null && equals(sweep)) {
                    unsaved = null;
                    goOn();
                }
            });
        }

        private void goOn() {
            HomeReplica home = tenant.ownership().active();
            if (search.isDone() && home != null) {
                long left = home.rules().counts().identifiers();
                nextAtIdentifiers = left + Math.max(GROWTH_MIN, left / GROWTH_DIVISOR);
                sweep = null;
            } else {
                resume();
            }
        }

        private CompletableFuture<EventBatch> find() {
            return unsaved != null
                    ? CompletableFuture.completedFuture(unsaved)
                    : tenant.homeAtLeast(0).thenCompose(_ -> sequencer.inquire(requireHome(), search::nextStep));
        }

        private CompletableFuture<?> save(EventBatch entries) {
            HomeReplica home = requireHome();
            if (entries.count() == 0) {
                return CompletableFuture.completedFuture(null);
            }
            unsaved = entries;
            int named = 0;
            for (EventCursor entry = entries.cursor(); entry.next(); ) {
                named += entry.identifierCount();
            }
            pace.charge(named);
            Write write = sequencer.append(home, entries);
            queued = write.result();
            return queued;
        }

        private HomeReplica requireHome() {
            HomeReplica home = tenant.ownership().active();
            if (home == null || !equals(sweep)) {
                throw outdated();
            }
            return home;
        }
    }
}
