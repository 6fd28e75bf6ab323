package io.idgraph.control.node;

import io.idgraph.control.api.Directory;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.control.catalog.Change;
import io.idgraph.control.catalog.ShardEntry;
import io.idgraph.control.catalog.TenantRecord;
import io.idgraph.control.message.Ask;
import io.idgraph.control.placement.Sizing;
import io.idgraph.platform.Loop;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.ServiceException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The directory, answered from this node's copy of the catalog wherever that will do. */
public final class LocalDirectory implements Directory {
    private final CatalogCopy copy;
    private final ControlLink link;
    private final List<String> seeds;
    private final ClusterClock clock;
    private final LoadMeter meter;
    private final TenantCreations creations;

    public LocalDirectory(
            Loop loop, ClusterClock clock, LoadMeter meter, CatalogCopy copy, ControlLink link, List<String> seeds) {
        this.copy = copy;
        this.link = link;
        this.seeds = seeds;
        this.clock = clock;
        this.meter = meter;
        creations = new TenantCreations(loop, link, copy);
    }

    @Override
    public long nowMillis() {
        return clock.nowMillis();
    }

    @Override
    public long version() {
        return copy.catalog().version();
    }

    @Override
    public List<String> nodesOf(int group) {
        ShardEntry shard = copy.catalog().group(group);
        if (shard != null) {
            return shard.nodes();
        }
        if (group == ShardEntry.CONTROL_GROUP) {
            return seeds;
        }
        link.refreshSoon();
        return List.of();
    }

    @Override
    public @Nullable TenantEntry cachedTenant(int id) {
        return entryOf(copy.catalog().tenant(id));
    }

    @Nullable
    TenantEntry cachedTenant(String name) {
        return entryOf(copy.catalog().tenant(name));
    }

    @Override
    public CompletableFuture<TenantEntry> tenant(String name, long deadline) {
        TenantEntry cached = cachedTenant(name);
        return cached != null
                ? CompletableFuture.completedFuture(cached)
                : link.refreshUnless(() -> cachedTenant(name) != null, deadline).thenApply(_ -> require(name));
    }

    @Override
    public void countLookup(int tenant) {
        meter.countLookup(tenant);
    }

    @Override
    public void requireRoomFor(String name, int partitions) {
        TenantRecord cached = copy.catalog().tenant(name);
        if (cached == null || cached.partitions() < partitions) {
            Sizing.requireRoomFor(partitions, copy.catalog().activeNodeCount());
        }
    }

    @Override
    public CompletableFuture<TenantEntry> ensureTenant(String name, int partitions, long deadline) {
        TenantRecord cached = copy.catalog().tenant(name);
        if (cached != null && cached.partitions() >= partitions) {
            return CompletableFuture.completedFuture(cached.entry());
        }
        if (partitions > 1) {
            return creations.ask(List.of(name), partitions, deadline).thenApply(_ -> require(name));
        }
        return creations.create(name, deadline).handle((_, thrown) -> {
            if (thrown != null && cachedTenant(name) == null) {
                throw ServiceException.of(thrown);
            }
            return Optional.ofNullable(cachedTenant(name))
                    .orElseThrow(() ->
                            new ServiceException(Failure.UNAVAILABLE, "a tenant of this name has just been deleted"));
        });
    }

    @Override
    public @Nullable TenantEntry standInFor(TenantEntry tenant) {
        return entryOf(copy.catalog().standInFor(tenant.id()));
    }

    @Override
    public CompletableFuture<TenantEntry> ensureStandIn(TenantEntry tenant, boolean afresh, long deadline) {
        return link.refresh(deadline)
                .thenCompose(_ -> {
                    TenantEntry known = standInFor(tenant);
                    return known != null && !afresh
                            ? CompletableFuture.completedFuture(null)
                            : commit(new Change.StandInAsked(tenant.id(), known == null ? 0 : known.id()), deadline);
                })
                .thenApply(
                        _ -> Optional.ofNullable(standInFor(tenant)).orElseThrow(LocalDirectory::recoveredElsewhere));
    }

