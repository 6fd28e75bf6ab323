package io.idgraph.cluster.home;

import io.idgraph.cluster.admission.Write;
import io.idgraph.cluster.shard.TenantReplica;
import io.idgraph.cluster.state.HomeReplica;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.EventCursor;
import io.idgraph.graph.placement.ScatterGather;
import io.idgraph.graph.query.ReadPlanner;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.ServiceException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Takes a search through its steps while the tenant's writes go on, and appends the entries that each step gives. */
final class PacedSearch {
    /** A hurried search reads on while this many steps' entries are being saved, which can take a tenth of a second. */
    private static final int STEPS_AHEAD_MAX = 64;

    private final TenantReplica tenant;
    private final Sequencer sequencer;
    private final SweepPace pace;
    private final Function<ReadPlanner, ScatterGather<EventBatch>> step;
    private final BooleanSupplier isDone;
    private final Predicate<HomeReplica> isBehind;
    private final Consumer<HomeReplica> atEnd;
    private final Deque<Write> unsaved = new ArrayDeque<>();
    private @Nullable EventBatch found;
    private @Nullable Function<HomeReplica, EventBatch> closing;
    private boolean hasBegun;
    private boolean inStep;
    private boolean isClosed;

    PacedSearch(
            TenantReplica tenant,
            Sequencer sequencer,
            SweepPace pace,
            Function<ReadPlanner, ScatterGather<EventBatch>> step,
            BooleanSupplier isDone,
            Predicate<HomeReplica> isBehind,
            Consumer<HomeReplica> atEnd) {
        this.tenant = tenant;
        this.sequencer = sequencer;
        this.pace = pace;
        this.step = step;
        this.isDone = isDone;
        this.isBehind = isBehind;
        this.atEnd = atEnd;
    }

    /** These entries are appended once all the others have been saved. */
    void endWith(Function<HomeReplica, EventBatch> entries) {
        closing = entries;
    }

    /** Begins, or takes up a step that has failed. The first step waits for no other tenant, since it may raise horizons. */
    void resume() {
        if (inStep) {
            return;
        }
        inStep = true;
        Futures.whenDone(Futures.attempt(this::takeStep).thenApply(_ -> requireHome()), (home, thrown) -> {
            inStep = false;
            if (thrown == null && home != null) {
                goOn(home);
            }
        });
    }

    /** Takes its entries out of the queue. */
    void close() {
        isClosed = true;
        List.copyOf(unsaved).forEach(write -> write.result().completeExceptionally(outdated()));
    }

    static ServiceException outdated() {
        return new ServiceException(Failure.OVERTAKEN, "the leader or the policy has changed");
    }

    private void goOn(HomeReplica home) {
        if (!isDone.getAsBoolean()) {
            resume();
        } else if (closing != null) {
            found = closing.apply(home);
            closing = null;
            resume();
        } else {
            pace.noteFinished();
            atEnd.accept(home);
        }
    }

    private CompletableFuture<Void> takeStep() {
        boolean isHurried = isBehind.test(requireHome());
        CompletableFuture<Void> turn = !hasBegun
                ? CompletableFuture.completedFuture(null)
                : isHurried ? pace.nextHurriedTurn() : pace.nextTurn();
        hasBegun = true;
        return turn.thenCompose(_ -> find(isHurried)).thenCompose(entries -> {
            append(entries, isHurried);
            return awaitAllBut(isHurried && !isDone.getAsBoolean() ? STEPS_AHEAD_MAX : 0);
        });
    }

    /** Entries that could not be saved come first. */
    private CompletableFuture<EventBatch> find(boolean isHurried) {
        if (found == null && !unsaved.isEmpty() && unsaved.getFirst().result().isCompletedExceptionally()) {
            found = unsaved.removeFirst().batch();
        }
        if (found != null) {
            return CompletableFuture.completedFuture(found);
        }
        return tenant.homeAtLeast(0)
                .thenCompose(_ -> isHurried
                        ? sequencer.inquireAtOnce(requireHome(), step)
                        : sequencer.inquire(requireHome(), step));
    }

    private void append(EventBatch entries, boolean isHurried) {
        found = entries;
        HomeReplica home = requireHome();
        int named = 0;
        for (EventCursor entry = entries.cursor(); entry.next(); ) {
            named += entry.identifierCount();
        }
        if (entries.count() > 0) {
            pace.charge(named, isHurried);
            unsaved.add(sequencer.append(home, entries));
        }
        found = null;
    }

    private CompletableFuture<Void> awaitAllBut(int writes) {
        return unsaved.size() <= writes
                ? CompletableFuture.completedFuture(null)
                : unsaved.getFirst().result().thenCompose(_ -> {
                    unsaved.removeFirst();
                    return awaitAllBut(writes);
                });
    }

    private HomeReplica requireHome() {
        HomeReplica home = tenant.ownership().active();
        if (home == null || isClosed) {
            throw outdated();
        }
        return home;
    }
}
