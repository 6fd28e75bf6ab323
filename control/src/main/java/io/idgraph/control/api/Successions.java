package io.idgraph.control.api;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The recoveries that this node knows of and the control group has lost. The directory then lists a tenant that had been
 * replaced, and only one of the two can keep the name. Until that is decided or released, this node serves neither.
 */
public interface Successions {
    record Succession(TenantEntry predecessor, TenantEntry successor) {}

    List<Succession> undecided();

    /** Whether the name of this predecessor waits for a decision. */
    boolean holds(int tenant);

    /** Lets the predecessor be served, though the decision is still open. */
    void release(Succession succession);

    /** Gives the name to the successor, whose home is on this shard. The predecessor must have stopped for good. */
    CompletableFuture<Void> recall(Succession succession, int home, int homeMoves, List<Integer> slices, long deadline);

    /** Ends the successor, whose data is then freed. */
    CompletableFuture<Void> giveUp(Succession succession, long deadline);
}
