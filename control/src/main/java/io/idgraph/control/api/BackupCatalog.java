package io.idgraph.control.api;

import io.idgraph.rpc.TimeLimit;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** What backups read from this node's copy of the catalog, and what they change in it. */
public interface BackupCatalog {
    /** What clients and operators are told while the cluster {@link #awaitsSetting}. */
    String AWAITS_SETTING = "no tenant serves, since the cluster was restored from copies that name no archive."
            + " Run idgraph backup set URL with the archive that it has had since, or idgraph backup off if it had none."
            + " The latter brings back everybody who was erased since the copies were made, so send those erasures again";

    BackupSetting setting();

    /** Tells this cluster from others in an archive where it has no folder, also if it has none anywhere. It is never 0. */
    long heirId();

    /** The IDs under which the archive has this cluster's own history: the present one, and the one before a restore. */
    List<Long> ownClusters();

    /** Gives false if another change came first. Completes once every reachable node knows. */
    CompletableFuture<Boolean> replace(BackupSetting before, BackupSetting setting, TimeLimit call, long deadline);

    /** Whether the cluster has written to no archive since its disks went back.  */
    boolean awaitsArchive();

    /** Whether tenants wait for {@code backup set} or {@code backup off}. A write would fork a history, and a read may show the erased. */
    boolean awaitsSetting();

    /** The era of the last cold restore that went on without the archive of its tenants, or 0. */
    long wentOnAloneIn();

    /** Whether keys wait since a doubt, until the archive has shown no later catalog. */
    boolean awaitsComparison();

    /** Ends that wait, if it began at this version. Completes once every reachable node knows. */
    CompletableFuture<Void> endComparison(long versionAtLoss, long deadline);

    /** As {@link #replace}, for {@code backup off}. */
    CompletableFuture<Boolean> turnOff(BackupSetting before, BackupSetting setting, TimeLimit call, long deadline);

    /** As {@link #replace}, but every tenant and key then waits for a census to compare it with the new archive. */
    CompletableFuture<Boolean> replaceWithCensus(
            BackupSetting before, BackupSetting setting, TimeLimit call, long deadline);

    /** What has yet to be compared with the archive must not be written there. */
    boolean mayWrite();

    /** In order of ID, without stand-ins and the copies that recoveries have kept, which cannot be read. */
    List<TenantEntry> tenants();

    /** Of all tenants. */
    List<KeyEntry> keys();

    Collection<KeyHash> revoked();

    /** False only if the tenants' names and homes, the keys and the revocations are as they were at that version. */
    boolean mayHaveChangedSince(long version);

    /** Whether the catalog has had this version, as far as this node's copy has got. */
    boolean hasHad(long version);

    /** Gives it a new version, and changes nothing else. */
    CompletableFuture<Void> advance(long deadline);

    /** Those that it has leapt over. */
    SkippedVersions skippedVersions();

    /** Revokes those that are not yet, even unknown ones, and completes once every reachable node knows. */
    CompletableFuture<Void> revoke(Collection<KeyHash> hashes, long deadline);

    /** Those that are neither in use nor revoked. */
    List<KeyEntry> unknownAmong(List<KeyEntry> keys);

    /** Adds those that are unknown, and completes once every reachable node knows. */
    CompletableFuture<Void> add(List<KeyEntry> keysForEveryTenant, long deadline);

    /** The nodes that have not been retired. */
    List<String> nodes();
}
