package io.idgraph.control.api;

import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The control group's part in a census, which decides the tenants that may go on after shards have gone back. Answers
 * come from this node's copy of the directory.
 */
public interface Censuses {
    /** Null while none is open. */
    @Nullable
    OpenCensus open();

    /** The tenant's latest, if it has had one. */
    @Nullable
    Verdict verdictOn(int tenant);

    /** Has a census opened for the tenants on this shard, unless one is. */
    CompletableFuture<Void> askFor(int shard, long deadline);

    /** Whether this node leads the control group, and so takes the census. */
    boolean isTakenHere();

    /** Every tenant and stand-in that the directory lists. */
    List<TenantEntry> listed();

    /** The version that the directory had before a restore or a power loss, until a census of all has ended.  A backup that was not writing to its archive has none. */
    OptionalLong restoredVersion();

    /** Those of the cold restores that these disks have been through at the second level, oldest first. */
    List<Long> coldEras();

    /** The highest that a restore or recovery of tenants has claimed at the second level, or 0. */
    long highestEraClaimed();

    CompletableFuture<Void> noteClaim(long era, long deadline);

    /** Saves a verdict outside any census, for the tenant's recovery.  */
    CompletableFuture<Void> noteFork(int tenant, Verdict verdict, long deadline);

    /** Stops the writing to the archive, and opens a census of all.  */
    CompletableFuture<Void> noteRollback(Rollback rollback, long deadline);

    /** Adds those of the keys that are neither known nor revoked, and sets the quotas of these tenants. */
    CompletableFuture<Void> takeBack(List<KeyEntry> keys, Map<Integer, Quota> quotas, long deadline);

    /** Saves the verdicts in one entry. Fails if the census has been extended or ended since it had that number. */
    CompletableFuture<Void> end(CensusResult result, long deadline);
}
