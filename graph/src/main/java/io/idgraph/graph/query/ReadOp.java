package io.idgraph.graph.query;

/** What a slice or a home can be asked. The ordinals travel between nodes. */
public enum ReadOp {
    CANDIDATES,
    OWNER,
    PROFILE,
    PAIR,
    HELD_PAIRS,
    LOOKUP_ENTRY,
    PARTNER_PAGE,
    // Only a home answers these.
    BLOCKED_PAGE,
    IS_BLOCKED,
    HOTSPOTS,
    REPAIR_BACKLOG,
    RETRY_TASKS,
    LAST_BLOCK,
    REMOVALS,
    // Both do.
    LARGEST_PROFILES,
    DUE_MEMBERS,
    // Only a slice does.
    LAPSED_PAIRS,
    RETRACTED_PAIRS,
    HAS_OP,
    COPY_RECORD,
    // Since level 2: for a slice, and for a home.
    RETRACTIONS_OF,
    IS_ERASED;

    /** What a {@link #PROFILE} question wants to know about the profile, or about the member that it found. */
    public enum Detail {
        VIEW,
        VIEW_WITH_MEMBERS,
        PATH,
        LINKS,
        HELD_PARTNERS,

        HELD_PARTNERS_OF_ALL,
        SPELLINGS,
        TALLY,
        /** The members found that have provisional links. */
        PROVISIONAL,
        SUBJECT,
        /** Since level 3. */
        VIEW_WITH_SOME_MEMBERS
    }
}
