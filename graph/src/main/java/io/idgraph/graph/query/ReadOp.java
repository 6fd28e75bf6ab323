package io.idgraph.graph.query;

/** What a slice or a home can be asked. The ordinals travel between nodes. */
public enum ReadOp {
    CANDIDATES,
    OWNER,
    PROFILE,
    PAIR,
    HELD_PAIRS,
    LOOKUP_ENTRY,
    // Only a home answers these.
    BLOCKED_PAGE,
    IS_BLOCKED,
    HOTSPOTS,
    REPAIR_BACKLOG,
    LAST_BLOCK,
    // Both do.
    LARGEST_PROFILES;

    /** What a {@link #PROFILE} question wants to know about the profile, or about the member that it found. */
    public enum Detail {
        VIEW,
        VIEW_WITH_MEMBERS,
        PATH,
        LINKS,
        HELD_PARTNERS,
        HELD_PAIRS,
        SPELLINGS,
        TALLY,
        HELD_PARTNERS_OF_EACH
    }
}
