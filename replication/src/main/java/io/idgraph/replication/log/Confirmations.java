package io.idgraph.replication.log;

import io.idgraph.replication.model.Entry;

/**
 * A provisional entry is applied only once a later one, its confirmation, is committed too. If a
 * doubt comes first, it is void. Nobody has been told of it then, and a history that the disks have lost may have had
 * another entry in its place. See journal/bugs/position-given-twice.md.
 */
public final class Confirmations {
    private Confirmations() {}

    /** How far the committed entries can be applied, and so how far a checkpoint can reach without a leader. */
    public static long decidedIndex(GroupStore store) {
        return decidedBy(store.log(), store.commitIndex());
    }

    /** Whether a committed entry lacks a confirmation, and none is on its way. */
    public static boolean isDue(GroupStore store) {
        return decidedBy(store.log(), store.log().lastIndex()) < store.commitIndex();
    }

    /** An entry that nothing decides is applied only by a reopening, whose lost disks may have had its confirmation. */
    public static boolean isVoid(GroupLog log, long provisional) {
        for (long index = provisional + 1; index <= log.lastIndex(); index++) {
            StoredEntry entry = log.get(index);
            if (entry.isDoubt() || entry.confirmedIndex() >= provisional) {
                return entry.isDoubt();
            }
        }
        return false;
    }

    /** The index before the first provisional entry that those up to {@code last} leave open. */
    private static long decidedBy(GroupLog log, long last) {
        long decided = last;
        long confirmed = log.baseIndex();
        for (long index = last; index > confirmed; index--) {
            StoredEntry entry = log.get(index);
            // A state machine that has asked for confirmations never stops asking.
            if (entry.kind() == Entry.Kind.PROPOSAL || entry.isDoubt()) {
                break;
            }
            confirmed = Math.max(confirmed, entry.confirmedIndex());
            decided = entry.kind() == Entry.Kind.PROVISIONAL ? index - 1 : decided;
        }
        return decided;
    }
}
