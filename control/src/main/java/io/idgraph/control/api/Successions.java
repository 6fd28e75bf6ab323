package io.idgraph.control.api;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** How a name passes between a tenant and those recovered from it, when the directory and the shards disagree. */
public interface Successions {
    record Succession(TenantEntry predecessor, TenantEntry successor) {}

    /**
     * The recoveries that this node knows of and the control group has lost. The directory then lists a tenant that had been
     * replaced, and only one of the two can keep the name. Until that is decided or released, this node serves neither.
     */
    List<Succession> undecided();

    /** Whether the name of this predecessor waits for a decision. */
    boolean holds(int tenant);

    /** Lets the predecessor be served, though the decision is still open. */
    void release(Succession succession);

    /** Gives the name to the successor, whose home is on this shard. The predecessor must have stopped for good. */
    CompletableFuture<Void> recall(Succession succession, int home, int homeMoves, List<Integer> slices, long deadline);

    /** Ends the successor, whose data is then freed. */
    CompletableFuture<Void> giveUp(Succession succession, long deadline);

    /** The IDs of the tenants that have had this one's name. */
    List<Integer> formerTenantsOf(TenantEntry tenant);

    boolean isFormer(int id, long seed);

    /** The tenant that has the name of a former one with this seed. */
    @Nullable
    TenantEntry heirOf(long seed);

    /** Gives the name back to a former tenant, whose home is on this shard. The heir must have no home that can serve. */
    CompletableFuture<Void> reinstate(
            int former, TenantEntry heir, int home, int homeMoves, List<Integer> slices, long deadline);
}
