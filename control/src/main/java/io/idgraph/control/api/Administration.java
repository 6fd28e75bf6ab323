package io.idgraph.control.api;

import io.idgraph.rpc.TimeLimit;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * What the HTTP layer needs from the control group. The {@code cached} methods may be called from any thread; the
 * others only on the loop. Their futures complete within 8 seconds, and fail only with a {@code ServiceException}.
 */
public interface Administration {
    /** The same for the steps of one request, which send nothing once its time is over. Any thread. */
    Administration within(TimeLimit limit);

    /** Null means only that {@link #key} must be asked. */
    @Nullable
    KeyEntry cachedKey(KeyHash hash);

    /** Whether this node's copy has ceased to list a key that it once had. Any thread. */
    boolean isRevoked(KeyHash hash);

    /** Null means only that {@link Directory#tenant} must be asked. */
    @Nullable
    TenantEntry cachedTenant(String name);

    /** The number of the last deletion of any tenant in this node's copy, or 0. Null before {@link Feature#NUMBERED_DELETIONS}. */
    @Nullable
    Long cachedLastDeletion();

    /** The same for the tenants of one name, or 0. */
    long cachedLastDeletionOf(String name);

    /** When the name's last deletion in this node's copy was sent, or 0 if that is not kept. Any thread. */
    long cachedDeletionTimeOf(String name);

    /** The latest time of receipt that may be from clocks that have been set since, or 0. Any thread. */
    long timesInDoubtUntil();

    /** Text that no call gives out, and that differs in every other cluster, and after a restore or a loss of this one's catalog. */
    CompletableFuture<String> keySalt();

    /** Those in this node's copy. Call it on the loop, but read the list elsewhere, since that is what takes time. */
    List<TenantEntry> cachedTenants();

    /** Nodes and replicas as in this node's copy, with leaders and states as of its last heartbeat. Call it on the loop. */
    ClusterView cachedCluster();

    /** Fails with {@code NOT_FOUND} once the control group has confirmed that there is no such key, and with {@code UNAVAILABLE} while keys are suspended. */
    CompletableFuture<KeyEntry> key(KeyHash hash);

    /**
     * Fails with {@code UNKNOWN_TENANT}, or with {@code CONFLICT} if the tenant has too many keys. Here and below, the
     * tenant may be {@link KeyEntry#EVERY_TENANT}. The key is only ever for the tenant that this node knows by the name
     * at the moment of the call. Making a key again changes nothing, and fails with {@code CONFLICT} once it is revoked.
     */
    CompletableFuture<KeyEntry> createKey(String tenant, KeyHash hash, KeyScope scope, String name, List<String> types);

    default CompletableFuture<KeyEntry> createKey(String tenant, KeyHash hash, KeyScope scope, String name) {
        return createKey(tenant, hash, scope, name, List.of());
    }

    /** Oldest first. */
    CompletableFuture<List<KeyEntry>> keys(String tenant);

    /** Gives the nodes that have not confirmed dropping the key. Fails with {@code NOT_FOUND}. */
    CompletableFuture<List<String>> revokeKey(String tenant, String keyId);

    /** In order of name. */
    CompletableFuture<List<TenantEntry>> tenants();

    /** Never fails: see {@link ClusterView#controlLeader}. */
    CompletableFuture<ClusterView> cluster();

    /** That of the cluster which this node is in. A restore changes it. Call it on the loop. */
    String clusterId();

    /** See {@link ClusterLevel}. Call it on the loop. */
    int level();

    /**
     * Raises the level to the newest that any member supports, and gives that. Fails with {@code CONFLICT}, naming the
     * nodes that run an older release or do not answer.
     */
    CompletableFuture<Integer> finalizeUpgrade();

    /**
     * Starts moving everything off a node. Fails with {@code NOT_FOUND}, or with {@code CONFLICT} if fewer than three
     * nodes would be left.
     */
    CompletableFuture<Void> decommission(String node);

    /** The retired nodes that have not confirmed it, as in this node's copy. Call it on the loop. */
    List<String> cachedUnconfirmedLeavers();

    /** Takes an operator's word that a retired node will never run again. Fails with {@code NOT_FOUND} or {@code CONFLICT}. */
    CompletableFuture<Void> declareDead(String node);

    CompletableFuture<CensusView> census();

    /** Lets the tenants' keys work again after a restore. */
    CompletableFuture<Void> resumeKeys();

    /** Never fails. */
    CompletableFuture<StallReport> stalls();

    /** Has every node {@linkplain io.idgraph.replication.Replicas#acceptLoss reopen} what it can. Never fails. */
    CompletableFuture<StallReport> acceptLoss(List<String> gone);

    /** {@linkplain io.idgraph.replication.Replicas#vouch Vouches} for the disks of those of these nodes that answer. */
    CompletableFuture<StallReport> vouch(List<String> nodes);
}
