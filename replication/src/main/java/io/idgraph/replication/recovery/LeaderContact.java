package io.idgraph.replication.recovery;

import org.jspecify.annotations.Nullable;

/** How lately a replica has heard from its group, counted in heartbeats so that a pause is no silence. */
final class LeaderContact {
    private static final int RECENT_HEARTBEATS = 2;
    private static final int LONELY_HEARTBEATS = 8;

    private @Nullable String lastLeader;
    private int heartbeatsSinceLeader;
    private int heartbeatsSinceInvited = LONELY_HEARTBEATS;

    void heartbeat(boolean isLeader) {
        heartbeatsSinceInvited = Math.min(heartbeatsSinceInvited + 1, LONELY_HEARTBEATS);
        heartbeatsSinceLeader = isLeader ? 0 : Math.min(heartbeatsSinceLeader + 1, LONELY_HEARTBEATS);
    }

    void heardFrom(String leader) {
        lastLeader = leader;
        heartbeatsSinceLeader = 0;
    }

    /** An election is near, so the group must not be taken for stalled. */
    void expectLeader() {
        lastLeader = null;
        heartbeatsSinceLeader = 0;
    }

    @Nullable
    String recentLeader() {
        return heartbeatsSinceLeader < RECENT_HEARTBEATS ? lastLeader : null;
    }

    boolean isLonely() {
        return heartbeatsSinceLeader >= LONELY_HEARTBEATS;
    }

    void invited() {
        heartbeatsSinceInvited = 0;
    }

    void dismissed() {
        heartbeatsSinceInvited = LONELY_HEARTBEATS;
    }

    boolean isInvited() {
        return heartbeatsSinceInvited < LONELY_HEARTBEATS;
    }
}
