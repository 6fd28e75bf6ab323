package io.idgraph.replication.log;

/** The records in the log's frames. */
enum RecordKind {
    /** An entry of one group. It replaces any entries from its index on. */
    ENTRY,
    /** Drops all entries of one group. */
    CLEAR,
    /** The whole of a {@link GroupStore}'s state apart from entries. */
    GROUP,
    /** The whole {@link DiskHistory}. */
    DISK,
    /** The {@link LastWitnesses}. New in version 2. */
    WITNESSES
}
