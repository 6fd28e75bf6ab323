package io.idgraph.replication.recovery;

import io.idgraph.platform.InternalErrors;
import io.idgraph.replication.StateMachine;
import io.idgraph.replication.checkpoint.Checkpoints;
import io.idgraph.replication.log.GroupStore;
import io.idgraph.replication.model.CommitPoint;
import io.idgraph.replication.model.EntryId;
import io.idgraph.replication.node.NodeContext;
import java.util.concurrent.CompletableFuture;

/**
 * Starts a group's history afresh from this replica's log, when later entries may be lost. It applies the whole log,
 * and checkpoints the result at a term and index far beyond any in use. To every other replica, even one that returns
 * with the lost entries, that is just a checkpoint which it lacks. Nothing is on this disk until the checkpoint is,
 * and that waits for the survivors' {@link Pledges}, and then for the control group's decision.
 */
final class Reopening {
    /** More terms and generations than the lost history can have been through unseen. */
    private static final int GENERATIONS_SKIPPED = 1 << 16;

    private static final int DECISIONS_ASKED_MAX = 10;

    private final NodeContext context;
    private final GroupStore store;
    private final AppliedState applier;
    private final Checkpoints checkpoints;
    private final int seconds;
    private final long generationBefore;
    private final CommitPoint position;
    private final Pledges pledges;
    private Decision decision = Decision.NONE;
    private int decisionsAsked;

    private enum Decision {
        NONE,
        AWAITED,
        GRANTED,
        REFUSED
    }

    Reopening(
            NodeContext context, GroupStore store, AppliedState applier, Checkpoints checkpoints, Survivors survivors) {
        this.context = context;
        this.store = store;
        this.applier = applier;
        this.checkpoints = checkpoints;
        Roster present = survivors.present();
        generationBefore = present.hint().generation();
        long known = Math.max(present.highestTerm(), Math.max(present.bestLog().generation(), generationBefore));
        int generation = Math.toIntExact(known + GENERATIONS_SKIPPED);
        seconds = context.secondsOfLoss();
        position = new CommitPoint(EntryId.ofReopening(generation), survivors.reopenedMembers());
        pledges = new Pledges(context, store.id(), generation, present);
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
        if (applier.machineAtEndOfLog() != null) {
            pledges.ask();
        }
        carryOn();
    }

    /** Writes the checkpoint when it may, and again if that fails. */
    void carryOn() {
        StateMachine machine = applier.machineAtEndOfLog();
        if (machine == null || !pledges.suffice()) {
            return;
        }
        if (decision == Decision.NONE) {
            askForDecision();
        }
        if (decision == Decision.GRANTED && !checkpoints.isWriting()) {
            machine.resumeAfterLoss(seconds);
            checkpoints.writeAs(machine, position);
        }
    }

    boolean isRefused() {
        return decision == Decision.REFUSED;
    }

    /** The next heartbeat acts on the answer, since this reopening may have been abandoned by then. */
    private void askForDecision() {
        decision = Decision.AWAITED;
        decisionsAsked++;
        CompletableFuture<Boolean> granted = context.guide()
                .decideLoss(
                        store.id(),
                        generationBefore,
                        position.entry().generation(),
                        position.members().voters());
        InternalErrors.whenDone(granted, (isGranted, thrown) -> {
            if (thrown == null) {
                decision = isGranted ? Decision.GRANTED : Decision.REFUSED;
            } else {
                decision = decisionsAsked < DECISIONS_ASKED_MAX ? Decision.NONE : Decision.REFUSED;
            }
        });
    }
}
