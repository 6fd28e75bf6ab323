package io.idgraph.rpc;

/** Why a call failed. The ordinal travels between nodes. */
public enum Failure {
    /** It may or may not have taken effect. */
    UNAVAILABLE,
    /** It had no effect. */
    OVERLOADED,
    INVALID,
    UNKNOWN_TENANT,
    NOT_FOUND,
    CONFLICT,
    /** That part of the log or changes is no longer kept. */
    GONE,
    TOO_LARGE,
    /** The caller named a position beyond the end of the tenant's log. */
    POSITION_AHEAD,
    /** The tenant cannot go on until an operator recovers it. It may or may not have taken effect. */
    SET_ASIDE,
    /** Between nodes only: this node did nothing, and the message names a better one, or is empty. */
    TRY_OTHER_NODE,
    /** Between nodes only: the tenant's home is now the shard that the message names. */
    HOME_MOVED,
    /** Between nodes only: the state has moved past what the caller planned for, so it must plan again. */
    OVERTAKEN,
    /** It had no effect. */
    OVER_QUOTA,
    /** Between nodes only, from level 4: it had no effect, since a change that was sent later has come first. */
    SUPERSEDED;

    /** Whether it turns work away for now, and promises that none of it was done. */
    public boolean isRefusal() {
        return this == OVERLOADED || this == OVER_QUOTA;
    }
}
