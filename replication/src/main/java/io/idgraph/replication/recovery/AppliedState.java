package io.idgraph.replication.recovery;

import io.idgraph.replication.StateMachine;
import org.jspecify.annotations.Nullable;

/** A replica's state machine, and how far it has followed the log. */
public interface AppliedState {
    /** Null until it is fully restored. */
    @Nullable
    StateMachine machine();

    long appliedIndex();

    /** Null until it has also done the work of every entry in the log. */
    @Nullable
    StateMachine machineAtEndOfLog();

    /** Whether the state can only come from another node. */
    boolean isStranded();

    /** Does any work there is, on a later turn of the loop, so that the state machine is never re-entered. */
    void wake();

    /**
     * Goes on past the commit index, to the end of the log, until {@link #startOver}.
     *
     * @param certainIndex after which the machine is {@linkplain StateMachine#beforeUncertainEntries warned}
     */
    void applyUncommitted(long certainIndex, int secondsOfLoss);

    /** Builds the state machine again, from what is committed. */
    void startOver();

    /** Closes the state machine. The next {@link #wake} builds another. */
    void discard();
}
