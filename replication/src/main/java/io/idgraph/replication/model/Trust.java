package io.idgraph.replication.model;

/** Whether a replica still holds all that it promised, from best to worst. Only a proven one takes part in Raft. */
public enum Trust {
    PROVEN,
    /** Nothing shows that the disk went back, and nothing that it did not: the machine rebooted, or the group is new. */
    UNPROVEN,
    /** The disk is a copy, or has gone back. What it does hold is sound. */
    OLD,
    /** The disk is damaged, or has given up its log of the group. */
    LOST,
    /** It has never counted on this disk. An earlier disk of the node may have held it, unless this one is a founder. */
    NEW;

    public boolean isWorseThan(Trust other) {
        return compareTo(other) > 0;
    }

    public boolean isForgetful() {
        return isWorseThan(UNPROVEN);
    }
}
