package io.idgraph.rpc;

/** What one node can ask of another. The ordinal travels between nodes, so new ones go at the end. */
public enum Method {
    /** Anything for the control group or a node's copy of the directory. The body says what. */
    CONTROL,
    NAME_LEADER,
    WRITE_EVENTS,
    CHANGE_POLICY,
    DESCRIBE_TENANT,
    READ,
    PUBLISH,
    READ_HISTORY,
    AWAIT_CHANGE,
    ASK_HOME,
    ASK_SLICE,
    PLAN_EPOCH,
    DELIVER_WRITE_SET,
    OPEN_EXPORT,
    PIN_EXPORT,
    PULL_EXPORT,
    ADOPT_HOME,
    REPORT_FOR_CENSUS,
    OBEY_CENSUS,
    OPEN_SHARD,
    STOP_HOME,
    RECOVER,
    FREE_RECORDS,
    READ_REMAINS,
    REPLAY_RECORDS,
    REPLAY_REPAIRS,
    HURRY_ARCHIVE,
    REFUSALS,
    READ_EXCLUSIVELY,
    READ_FORMER_HISTORY,
    CLOSE_EXPORT,
    REPORT_SHORTAGE,
    ASK_ROOM,
    PING,
    BACKUP,
    CHECK_ARCHIVE,
    SURVEY_LOGS,
    RELAY,
    DRAFT_EPOCH,
    PASS_ON_WRITE_SETS,
    VIEW,
    KEEP_EXPORT,
    COPY_RECORDS,
    SURVEY_SLICE,
    COPY_SLICE,
    FINISH_STAND_IN,
    OPEN_SNAPSHOT,
    PIN_SNAPSHOT,
    UPLOAD_SNAPSHOT,
    LOAD_RECORDS,
    LOAD_HOME,
    COMPARE_REPLICAS,
    ASK_DIGEST,
    REBUILD_REPLICA,
    NOTE_DIFFERENCE,

    ASK_RESTORE,
    KEEP_STAND_INS,
    COUNT_TYPES,
    SWEEP_STAND_IN,
    BAR_STAND_IN,
    LIST_FLOORS,
    FIND_FLOORS,
    PURGE_SHARD,
    AWAIT_REWRITES,
    ASK_REWRITES,
    WAVE_ENDED,
    ARCHIVE_PRUNED,
    /** As {@link #CONTROL}, for a change that an operator has asked for. */
    CONTROL_CHANGE,
    SURVEY_CHANGES,
    AWAIT_FEED_NEWS,
    LIST_COLD_FILES,
    READ_COLD_FILE,
    ASK_COLD_COPIED,
    ASK_HISTORY_STARTS,
    LEASE_QUOTA,
    REPORT_LOOKUPS,
    SURVEY_USAGE,
    RANK_TENANTS,
    /** Since level 2. */
    PURGE_NODE,
    HOLD_ROOM,
    TAKE_OVER_RESTORES,
    NOTE_DEBT,
    END_HOME,
    LIST_POSITIONS_KEPT,
    LIST_STAND_IN_MEMBERS,
    /** Since level 3. */
    REPORT_LOOKUP_RANGES,
    CONFIRM_SNAPSHOT,
    CLAIM_VIEWS,
    DELIVER_EARLY_WRITE_SET,
    APPEND_AUDIT,
    READ_AUDIT,
    FIND_AUDIT_LINES,
    ASK_ACTIVITY,
    COUNT_TENANT,
    COUNT_SLICE,
    DELIVER_WRITE_SET_AT_TICK,
    REPAIR_AUDIT;

    /** Whether it may carry a change that must not be made after its sender has given up and gone on. */
    boolean expires() {
        return switch (this) {
            case WRITE_EVENTS, CHANGE_POLICY, END_HOME, CONTROL_CHANGE, RELAY -> true;
            // A home forgets a process's numbers once its successor has reported, and would count them again.
            case REPORT_LOOKUP_RANGES -> true;
            default -> false;
        };
    }

    /** Whether a lookup may be waiting for it. */
    boolean isExpress() {
        return switch (this) {
            case READ, VIEW, CLAIM_VIEWS, PUBLISH, ASK_SLICE, ASK_HOME, LEASE_QUOTA -> true;
            default -> false;
        };
    }

    /** Whether it is a step of a write, whose messages wait for the node's {@code Beat}. */
    boolean keepsBeat() {
        return this == WRITE_EVENTS || this == DELIVER_WRITE_SET_AT_TICK;
    }
}
