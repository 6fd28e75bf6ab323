package io.idgraph.graph.profile;

/** How a link may confirm a pair that has come before. */
public enum Proof {
    NONE,
    /** Before the sixth edition, a plain link confirms a pair whose mark is of an earlier day. */
    LATER_DAY,
    /** The link came as confirmed. */
    SENDERS_WORD
}
