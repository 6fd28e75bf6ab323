package io.idgraph.replication;

/** A node together with the disk it had. A node whose disk has forgotten anything is a different member. */
public record Member(String node, long incarnation) {
    /** The incarnation of a disk that an operator formatted to found a cluster. */
    public static final long FOUNDER = 1;
}
