package io.idgraph.testkit.model;

/** Why a pair is held, in the order in which the reasons are considered. */
public enum HoldReason {
    BLOCKED,
    PROFILE_SIZE,
    EDGE_LIMIT,
    TYPE_LIMIT,
    SHARED,
    UNCONFIRMED,
    ALIAS_TAKEN
}
