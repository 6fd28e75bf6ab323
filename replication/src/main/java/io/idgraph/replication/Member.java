package io.idgraph.replication;

/** A node together with the disk it had. A node that returns with an empty disk is a different member. */
public record Member(String node, long incarnation) {
    /** The incarnation of a disk that an operator formatted to found a cluster. */
    public static final long FOUNDER = 1;
}
