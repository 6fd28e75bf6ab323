package io.idgraph.replication.model;

/** How far a replica may have forgotten what it promised, from least to most. */
public enum Doubt {
    NONE,
    /** The disk is a copy, or older than a peer remembers it. What it does hold is sound. */
    OLD,
    /** The disk is empty or damaged. */
    LOST
}
