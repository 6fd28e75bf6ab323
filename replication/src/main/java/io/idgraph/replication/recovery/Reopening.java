package io.idgraph.replication.recovery;

import io.idgraph.replication.Counters;
import io.idgraph.replication.StateMachine;
import io.idgraph.replication.checkpoint.Checkpoints;
import io.idgraph.replication.log.GroupStore;
import io.idgraph.replication.model.CommitPoint;
import io.idgraph.replication.model.EntryId;
import io.idgraph.replication.node.NodeContext;
import org.jspecify.annotations.Nullable;

/**
 * Starts a group's history afresh from this replica's log, when later entries may be lost. It applies the whole log,
 * and checkpoints the result at a term and index far beyond any in use. To every other replica, even one that returns
 * with the lost entries, that is just a checkpoint which it lacks. Nothing is on this disk until the checkpoint is,
 * and that waits for the survivors' {@link Pledges}.
 */
final class Reopening {
    /** Going ahead of a right clock would outrank later reopenings, so one that is only this far behind is waited for. */
    private static final int CLOCK_WAIT_SECONDS_MAX = 60;

    private final NodeContext context;
    private final GroupStore store;
    private final AppliedState applier;
    private final Checkpoints checkpoints;
    private final int seconds;
    private final long notBeforeMillis;
    private final CommitPoint position;
    private final Pledges pledges;

    Reopening(
            NodeContext context, GroupStore store, AppliedState applier, Checkpoints checkpoints, Survivors survivors) {
        this.context = context;
        this.store = store;
        this.applier = applier;
        this.checkpoints = checkpoints;
        Roster present = survivors.present();
        long generation =
                Math.max(present.bestLog().generation(), present.hint().generation());
        // One generation is left out, so that the old history is far behind wherever in its own it ends.
        long earlier = Math.max(present.highestTerm(), generation + 1);
        int now = context.secondsOfLoss();
        long waitSeconds = earlier - now < CLOCK_WAIT_SECONDS_MAX ? Math.max(0, earlier + 1 - now) : 0;
        notBeforeMillis = context.now() + waitSeconds * 1000;
        seconds = Math.toIntExact(Counters.secondsPast(earlier, now + waitSeconds));
        position = new CommitPoint(EntryId.ofReopening(seconds), survivors.reopenedMembers());
        pledges = new Pledges(context, store.id(), seconds, present);
        checkpoints.cancelWriting();
        checkpoints.cancelFetching();
        applier.applyUncommitted(survivors.certainIndex(store), seconds);
    }

    boolean isDone() {
        return store.settled().equals(position);
    }

    Pledges pledges() {
        return pledges;
    }

    /** It asks for pledges only when it is ready to write, since they hold up any other reopening. */
    void heartbeat() {
        if (readyMachine() != null) {
            pledges.ask();
        }
        carryOn();
    }

    /** Writes the checkpoint when it may, and again if that fails. */
    void carryOn() {
        StateMachine machine = readyMachine();
        if (machine != null && pledges.suffice() && !checkpoints.isWriting()) {
            machine.resumeAfterLoss(seconds);
            checkpoints.writeAs(machine, position);
        }
    }

    private @Nullable StateMachine readyMachine() {
        StateMachine machine = applier.machine();
        boolean isReady = machine != null
                && applier.appliedIndex() == store.log().lastIndex()
                && !machine.hasBacklog()
                && context.now() >= notBeforeMillis;
        return isReady ? machine : null;
    }
}
