package io.idgraph.replication.log;

import io.idgraph.replication.model.Entry;

/** Logs without a disk, for the tests of other packages. */
public final class GroupLogs {
    private GroupLogs() {}

    public static GroupLog withTerms(int... terms) {
        var log = new GroupLog();
        for (int term : terms) {
            log.add(new StoredEntry(log.lastIndex() + 1, new Entry(term, Entry.Kind.PROPOSAL, new byte[0])));
        }
        return log;
    }
}
