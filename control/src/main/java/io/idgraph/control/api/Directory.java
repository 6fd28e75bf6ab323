package io.idgraph.control.api;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** What the data path needs from the control group, served from this node's copy so that it outlasts an outage. */
public interface Directory {
    /** See {@link NodeHealth#nowMillis}. */
    long nowMillis();

    /** Rises with every change. */
    long version();

    /** The nodes believed to hold a group's replicas. Empty if unknown. */
    List<String> nodesOf(int group);

    @Nullable
    TenantEntry cachedTenant(int id);

    /** Asks the control group only on a miss, and fails with {@code UNKNOWN_TENANT} only if that confirms it. */
    CompletableFuture<TenantEntry> tenant(String name, long deadline);

    @Nullable
    TenantEntry standInFor(TenantEntry tenant);

    /** Gives the tenant a stand-in with the same seed: with {@code afresh} a new one, and otherwise only if it has none. */
    CompletableFuture<TenantEntry> ensureStandIn(TenantEntry tenant, boolean afresh, long deadline);

    /** The stand-in takes the tenant's name, and so its keys. Completes once every reachable node knows. */
    CompletableFuture<Void> replace(TenantEntry tenant, TenantEntry standIn, long deadline);

    /**
     * Ends the tenant and revokes its keys. Completes once every reachable node knows.
     *
     * @param position one that it will never reach
     */
    CompletableFuture<Void> delete(TenantEntry tenant, long position, long deadline);

    /**
     * Makes a stand-in for a tenant that does not exist, in place of any that the name has. Fails with {@code CONFLICT}
     * if it does exist.
     *
     * @param position {@link #positionPast} will be at least this
     */
    CompletableFuture<TenantEntry> beginRestore(String name, long seed, int shards, long position, long deadline);

    /** That stand-in, or the tenant that it has become. Fails with {@code CONFLICT} if it has ended. */
    CompletableFuture<TenantEntry> restoring(String name, int id, long deadline);

    /** The stand-in takes its name. */
    CompletableFuture<Void> finishRestore(TenantEntry standIn, long deadline);

    /** Ends the name's stand-in, if it has that ID or the ID is 0. Fails with {@code NOT_FOUND} if there is none. */
    CompletableFuture<Void> abandonRestore(String name, int id, long deadline);

    /** The most shards that a tenant may ask for in a cluster of this size. */
    int partitionsMax();

    /** Whether the tenant has been deleted or replaced, so that its records may be freed. */
    boolean hasEnded(int id);

    /** Where a new tenant of this name is to begin: past any deleted one, and past other restores. Usually 0. */
    long positionPast(String name);
    /** Notes, for placement, that this node was asked to read from the tenant. */
    void countLookup(int tenant);

    /** Throws if the cluster is too small to give the tenant this many shards. */
    void requireRoomFor(String name, int partitions);

    /** Creates the tenant if it is new, and sees that at least this many shards are wanted for it. */
    CompletableFuture<TenantEntry> ensureTenant(String name, int partitions, long deadline);
}
