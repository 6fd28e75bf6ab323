package io.idgraph.control.api;

/** The formats, messages and rules that a level adds. Nodes of the last release know none of them. */
public enum Feature {
    /** The archive's registers list their catalog's leaps, so that those of two histories can be told apart. */
    REGISTER_LEAPS(Levels.THIRD),
    /** A cluster waits where it may have a second history: after a cold restore, a doubt or a fork. */
    HISTORY_HOLDS(Levels.THIRD),
    /** Segment's events link no email or phone that may be their group's. */
    COMPANY_CONTACTS(Levels.THIRD),
    /** Tenants come under the sixth edition of the matching rules. */
    SIXTH_EDITION(Levels.THIRD),
    /** A node takes keys only while its copy of the catalog was lately confirmed, if need be by its peers. */
    KEY_LEASE(Levels.THIRD),

    /** The status of backups says which tenants have their whole log in the archive. */
    BIRTHS_IN_BACKUP_STATUS(Levels.THIRD),

    /** The archive's objects with identifiers begin as drafts, which the pruner can abort. */
    FENCED_UPLOADS(Levels.THIRD),

    /** A folder's extent has the end of each tenant's removals. */
    REMOVALS_IN_EXTENT(Levels.THIRD),

    /** A request to recover a tenant can accept that erasures are lost. */
    LOST_ERASURES_CONSENT(Levels.THIRD),

    /** The catalog keeps the version of each name's last deletion, so that a retry can be kept from the successor. */
    NUMBERED_DELETIONS(Levels.THIRD),

    /** Loops report lookups by their numbers, and homes keep how far they have counted each loop's. */
    NUMBERED_LOOKUPS(Levels.THIRD),

    /** A shard's answer to a write says when the write's credit returns. */
    SHARD_GRANTS(Levels.THIRD),

    /** A follower tells its leader when it is starved of CPU, and a leader that is hands over by itself. */
    STARVED_FITNESS(Levels.THIRD),

    /** A heartbeat says for how long its loop has been starved, so that a new control leader knows. */
    STARVED_TIME(Levels.THIRD),

    /** A heartbeat lists the shards whose cold history is arriving, so that their moves are not called off. */
    COLD_COPY_REPORTS(Levels.THIRD),

    /** A checkpoint's frames are sent ahead of the requests for them, so a copy is not bound by round trips. */
    FRAMES_AHEAD(Levels.THIRD),

    /** A moving home's chunks are sent without waiting for each other, since its tenant's writes wait for them all. */
    HOME_CHUNKS_AHEAD(Levels.THIRD),

    /** A lookup can list members by type and recency, and a key can be limited to some types. */
    TYPED_LOOKUPS(Levels.THIRD),

    /** A tenant's home has its slices count their records, for its stats. */
    TENANT_STATS(Levels.THIRD),
    /** A node asks the others what they have done, for the console's plots. */
    ACTIVITY_SURVEYS(Levels.THIRD),
    /** A node proves its default lookups by asking other nodes for their terms, and homes' leaders for many views at once. */
    TERM_SURVEYS(Levels.THIRD),

    /** A slice's leader holds a write set that comes early, so the deliveries of a tenant's epochs can overlap. */
    OVERLAPPING_DELIVERIES(Levels.THIRD),

    /** Nodes keep an audit and copy its entries to each other, and a heartbeat says whether its node holds any. */
    AUDIT(Levels.THIRD),

    /** The catalog keeps when most clocks were last set. */
    CLOCK_STEPS(Levels.THIRD),

    /** A write's call says when its client stops waiting. */
    AWAITED_WRITES(Levels.THIRD),

    /** A node that has lost audit entries has the others copy them again, and counts as recovering until then. */
    AUDIT_REFILL(Levels.FOURTH),

    /** A node that dates events saves the time, in the file {@code clock}. */
    SAVED_CLOCK(Levels.FOURTH),

    /** A home says so at once if it refuses a change of policy for a later one. */
    SUPERSEDED_POLICIES(Levels.FOURTH),

    /** Tenants come under the seventh edition of the matching rules. */
    SEVENTH_EDITION(Levels.FOURTH),
    /** The archive's log objects and snapshots say which history of the catalog wrote them. */
    HISTORY_MARKS(Levels.FOURTH),
    /** An erasure's answer waits for the control leader to archive it. */
    ARCHIVED_ERASURES(Levels.FOURTH);

    private final int since;

    Feature(int since) {
        this.since = since;
    }

    public boolean isOnAt(int level) {
        return level >= since;
    }
}
