package io.idgraph.control.node;

import io.idgraph.control.api.BackupCatalog;
import io.idgraph.control.api.Censuses;
import io.idgraph.control.api.Deletions;
import io.idgraph.control.api.Directory;
import io.idgraph.control.api.NodeInfo;
import io.idgraph.control.api.Quota;
import io.idgraph.control.api.StandIns;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.control.catalog.Catalog;
import io.idgraph.control.catalog.Change;
import io.idgraph.control.catalog.DeletionChanges;
import io.idgraph.control.catalog.NodeEntry;
import io.idgraph.control.catalog.ShardEntry;
import io.idgraph.control.catalog.TenantRecord;
import io.idgraph.control.identity.Identity;
import io.idgraph.control.message.ControlRequest;
import io.idgraph.control.placement.Sizing;
import io.idgraph.platform.Loop;
import io.idgraph.platform.LoopIds;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.ServiceException;
import io.idgraph.rpc.TimeLimit;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The directory, answered from this node's copy of the catalog wherever that will do. */
public final class LocalDirectory implements Directory {
    private static final long HELD_POLL_MILLIS = 50;

    /** Kept back from a call, so that it fails with the reason and not with a timeout. */
    private static final long LAST_CREATION_MILLIS = 500;

    private final Loop loop;
    private final CatalogCopy copy;
    private final ControlLink link;
    private final CompletableFuture<Void> askedAround;
    private final ClusterClock clock;
    private final LoadMeter meter;
    private final TenantCreations creations;
    private final StandIns standIns;
    private final Censuses censuses;
    private final Identity identity;

    public LocalDirectory(
            Loop loop,
            ClusterClock clock,
            LoadMeter meter,
            CatalogCopy copy,
            ControlLink link,
            PeerNews news,
            Identity identity,
            BooleanSupplier leadsControlGroup) {
        this.loop = loop;
        this.identity = identity;
        this.copy = copy;
        this.link = link;
        askedAround = news.askedAround();
        this.clock = clock;
        this.meter = meter;
        creations = new TenantCreations(loop, link, copy);
        standIns = new LocalStandIns(loop, copy, link);
        censuses = new LocalCensuses(copy, link, leadsControlGroup);
    }

    @Override
    public long nowMillis() {
        return clock.nowMillis();
    }

    @Override
    public long roughMillis() {
        return clock.roughMillis();
    }

    @Override
    public long lateMillis() {
        return clock.agreedMillis().orElseGet(clock::fastestMillis);
    }

    @Override
    public OptionalLong sureMillis() {
        return clock.sureMillis();
    }

    @Override
    public long version() {
        return copy.catalog().version();
    }

    @Override
    public int level() {
        return copy.catalog().level();
    }

    @Override
    public List<NodeInfo> activeNodes() {
        return copy.catalog().nodes().stream()
                .filter(loop -> loop.isActive() && LoopIds.isFirst(loop.id()))
                .map(NodeEntry::info)
                .toList();
    }

    @Override
    public Map<String, Long> diskIncarnations() {
        return copy.catalog().nodes().stream()
                .filter(loop -> !loop.isRetired() && LoopIds.isFirst(loop.id()))
                .collect(Collectors.toMap(NodeEntry::id, NodeEntry::incarnation));
    }

    @Override
    public long layoutVersion() {
        return copy.catalog().layoutVersion();
    }

    @Override
    public boolean hasSpreadTenant() {
        return copy.catalog().hasSpreadTenant();
    }

    @Override
    public boolean hasWriteQuota() {
        return copy.catalog().hasWriteQuota();
    }

    @Override
    public CompletableFuture<List<String>> setQuota(int tenant, Quota change, TimeLimit call) {
        long deadline = loop.millis() + call.millisLeft();
        return settings()
                .commit(tenant, new Change.QuotaSet(tenant, change), call, deadline)
                .thenApply(_ -> cachedTenant(tenant))
                .thenCompose(now -> now != null && !now.quota().with(change).equals(now.quota())
                        ? SettingChanges.overtaken()
                        : link.spread(
                                link.mayServe(),
                                ControlRequest.CATCH_UP,
                                _ -> {},
                                loop.millis() + Math.min(ControlLink.SPREAD_MILLIS, (deadline - loop.millis()) / 2)));
    }

