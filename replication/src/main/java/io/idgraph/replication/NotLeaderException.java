package io.idgraph.replication;

/** This replica cannot lead just now. If the call was a proposal, it may still commit. */
public final class NotLeaderException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public NotLeaderException() {
        super("not the leader", null, false, false);
    }
}
