package io.idgraph.graph.query;

/** What a slice or a home can be asked. The ordinals travel between nodes. */
public enum ReadOp {
    CANDIDATES,
    OWNER,
    PROFILE,
    PAIR,
    HELD_PAIRS,
    LOOKUP_ENTRY,
    SWEEP,
    HAS_FLOOR,
    // Only a home answers the rest.
    BLOCKED_PAGE,
    IS_BLOCKED,
    HOTSPOTS,
    FORGOTTEN,
    REPAIR_BACKLOG;

    /** What a {@link #PROFILE} question wants to know about the profile, or about the member that it found. */
    public enum Detail {
        VIEW,
        VIEW_WITH_MEMBERS,
        PATH,
        LINKS,
        HELD_PARTNERS,
        HELD_PAIRS,
        MEMBERS_FOUND,
        SUBJECT,
        TALLY
    }
}