    @Override
    public int loopCount() {
        return copy.catalog().activeNodeCount();
    }

    @Override
    public long memoryBytesOf(String node) {
        NodeEntry entry = copy.catalog().node(node);
        return entry == null ? 0 : entry.info().memoryBytes();
    }

    @Override
    public Stream<Integer> endedTenants() {
        return copy.catalog().endedTenants();
    }

    @Override
    public int lossSeconds() {
        return copy.catalog().lossSeconds();
    }

    @Override
    public List<Integer> shards() {
        return copy.catalog().openShards().stream().map(ShardEntry::id).toList();
    }

    @Override
    public CompletableFuture<Void> refresh(long deadline) {
        return link.refresh(deadline);
    }

    @Override
    public long generationOf(int group) {
        return copy.catalog().generationOf(group);
    }

    @Override
    public List<String> nodesOf(int group) {
        ShardEntry shard = copy.catalog().group(group);
        if (shard != null) {
            return shard.nodes();
        }
        if (group == ShardEntry.CONTROL_GROUP) {
            return link.seeds();
        }
        link.refreshSoon();
        return List.of();
    }

    @Override
    public @Nullable TenantEntry cachedTenant(int id) {
        return entryOf(copy.catalog().tenant(id));
    }

    /** None at a start, since the tenant's shards may have been reopened elsewhere, and none before the census of a restore. */
    @Nullable
    TenantEntry cachedTenant(String name) {
        Catalog catalog = copy.catalog();
        return askedAround.isDone() && !holdsTenants(catalog) ? entryOf(catalog.tenant(name)) : null;
    }

    /** In this order, since the wait for an archive ends only once the census with it has begun. */
    private static boolean holdsTenants(Catalog catalog) {
        return catalog.losses().holds().awaitsBackupSetting()
                || catalog.losses().holdsAllTenants()
                || !catalog.losses().holds().forkedNodes().isEmpty();
    }

    /** What a call by this name must wait for before it looks again, if anything. */
    private @Nullable CompletableFuture<Void> waitBeforeResolving(long deadline) {
        if (!askedAround.isDone()) {
            return link.await(askedAround, deadline);
        }
        if (!copy.catalog().losses().holds().forkedNodes().isEmpty()) {
            return ServiceException.failed(Failure.UNAVAILABLE, ForkWatch.REFUSAL);
        }
        if (!copy.catalog().losses().holdsAllTenants()) {
            return copy.catalog().losses().holds().awaitsBackupSetting()
                    ? ServiceException.failed(Failure.UNAVAILABLE, BackupCatalog.AWAITS_SETTING)
                    : null;
        }
        return loop.millis() + HELD_POLL_MILLIS < deadline
                ? Futures.sleep(loop, HELD_POLL_MILLIS)
                : ServiceException.failed(
                        Failure.UNAVAILABLE,
                        "the cluster was restored, and its census has not ended; see idgraph status");
    }

    @Override
    public CompletableFuture<TenantEntry> tenant(String name, long deadline) {
        TenantEntry cached = cachedTenant(name);
        if (cached != null) {
            return CompletableFuture.completedFuture(cached);
        }
        CompletableFuture<Void> wait = waitBeforeResolving(deadline);
        if (wait == null) {
            wait = link.refreshUnless(() -> cachedTenant(name) != null, deadline)
                    .thenRun(() -> {
                        if (!holdsTenants(copy.catalog())) {
                            require(name);
                        }
                    });
        }
        return wait.thenCompose(_ -> tenant(name, deadline));
    }

    @Override
    public void countLookups(int tenant, int count) {
        meter.countLookups(tenant, count);
    }

