package io.idgraph.replication.log;

import io.idgraph.replication.model.Entry;

/** The entries that no client could miss. A clone of a directory that has logged no others has not replaced it. */
@FunctionalInterface
public interface Housekeeping {
    /** Must be false when in doubt. */
    boolean coversProposal(int group, byte[] payload);

    default boolean covers(int group, Entry entry) {
        try {
            return entry.isProposal() ? coversProposal(group, entry.payload()) : entry.kind() != Entry.Kind.MEMBERS;
        } catch (RuntimeException unreadable) { // Its state machine reports that.
            return false;
        }
    }
}
