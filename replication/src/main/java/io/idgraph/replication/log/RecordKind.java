package io.idgraph.replication.log;

/** The records in the log's frames. */
enum RecordKind {
    /** An entry of one group. It replaces any entries from its index on. */
    ENTRY,
    /** Drops all entries of one group. */
    CLEAR,
    /** Written up to file version 2, like the next two. {@link OldRecords} reads them. */
    OLD_GROUP,
    OLD_DISK,
    OLD_WITNESSES,
    /** The whole of a {@link GroupStore}'s state apart from entries. */
    GROUP,
    /** The {@link DiskRecord}. */
    DISK,
    /** The two parts of {@link Runs}. */
    OWN_RUNS,
    PEER_RUN,
    /** How far one group was known to be committed. Only a reopening goes by it. */
    COMMIT,
    /** Follows each {@link #GROUP} record while it has an {@linkplain GroupStore#awaitedWitness awaited witness}. */
    WORDS,
    /** Since level 2. An entry that the log has already. It counts only once a {@link #COPY_ENDS} follows. */
    COPY,
    /** So many of one group's last copies replace its entries. */
    COPY_ENDS
}