    @Override
    public void requireRoomFor(String name, int partitions) {
        TenantRecord cached = copy.catalog().tenant(name);
        if ((cached == null ? 1 : cached.partitions()) < partitions) {
            Sizing.requireRoomFor(partitions, copy.catalog().activeNodeCount());
        }
    }

    @Override
    public CompletableFuture<TenantEntry> ensureTenant(String name, long deadline) {
        CompletableFuture<Void> wait = waitBeforeResolving(deadline);
        if (wait != null) {
            return wait.thenCompose(_ -> ensureTenant(name, deadline));
        }
        TenantEntry cached = cachedTenant(name);
        return cached != null ? CompletableFuture.completedFuture(cached) : create(name, deadline);
    }

    private SettingChanges settings() {
        return new SettingChanges(copy, link, this::roughMillis);
    }

    private CompletableFuture<TenantEntry> create(String name, long deadline) {
        return creations
                .create(name, deadline)
                .handle((_, thrown) -> {
                    if (thrown != null && cachedTenant(name) == null) {
                        throw ServiceException.of(thrown);
                    }
                    return copy.catalog().standIn(name) == null
                            && new DeletionChanges(copy.catalog()).formerHolderOf(name) != null;
                })
                .thenCompose(isHeldBack -> {
                    if (!isHeldBack) {
                        return CompletableFuture.completedFuture(requireCreated(name));
                    }
                    return loop.millis() + LAST_CREATION_MILLIS < deadline
                            ? Futures.sleep(loop, HELD_POLL_MILLIS).thenCompose(_ -> create(name, deadline))
                            : CompletableFuture.failedFuture(LocalDeletions.nameHeldBack(name));
                });
    }

    @Override
    public CompletableFuture<TenantEntry> widen(TenantEntry tenant, int partitions, long deadline) {
        return tenant(tenant.name(), deadline)
                .thenCompose(_ -> requireListed(tenant).partitions() >= partitions
                        ? CompletableFuture.completedFuture(null)
                        : link.askLeader(
                                        ControlRequest.WIDEN_TENANT,
                                        out -> out.varint(tenant.id()).varint(partitions),
                                        deadline)
                                .thenAccept(_ -> {}))
                .thenApply(_ -> requireListed(tenant).entry());
    }

    private TenantRecord requireListed(TenantEntry tenant) {
        TenantRecord listed = copy.catalog().tenant(tenant.id());
        if (listed == null) {
            throw copy.catalog().isDeleted(tenant.id(), tenant.seed())
                    ? new ServiceException(Failure.UNKNOWN_TENANT, "the tenant " + tenant.name() + " has been deleted")
                    : new ServiceException(Failure.UNAVAILABLE, "the tenant " + tenant.name() + " has been replaced");
        }
        return listed;
    }

    private TenantEntry requireCreated(String name) {
        if (cachedTenant(name) == null && copy.catalog().standIn(name) != null) {
            throw new ServiceException(Failure.UNAVAILABLE, "a tenant named " + name + " is being restored");
        }
        if (cachedTenant(name) == null) {
            throw new ServiceException(
                    Failure.UNAVAILABLE, "the directory cannot take the tenant " + name + " now; see idgraph status");
        }
        return require(name);
    }

    @Override
    public boolean isReplaced(int id, long seed) {
        return copy.catalog().isReplaced(id, seed);
    }

    @Override
    public BackupCatalog backups() {
        return new LocalBackupCatalog(loop, copy, link, settings(), identity);
    }

    @Override
    public Deletions deletions() {
        return new LocalDeletions(loop, copy, link);
    }

    @Override
    public StandIns standIns() {
        return standIns;
    }

    @Override
    public Censuses censuses() {
        return censuses;
    }

    TenantEntry require(String name) {
        TenantEntry tenant = entryOf(copy.catalog().tenant(name));
        if (tenant == null) {
            throw new ServiceException(Failure.UNKNOWN_TENANT, "there is no tenant named " + name);
        }
        return tenant;
    }

    private static @Nullable TenantEntry entryOf(@Nullable TenantRecord tenant) {
        return tenant == null ? null : tenant.entry();
    }
}
