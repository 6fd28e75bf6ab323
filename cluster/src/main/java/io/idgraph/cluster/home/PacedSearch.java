package io.idgraph.cluster.home;

import io.idgraph.cluster.shard.TenantReplica;
import io.idgraph.cluster.state.HomeReplica;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.EventCursor;
import io.idgraph.graph.placement.ScatterGather;
import io.idgraph.graph.query.ReadPlanner;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.ServiceException;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Takes a search through its steps while the tenant's writes go on, and appends the entries that each step gives. */
final class PacedSearch {
    private final TenantReplica tenant;
    private final Sequencer sequencer;
    private final SweepPace pace;
    private final Function<ReadPlanner, ScatterGather<EventBatch>> step;
    private final BooleanSupplier isDone;
    private final Consumer<HomeReplica> atEnd;
    private @Nullable EventBatch unsaved;
    private CompletableFuture<?> queued = CompletableFuture.completedFuture(null);
    private boolean hasBegun;
    private boolean inStep;
    private boolean isClosed;

    PacedSearch(
            TenantReplica tenant,
            Sequencer sequencer,
            SweepPace pace,
            Function<ReadPlanner, ScatterGather<EventBatch>> step,
            BooleanSupplier isDone,
            Consumer<HomeReplica> atEnd) {
        this.tenant = tenant;
        this.sequencer = sequencer;
        this.pace = pace;
        this.step = step;
        this.isDone = isDone;
        this.atEnd = atEnd;
    }

    /** Begins, or takes up a step that has failed. The first step waits for no other tenant, since it may raise horizons. */
    void resume() {
        if (inStep) {
            return;
        }
        inStep = true;
        CompletableFuture<Void> turn = hasBegun ? pace.nextTurn() : CompletableFuture.completedFuture(null);
        hasBegun = true;
        Futures.whenDone(
                turn.thenCompose(_ -> find()).thenCompose(this::save).thenApply(_ -> requireHome()), (home, thrown) -> {
                    inStep = false;
                    if (thrown == null && home != null) {
                        unsaved = null;
                        goOn(home);
                    }
                });
    }

    /** Takes its entries out of the queue. */
    void close() {
        isClosed = true;
        queued.completeExceptionally(outdated());
    }

    static ServiceException outdated() {
        return new ServiceException(Failure.OVERTAKEN, "the leader or the policy has changed");
    }

    private void goOn(HomeReplica home) {
        if (isDone.getAsBoolean()) {
            pace.noteFinished();
            atEnd.accept(home);
        } else {
            resume();
        }
    }

    private CompletableFuture<EventBatch> find() {
        return unsaved != null
                ? CompletableFuture.completedFuture(unsaved)
                : tenant.homeAtLeast(0).thenCompose(_ -> sequencer.inquire(requireHome(), step));
    }

    private CompletableFuture<?> save(EventBatch entries) {
        unsaved = entries;
        HomeReplica home = requireHome();
        if (entries.count() == 0) {
            return CompletableFuture.completedFuture(null);
        }
        int named = 0;
        for (EventCursor entry = entries.cursor(); entry.next(); ) {
            named += entry.identifierCount();
        }
        pace.charge(named);
        queued = sequencer.append(home, entries).result();
        return queued;
    }

    private HomeReplica requireHome() {
        HomeReplica home = tenant.ownership().active();
        if (home == null || isClosed) {
            throw outdated();
        }
        return home;
    }
}
