package io.idgraph.replication;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Raft's read index for many groups at once, and at the reader's node. That asks a few nodes for their terms, in one message
 * each, while it asks the leaders for their claims. If most voters were in a claim's term after a read began, no later leader
 * had committed anything by then. It relies on no clock, and needs level 3.
 */
public interface TermSurvey {
    /** A group whose leader is about to be asked for its claim. The nodes are guesses, and a wrong one costs only time. */
    record Subject(int group, String leader, List<String> voters) {}

    /** Completes if the claim holds for the reads that began before both it and this survey. Otherwise it soon fails. */
    CompletableFuture<Void> confirm(LeaderClaim claim);

    /** Once no more claims will come, and none is waiting. */
    void close();
}
