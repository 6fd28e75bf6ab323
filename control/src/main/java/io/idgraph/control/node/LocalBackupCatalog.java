package io.idgraph.control.node;

import io.idgraph.control.api.BackupCatalog;
import io.idgraph.control.api.BackupSetting;
import io.idgraph.control.api.Feature;
import io.idgraph.control.api.KeyEntry;
import io.idgraph.control.api.KeyHash;
import io.idgraph.control.api.SkippedVersions;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.control.catalog.ApiKeys;
import io.idgraph.control.catalog.Change;
import io.idgraph.control.catalog.DeletionChanges;
import io.idgraph.control.catalog.SettingDates;
import io.idgraph.control.catalog.TenantRecord;
import io.idgraph.control.identity.Identity;
import io.idgraph.control.message.ControlRequest;
import io.idgraph.platform.Loop;
import io.idgraph.rpc.TimeLimit;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** See {@link BackupCatalog}. */
record LocalBackupCatalog(Loop loop, CatalogCopy copy, ControlLink link, SettingChanges settings, Identity identity)
        implements BackupCatalog {
    private static final int REVOKED_AT_ONCE_MAX = 10_000;

    @Override
    public List<Long> ownClusters() {
        return Stream.of(setting().cluster(), copy.catalog().losses().archivedUnder())
                .filter(cluster -> cluster != 0)
                .toList();
    }

    @Override
    public long heirId() {
        return setting().cluster() != 0
                ? setting().cluster()
                : Long.MIN_VALUE | Integer.toUnsignedLong(identity.cluster().hashCode());
    }

    @Override
    public BackupSetting setting() {
        return copy.catalog().backup();
    }

    @Override
    public CompletableFuture<Boolean> replace(
            BackupSetting before, BackupSetting setting, TimeLimit call, long deadline) {
        return commit(setting, call, deadline, new Change.BackupSet(before, setting));
    }

    @Override
    public boolean awaitsArchive() {
        return copy.catalog().losses().awaitsArchive();
    }

    @Override
    public CompletableFuture<Boolean> replaceWithCensus(
            BackupSetting before, BackupSetting setting, TimeLimit call, long deadline) {
        return commit(setting, call, deadline, new Change.BackupSetWithCensus(before, setting));
    }

    @Override
    public boolean awaitsSetting() {
        return copy.catalog().losses().holds().awaitsBackupSetting();
    }

    @Override
    public long wentOnAloneIn() {
        return copy.catalog().losses().holds().wentOnAloneIn();
    }

    @Override
    public CompletableFuture<Boolean> turnOff(
            BackupSetting before, BackupSetting setting, TimeLimit call, long deadline) {
        return Feature.HISTORY_HOLDS.isOnAt(copy.catalog().level())
                ? commit(setting, call, deadline, new Change.BackupTurnedOff(before, setting))
                        .thenApply(isOff -> isOff && !awaitsSetting())
                : replace(before, setting, call, deadline);
    }

    @Override
    public boolean awaitsComparison() {
        return copy.catalog().losses().holds().awaitsComparison();
    }

    @Override
    public CompletableFuture<Void> endComparison(long versionAtLoss, long deadline) {
        return awaitsComparison()
                ? link.commit(deadline, new Change.HoldsLifted(versionAtLoss, List.of()))
                        .thenCompose(_ -> spread(deadline))
                : CompletableFuture.completedFuture(null);
    }

    @Override
    public boolean mayWrite() {
        return setting().writes() && !copy.catalog().losses().holdsAllTenants();
    }

    private CompletableFuture<Boolean> commit(BackupSetting setting, TimeLimit call, long deadline, Change change) {
        return settings.commit(SettingDates.BACKUP, change, call, deadline).thenCompose(_ -> {
            boolean isSet = setting().equals(setting);
            return spread(deadline).thenApply(_ -> isSet);
        });
    }

    @Override
    public List<TenantEntry> tenants() {
        return copy.catalog().tenants().stream()
                .map(TenantRecord::entry)
                .filter(tenant -> !tenant.isStandIn() && !new DeletionChanges(copy.catalog()).isKeptCopy(tenant))
                .sorted(Comparator.comparingInt(TenantEntry::id))
                .toList();
    }

    @Override
    public List<KeyEntry> keys() {
        return copy.catalog().keys().all();
    }

    @Override
    public Collection<KeyHash> revoked() {
        return List.copyOf(copy.catalog().keys().revoked());
    }

    @Override
    public boolean mayHaveChangedSince(long version) {
        List<Change> changes = copy.catalog().changesAfter(version);
        return changes == null || !changes.stream().allMatch(this::isPlacement);
    }

    @Override
    public boolean hasHad(long version) {
        return version <= copy.catalog().version() && !copy.catalog().hasSkipped(version);
    }

    @Override
    public CompletableFuture<Void> advance(long deadline) {
        return link.commit(deadline, new Change.Leapt(0, 0, 0, 0));
    }

    @Override
    public SkippedVersions skippedVersions() {
        return copy.catalog().skippedVersions();
    }

    @Override
    public CompletableFuture<Void> revoke(Collection<KeyHash> hashes, long deadline) {
        List<KeyHash> missing = hashes.stream()
                .filter(hash -> copy.catalog().keys().findRevoked(hash.id()) == null)
                .toList();
        if (missing.isEmpty()) {
            return CompletableFuture.completedFuture(null);
        }
        CompletableFuture<Void> committed = CompletableFuture.completedFuture(null);
        for (int from = 0; from < missing.size(); from += REVOKED_AT_ONCE_MAX) {
            Change[] some = missing.stream()
                    .skip(from)
                    .limit(REVOKED_AT_ONCE_MAX)
                    .map(Change.KeyRevoked::new)
                    .toArray(Change[]::new);
            committed = committed.thenCompose(_ -> link.commit(deadline, some));
        }
        return committed.thenCompose(_ -> spread(deadline));
    }

    @Override
    public List<KeyEntry> unknownAmong(List<KeyEntry> keys) {
        ApiKeys known = copy.catalog().keys();
        return keys.stream()
                .filter(key -> key.fitsLevel(copy.catalog().level()))
                .filter(key -> known.find(key.hash()) == null && known.findRevoked(key.id()) == null)
                .toList();
    }

    @Override
    public CompletableFuture<Void> add(List<KeyEntry> keysForEveryTenant, long deadline) {
        Change[] changes = unknownAmong(keysForEveryTenant).stream()
                .map(Change.KeyCreated::new)
                .toArray(Change[]::new);
        return changes.length == 0
                ? CompletableFuture.completedFuture(null)
                : link.commit(deadline, changes).thenCompose(_ -> spread(deadline));
    }

    @Override
    public List<String> nodes() {
        return link.members();
    }

    private CompletableFuture<Void> spread(long deadline) {
        long until = Math.min(deadline, loop.millis() + ControlLink.SPREAD_MILLIS);
        return link.spread(link.members(), ControlRequest.CATCH_UP, _ -> {}, until)
                .thenAccept(_ -> {});
    }

    /** A home's move counts, since its old shard's log does not show whether the disks are from before that. */
    private boolean isPlacement(Change change) {
        return (change instanceof Change.HomeSeen
                        && !Feature.HISTORY_HOLDS.isOnAt(copy.catalog().level()))
                || change instanceof Change.PlacementWanted
                || change instanceof Change.ReplicasSeen
                || change instanceof Change.ReplicasWanted;
    }
}
