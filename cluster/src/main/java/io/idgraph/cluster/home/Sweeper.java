package io.idgraph.cluster.home;

import io.idgraph.cluster.admission.Write;
import io.idgraph.cluster.epoch.LeaderContext;
import io.idgraph.cluster.shard.TenantReplica;
import io.idgraph.cluster.state.HomeReplica;
import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.state.Home;
import io.idgraph.graph.state.Leftovers;
import io.idgraph.graph.state.Sweep;
import io.idgraph.graph.state.Tidying;
import io.idgraph.graph.state.Tidying.Chore;
import io.idgraph.graph.sweep.SweepSearch;
import io.idgraph.graph.sweep.SweepStep;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.ServiceException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Expires a tenant's identifiers, and tidies what removals have left. It searches while writes go on, and pauses them
 * only to tidy. What is owed, and how far a sweep has got, is replicated, so a new leader takes it up.
 */
final class Sweeper {
    private static final int DEAD_PAIRS_PER_STEP = 512;
    /** A search that finds little ends after this long, so that erasures and a change of leader lose no more. */
    private static final long SEARCH_MILLIS = 2_000;

    /** So what is due and still here is at most a twelfth of what is live. */
    private static final int SWEEPS_PER_LIFETIME = 12;

    private static final long INTERVAL_MILLIS_MAX = TimeUnit.HOURS.toMillis(8);

    // A sweep that a merge or split has raced is repeated, after some forty times as long as it takes.
    private static final long REPEAT_MILLIS_MIN = 3_000;
    private static final int IDENTIFIERS_PER_REPEAT_MILLI = 10;

    private final LeaderContext context;
    private final TenantReplica tenant;
    private final Sequencer sequencer;
    private final SweepPace pace;
    private boolean underWay;
    private boolean closed;

    private @Nullable Write expiries;

    Sweeper(LeaderContext context, TenantReplica tenant, Sequencer sequencer, SweepPace pace) {
        this.context = context;
        this.tenant = tenant;
        this.sequencer = sequencer;
        this.pace = pace;
    }

    /** Called now and then. A step that fails is found again by the next call. */
    void look(HomeReplica home) {
        Leftovers leftovers = home.rules().leftovers();
        if (underWay
                || closed
                || !(leftovers.needsTidying() || !leftovers.sweep().isOver() || needsNewSweep(home.rules()))) {
            return;
        }
        underWay = true;
        var step = nextTurn().thenCompose(this::step);
        Futures.whenDone(step, context.loop(), (_, thrown) -> {
            underWay = false;
            // A mere scrub waits for the next call, so that a stream of erasures does not keep pausing the writes.
            if (thrown == null
                    && (!leftovers.sweep().isOver() || !leftovers.deadPairs(1).isEmpty())) {
                look(home);
            }
        });
    }

    /** Call after commands that may have changed the policy, before writes go on. */
    void withdrawIfOutdated(HomeReplica home) {
        if (expiries != null && home.rules().leftovers().needsNewSweep()) {
            expiries.result().completeExceptionally(outdated());
        }
    }

    void close() {
        closed = true;
    }

    private boolean needsNewSweep(Home home) {
        Sweep last = home.leftovers().sweep();
        if (home.leftovers().needsNewSweep()) {
            return true;
        }
        if (!last.isOver() || home.policy().expireAfterDays().isEmpty()) {
            return false;
        }
        long lifetime = TimeUnit.DAYS.toMillis(
                Collections.min(home.policy().expireAfterDays().values()));
        long intervalMillis = Math.min(INTERVAL_MILLIS_MAX, lifetime / SWEEPS_PER_LIFETIME);
        if (home.leftovers().mayHaveMissedSome()) {
            intervalMillis = Math.min(
                    intervalMillis, REPEAT_MILLIS_MIN + home.counts().identifiers() / IDENTIFIERS_PER_REPEAT_MILLI);
        }
        try {
            return Math.abs(context.directory().nowMillis() - last.startedAt()) >= intervalMillis;
        } catch (ServiceException clocksDisagree) {
            return false;
        }
    }

    private CompletableFuture<?> step(HomeReplica home) {
        Leftovers leftovers = home.rules().leftovers();
        Sweep saved = leftovers.sweep();
        if (closed) {
            throw outdated();
        }
        if (needsNewSweep(home.rules())) {
            return tidy(List.of(), saved.next(context.directory().nowMillis()));
        }

        List<Chore> deadPairs = leftovers.deadPairs(DEAD_PAIRS_PER_STEP);
        if (saved.isOver() || deadPairs.size() == DEAD_PAIRS_PER_STEP) {
            return tidy(deadPairs, saved);
        }
        long deadline = context.loop().millis() + SEARCH_MILLIS;
        return search(home, new SweepSearch(home.rules(), saved), deadline)
                .thenCompose(found -> expire(home, found.expiries()).thenCompose(_ -> {
                    List<Chore> chores = new ArrayList<>(found.tidying().chores());
                    chores.addAll(leftovers.deadPairs(DEAD_PAIRS_PER_STEP));
                    return tidy(chores, found.tidying().sweep());
                }));
    }

    private CompletableFuture<SweepStep> search(HomeReplica home, SweepSearch search, long deadline) {
        requireInForce(home);
        return sequencer
                .inquire(home, search::takeTurn)
                .thenCompose(isComplete -> isComplete || context.loop().millis() >= deadline
                        ? CompletableFuture.completedFuture(search.step())
                        : nextTurn().thenCompose(later -> search(later, search, deadline)));
    }

    private CompletableFuture<HomeReplica> nextTurn() {
        return pace.nextTurn().thenCompose(_ -> tenant.homeAtLeast(0));
    }

    private void requireInForce(HomeReplica home) {
        if (closed || home.rules().leftovers().needsNewSweep()) {
            throw outdated();
        }
    }

    private CompletableFuture<?> expire(HomeReplica home, EventBatch events) {
        requireInForce(home);
        if (events.count() == 0) {
            return CompletableFuture.completedFuture(null);
        }
        pace.charge(events.count() * Event.IDENTIFIERS_MAX);
        Write write = sequencer.append(home, events);
        expiries = write;
        return write.result().whenComplete((_, _) -> expiries = null);
    }

    private CompletableFuture<?> tidy(List<Chore> chores, Sweep sweep) {
        pace.charge(chores.size());
        return sequencer.tidy(new Tidying(chores, sweep));
    }

    private static ServiceException outdated() {
        return new ServiceException(Failure.OVERTAKEN, "the leader or the policy has changed");
    }
}
