package io.idgraph.replication.recovery;

import io.idgraph.replication.Counters;
import io.idgraph.replication.StateMachine;
import io.idgraph.replication.checkpoint.Checkpoints;
import io.idgraph.replication.log.GroupStore;
import io.idgraph.replication.model.CommitPoint;
import io.idgraph.replication.model.EntryId;

/**
 * Starts a group's history afresh from this replica's log, when later entries may be lost. It applies the whole log,
 * and checkpoints the result at a term and index far beyond any in use. To every other replica, even one that returns
 * with the lost entries, that is just a checkpoint which it lacks. Nothing is on disk until the checkpoint is.
 */
final class Reopening {
    private static final int TERM_LEAP = 1 << 16;
    private static final long INDEX_LEAP = 1L << 40;

    private static final long INDEXES_PER_SECOND = 1L << 24;

    private final GroupStore store;
    private final AppliedState applier;
    private final Checkpoints checkpoints;
    private final int seconds;
    private final CommitPoint position;

    Reopening(GroupStore store, AppliedState applier, Checkpoints checkpoints, Survivors survivors, long nowMillis) {
        this.store = store;
        this.applier = applier;
        this.checkpoints = checkpoints;
        seconds = Counters.secondsSince2025(nowMillis);
        int term = Math.toIntExact(Counters.leap(survivors.present().highestTerm(), seconds, TERM_LEAP));
        long index = Counters.leap(store.log().lastIndex(), seconds * INDEXES_PER_SECOND, INDEX_LEAP);
        position = new CommitPoint(new EntryId(term, index), survivors.reopenedMembers());
        checkpoints.cancelWriting();
        checkpoints.cancelFetching();
        applier.applyUncommitted();
    }

    boolean isDone() {
        return store.settled().equals(position);
    }

    /** Writes the checkpoint once the log is applied, and again if that fails. */
    void carryOn() {
        StateMachine machine = applier.machine();
        if (machine != null && applier.appliedIndex() == store.log().lastIndex() && !checkpoints.isWriting()) {
            machine.resumeAfterLoss(seconds);
            checkpoints.writeAs(machine, position);
        }
    }
}
