package io.idgraph.control.api;

import io.idgraph.rpc.TimeLimit;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the data path needs from the control group, served from this node's copy so that it outlasts an outage. */
public interface Directory {
    /** See {@link NodeHealth#nowMillis}. */
    long nowMillis();

    /** The same, or this machine's time while no clocks agree. For what is safe by any clock that runs. */
    long roughMillis();

    /** The agreed time, or else that of the fastest clock. For dates by which something is later removed. */
    long lateMillis();

    /** The time, if most of the whole cluster's clocks show it. For what cannot be undone. */
    OptionalLong sureMillis();

    /** Rises with every change. */
    long version();

    /** The cluster's level, as far as this node's copy knows. See {@link Levels}. */
    int level();

    /** Rises as {@link #version} does, but not for new tenants, nor for keys. */
    long layoutVersion();

    boolean hasSpreadTenant();

    /** Whether any tenant's quota {@linkplain Quota#limitsWrites limits its writes}. Any thread. */
    boolean hasWriteQuota();

    /** Gives the nodes that have not confirmed the change. Does nothing if the tenant is gone. */
    CompletableFuture<List<String>> setQuota(int tenant, Quota change, TimeLimit call);

    /** The first loop of each node that is neither leaving nor gone. */
    List<NodeInfo> activeNodes();

    /** For each node that is not gone, a number that changes when it gets an empty disk. */
    Map<String, Long> diskIncarnations();

    /** How many loops the cluster's nodes have in all. */
    int loopCount();

    /** What the node of this loop may use, or 0 if that is unknown. */
    long memoryBytesOf(String loop);

    /** When the control group last lost changes, and so perhaps tenants: in seconds since 2025, or 0. */
    int lossSeconds();

    /** Rises soon after the group is reopened, and now and then besides. */
    long generationOf(int group);

    /** Completes once this node has every change that the control group had made before the call. */
    CompletableFuture<Void> refresh(long deadline);

    /** Those that may hold tenants. */
    List<Integer> shards();

    /** The nodes believed to hold a group's replicas. Empty if unknown. */
    List<String> nodesOf(int group);

    @Nullable
    TenantEntry cachedTenant(int id);

    /** Asks the control group only on a miss, and fails with {@code UNKNOWN_TENANT} only if that confirms it. */
    CompletableFuture<TenantEntry> tenant(String name, long deadline);

    /** Whether it is deleted, or a later tenant has taken its place, so that its records may be freed. */
    boolean isReplaced(int id, long seed);

    /** The IDs for which {@link #isReplaced} may hold. */
    Stream<Integer> endedTenants();

    Deletions deletions();

    StandIns standIns();

    BackupCatalog backups();

    Censuses censuses();

    /** Notes, for placement, that this node was asked to read from the tenant. */
    void countLookups(int tenant, int count);

    /** Throws if the cluster is too small to give the tenant this many shards. */
    void requireRoomFor(String name, int partitions);

    /** Creates the tenant if it is new. */
    CompletableFuture<TenantEntry> ensureTenant(String name, long deadline);

    /** Sees that at least this many shards are wanted for it. It creates none, and touches no later one of its name. */
    CompletableFuture<TenantEntry> widen(TenantEntry tenant, int partitions, long deadline);
}
