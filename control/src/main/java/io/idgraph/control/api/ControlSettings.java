package io.idgraph.control.api;

/**
 * Times and limits of membership and placement. The control leader's settings are the ones that count.
 *
 * @param heartbeatMillis how often a node reports; it is shown as down after four are missed
 * @param rebuildAfterMillis how long a node may be gone before its replicas are rebuilt elsewhere
 * @param balanceMillis how often load is measured and acted on
 * @param movesPerNode how many replicas one node may be receiving at once
 * @param eventsPerCore the events a second that keep a replica's thread fully busy
 */
public record ControlSettings(
        long heartbeatMillis, long rebuildAfterMillis, long balanceMillis, int movesPerNode, long eventsPerCore) {
    public ControlSettings {
        if (heartbeatMillis < 1
                || rebuildAfterMillis < 1
                || balanceMillis < 1
                || movesPerNode < 1
                || eventsPerCore < 1) {
            throw new IllegalArgumentException("every control setting must be positive");
        }
    }

    public static ControlSettings defaults() {
        return new ControlSettings(500, 60_000, 5_000, 2, 500_000);
    }

    /** The heartbeat's period in a cluster of this size. It stretches so that the leader gets about 500 a second. */
    public long beatMillis(int nodes) {
        return Math.max(heartbeatMillis, 2L * nodes);
    }

    public ControlSettings withRebuildAfterMillis(long millis) {
        return new ControlSettings(heartbeatMillis, millis, balanceMillis, movesPerNode, eventsPerCore);
    }
}
