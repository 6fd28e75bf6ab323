package io.idgraph.control.message;

import io.idgraph.rpc.Method;
import io.idgraph.wire.ByteWriter;

/**
 * The kinds of control call. A request starts with its kind and the version of the caller's copy of the catalog, and
 * every reply starts with the update that this copy lacks. The ordinal travels between nodes.
 */
public enum ControlRequest {
    /** To any node: its time and its copy's version. This reply has no update. */
    CLOCK,
    /** To any node: only the update, from that node's copy. */
    FETCH,
    /** To any node: a piece of its copy, for a caller that is far behind. This reply has no update. */
    PIECE,
    /** To any node: it answers once its copy is as new as the caller's, and saved. */
    CATCH_UP,
    /** The same, and once it refuses the key named. */
    DROP_KEY,
    /** To any node: its problems, for when there is no control leader to gather them. */
    PROBLEMS,
    /** To any node: the stalled groups whose best log it has, and the groups that it leads. */
    STALLS,
    /** The same, after it has reopened what it can of the groups named. */
    ACCEPT_LOSS,
    /** The same, after it has taken the word for its disk. */
    VOUCH,
    /** To any node: it fails unless its release can run at the level named. */
    SUPPORTS_LEVEL,

    /** To the control leader, like those below that do not say otherwise: an update that has everything committed before the call. */
    REFRESH,
    /** Only the update, after one that was cut short. */
    MORE_CHANGES,
    /** Like {@link #PIECE}, but of the control group's own catalog, which no node's copy may have reached. */
    LEADERS_PIECE,
    HEARTBEAT,
    RECOVER_TENANT,
    ENSURE_TENANTS,
    WIDEN_TENANT,
    MAKE_STAND_INS,
    CREATE_KEY,
    REVOKE_KEY,
    DECOMMISSION,
    VIEW,
    /** To any node, from level 3: whether it has a vote on the caller's copy being current, and the age of its own lease. */
    CONFIRM;

    public Method method() {
        return switch (this) {
            case RECOVER_TENANT, ENSURE_TENANTS, WIDEN_TENANT, MAKE_STAND_INS, CREATE_KEY, REVOKE_KEY, DECOMMISSION ->
                Method.CONTROL_CHANGE;
            default -> Method.CONTROL;
        };
    }

    public ByteWriter request(long knownVersion) {
        return new ByteWriter().constant(this).varint(knownVersion);
    }
}
