package io.idgraph.control.placement;

/** What the control leader makes of a node's heartbeats. */
public enum Health {
    UP,
    /** Reporting, but unable to write or short of a replica. */
    RECOVERING,
    /** The leader has not been listening long enough to tell. */
    UNHEARD,
    /** Shown as down, but it may be only a pause or a few lost messages, so no copy is given up for it. */
    LATE,
    DOWN,
    /** Down for so long that its replicas are to be rebuilt. */
    GONE;

    boolean isSilent() {
        return this == DOWN || this == GONE;
    }
}
