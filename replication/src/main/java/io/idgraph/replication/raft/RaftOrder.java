package io.idgraph.replication.raft;

import io.idgraph.replication.log.GroupLog;
import io.idgraph.replication.model.EntryId;

/**
 * What no step of one run of Raft may undo. A breach is a bug, and stops the node before the step's records are synced, so
 * its next start finds the state before that step.
 */
final class RaftOrder {
    private static final int NOT_LEADING = -1;

    private final int group;
    private int term;
    private long commitIndex;
    private EntryId committed = EntryId.NONE;
    private int ledTerm = NOT_LEADING;
    private EntryId last = EntryId.NONE;

    RaftOrder(int group) {
        this.group = group;
    }

    /** To be called after each step. */
    void check(GroupLog log, int newTerm, long newCommitIndex, boolean leads) {
        require(newTerm >= term, "the term fell");
        require(newCommitIndex >= commitIndex, "the commit index fell");
        require(newCommitIndex <= log.lastIndex(), "the commit index is past the log's end");
        require(log.last().term() <= newTerm, "the log has an entry of a later term");
        require(stillHas(log, committed), "a committed entry was replaced");
        require(newTerm != ledTerm || stillHas(log, last), "a leader's entry was replaced in its term");
        term = newTerm;
        commitIndex = newCommitIndex;
        committed = newCommitIndex > log.baseIndex() ? log.idAt(newCommitIndex) : EntryId.NONE;
        ledTerm = leads ? newTerm : NOT_LEADING;
        last = log.last();
    }

    private static boolean stillHas(GroupLog log, EntryId entry) {
        return entry.index() <= log.baseIndex() || log.holds(entry);
    }

    private void require(boolean holds, String otherwise) {
        if (!holds) {
            throw new IllegalStateException(otherwise + " in group " + group);
        }
    }
}