    @Override
    public CompletableFuture<Void> replace(TenantEntry tenant, TenantEntry standIn, long deadline) {
        return commit(new Change.TenantReplaced(tenant.id(), standIn.id()), deadline)
                .thenCompose(_ -> {
                    if (require(tenant.name()).id() != standIn.id()) {
                        throw recoveredElsewhere();
                    }
                    return link.spreadToAll();
                });
    }

    @Override
    public CompletableFuture<Void> delete(TenantEntry tenant, long position, long deadline) {
        return commit(new Change.TenantDeleted(tenant.id(), position), deadline).thenCompose(_ -> {
            TenantEntry left = cachedTenant(tenant.name());
            if (left != null && left.seed() == tenant.seed()) {
                throw recoveredElsewhere();
            }
            return link.spreadToAll();
        });
    }

    @Override
    public CompletableFuture<TenantEntry> beginRestore(
            String name, long seed, int shards, long position, long deadline) {
        return link.refresh(deadline).thenCompose(_ -> {
            int earlier = restoreId(name);
            var asked = new Change.RestoreAsked(name, seed, 0, shards, position, earlier);
            return link.askLeader(Ask.BEGIN_RESTORE, asked::writeTo, deadline).thenApply(_ -> {
                TenantEntry standIn = cachedTenant(restoreId(name));
                if (standIn == null || standIn.id() == earlier || standIn.seed() != seed) {
                    throw restoreEnded(name);
                }
                return standIn;
            });
        });
    }

    @Override
    public CompletableFuture<TenantEntry> restoring(String name, int id, long deadline) {
        CompletableFuture<Void> known =
                cachedTenant(id) != null ? CompletableFuture.completedFuture(null) : link.refresh(deadline);
        return known.thenApply(_ -> Optional.ofNullable(cachedTenant(id))
                .filter(entry -> entry.clientName().equals(name))
                .orElseThrow(() -> restoreEnded(name)));
    }

    @Override
    public CompletableFuture<Void> finishRestore(TenantEntry standIn, long deadline) {
        return commit(new Change.TenantRestored(standIn.id()), deadline).thenRun(() -> {
            if (hasEnded(standIn.id())) {
                throw restoreEnded(standIn.clientName());
            }
        });
    }

    @Override
    public CompletableFuture<Void> abandonRestore(String name, int id, long deadline) {
        return link.refresh(deadline).thenCompose(_ -> {
            int found = restoreId(name);
            if (found == 0 || (id != 0 && id != found)) {
                throw new ServiceException(Failure.NOT_FOUND, "there is no unfinished restore of " + name);
            }
            return commit(new Change.RestoreAbandoned(found), deadline);
        });
    }

    @Override
    public int partitionsMax() {
        return Sizing.partitionsMax(copy.catalog().activeNodeCount());
    }

    private int restoreId(String name) {
        TenantRecord standIn = copy.catalog().restoreOf(name);
        return standIn == null ? 0 : standIn.entry().id();
    }

    private ServiceException restoreEnded(String name) {
        return new ServiceException(
                Failure.CONFLICT,
                cachedTenant(name) != null
                        ? "there is a tenant named " + name + " already; delete it, or restore under another name"
                        : "the restore has been abandoned, or another under this name has begun");
    }

    @Override
    public boolean hasEnded(int id) {
        return copy.catalog().ended().contains(id);
    }

    @Override
    public long positionPast(String name) {
        return copy.catalog().ended().positionPast(name);
    }

    private CompletableFuture<Void> commit(Change change, long deadline) {
        return link.askLeader(Ask.CHANGE_TENANT, change::writeTo, deadline).thenAccept(_ -> {});
    }

    private static ServiceException recoveredElsewhere() {
        return new ServiceException(Failure.CONFLICT, "another call has been recovering the tenant meanwhile");
    }

    TenantEntry require(String name) {
        TenantEntry tenant = cachedTenant(name);
        if (tenant == null) {
            throw new ServiceException(Failure.UNKNOWN_TENANT, "there is no tenant named " + name);
        }
        return tenant;
    }

    private static @Nullable TenantEntry entryOf(@Nullable TenantRecord tenant) {
        return tenant == null ? null : tenant.entry();
    }
}
