package io.idgraph.control.catalog;

import io.idgraph.control.api.KeyEntry;
import io.idgraph.control.api.NodeInfo;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.control.catalog.NodeEntry.Standing;
import io.idgraph.platform.LoopIds;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Everything the control group stores: nodes, shards, cells, tenants and keys. It is a pure function of its changes, so the
 * group's replicas and every node's copy are the same thing at different versions. Only {@link #tenant(String)} and
 * {@link ApiKeys#find} may be called off the loop.
 */
public final class Catalog {
    public static final int TENANTS_MAX = 50_000;
    private static final int FORMAT = 2;
    private static final int CHANGES_KEPT = 16_384;

    /** The version's top bits count the {@linkplain #resumeAfterLoss losses}, and each has its own range of IDs. */
    private static final int LOSS_SHIFT = 40;

    private static final int IDS_PER_LOSS = 100_000;

    private final NavigableMap<String, NodeEntry> nodes = new TreeMap<>();
    private final NavigableMap<Integer, ShardEntry> groups = new TreeMap<>();
    private final NavigableMap<Integer, TenantRecord> tenants = new TreeMap<>();
    private final Map<String, TenantRecord> tenantsByName = new ConcurrentHashMap<>();
    private final Map<String, TenantRecord> standInsByName = new HashMap<>();
    private final ApiKeys keys = new ApiKeys();
    private final Cells cells = new Cells();
    private final EndedTenants ended = new EndedTenants();
    private final Deque<Change> recent = new ArrayDeque<>();
    private int storedFormat = FORMAT;
    private long version;

    // Remembered until the next change, since a thousand nodes may ask in between.
    private @Nullable List<ShardEntry> openShards;
    private byte @Nullable [] encoded;

    public static Catalog read(ByteReader in) {
        var catalog = new Catalog();
        catalog.storedFormat = in.requireVersion("the directory", FORMAT);
        catalog.version = in.varint();
        in.list(item -> NodeEntry.read(item, catalog.storedFormat)).forEach(node -> catalog.nodes.put(node.id(), node));
        in.list(ShardEntry::read).forEach(shard -> catalog.groups.put(shard.id(), shard));
        in.list(TenantRecord::read).forEach(catalog::put);
        catalog.keys.restore(in, catalog.storedFormat);
        if (catalog.storedFormat > 1) {
            catalog.cells.restore(in);
            catalog.ended.restore(in);
        }
        return catalog;
    }

    public ByteWriter writeTo(ByteWriter out) {
        if (encoded == null) {
            encoded = encode(new ByteWriter()).toBytes();
        }
        return out.raw(encoded);
    }

    private ByteWriter encode(ByteWriter out) {
        out.u8(FORMAT).varint(version);
        out.list(nodes.values(), NodeEntry::writeTo);
        out.list(groups.values(), ShardEntry::writeTo);
        out.list(tenants.values(), TenantRecord::writeTo);
        keys.writeTo(out);
        cells.writeTo(out);
        ended.writeTo(out);
        return out;
    }

    /** The format that it was read from. */
    public int storedFormat() {
        return storedFormat;
    }

    /** Rises by one with each change. */
    public long version() {
        return version;
    }

    /** The changes after a version, or null if they are no longer all kept. */
    public @Nullable List<Change> changesAfter(long known) {
        long missing = Math.max(0, version - known);
        return missing > recent.size()
                ? null
                : recent.reversed().stream().limit(missing).toList().reversed();
    }

    public @Nullable NodeEntry node(String id) {
        return nodes.get(id);
    }

    /** In order of ID, retired ones included. */
    public Collection<NodeEntry> nodes() {
        return Collections.unmodifiableCollection(nodes.values());
    }

    /** The IDs of all the loops of a node. */
    public List<String> loopsOf(String node) {
        return nodes.keySet().stream().filter(id -> LoopIds.shareNode(id, node)).toList();
    }

    /** Each loop counts as one. */
    public int activeNodeCount() {
        return (int) nodes.values().stream().filter(NodeEntry::isActive).count();
    }

    public boolean canSpareNode() {
        return nodes.values().stream()
                        .filter(NodeEntry::isActive)
                        .map(loop -> LoopIds.nodeOf(loop.id()))
                        .distinct()
                        .count()
                > ShardEntry.REPLICAS;
    }

    public @Nullable ShardEntry group(int id) {
        return groups.get(id);
    }

    /** The control group and all shards, in order of ID. */
    public Collection<ShardEntry> groups() {
        return Collections.unmodifiableCollection(groups.values());
    }

    /** The shards that may be given tenants. */
    public List<ShardEntry> openShards() {
        if (openShards == null) {
            openShards = groups.tailMap(ShardEntry.CONTROL_GROUP, false).values().stream()
                    .filter(ShardEntry::open)
                    .toList();
        }
        return openShards;
    }

    public int nextShardId() {
        return nextId(groups.isEmpty() ? 0 : groups.lastKey());
    }

    public @Nullable TenantRecord tenant(int id) {
        return tenants.get(id);
    }

    public @Nullable TenantRecord standInFor(int tenantId) {
        TenantRecord tenant = tenant(tenantId);
        return tenant == null ? null : standInsByName.get(tenant.entry().name() + TenantEntry.STAND_IN_SUFFIX);
    }

    /** The stand-in of an unfinished restore under this name. */
    public @Nullable TenantRecord restoreOf(String name) {
        return tenant(name) == null ? standInsByName.get(name + TenantEntry.STAND_IN_SUFFIX) : null;
    }

    /** Never a stand-in. */
    public @Nullable TenantRecord tenant(String name) {
        return tenantsByName.get(name);
    }

    /** In order of ID. */
    public Collection<TenantRecord> tenants() {
        return Collections.unmodifiableCollection(tenants.values());
    }

    public Cells cells() {
        return cells;
    }

    public EndedTenants ended() {
        return ended;
    }

    public ApiKeys keys() {
        return keys;
    }

    public void apply(Change change) {
        switch (change) {
            case Change.NodeJoined(var info, long incarnation) -> join(info, incarnation);
            case Change.NodeDraining(var id) -> {
                if (canSpareNode()) {
                    loopsOf(id).forEach(loop -> advance(loop, Standing.ACTIVE, Standing.DRAINING));
                }
            }
            case Change.NodeRetired(var id) -> advance(id, Standing.DRAINING, Standing.RETIRED);
            case Change.ShardCreated(var shard) -> {
                if (groups.putIfAbsent(shard.id(), shard) == null
                        && !shard.wanted().isEmpty()) {
                    cells.assign(cells.ofNode(shard.wanted().getFirst()), List.of(), List.of(shard.id()));
                }
            }
            case Change.CellAssigned(int cell, var members, var shards) -> cells.assign(cell, members, shards);
            case Change.ReplicasSeen(int id, var seen) ->
                groups.computeIfPresent(id, (_, old) -> new ShardEntry(id, old.founders(), true, seen, old.wanted()));
            case Change.ReplicasWanted(int id, var wanted) ->
                groups.computeIfPresent(
                        id, (_, old) -> new ShardEntry(id, old.founders(), old.open(), old.replicas(), wanted));
            case Change.TenantAsked asked -> ask(asked);
            case Change.HomeSeen(int id, int home, int moves) -> {
                TenantRecord old = tenant(id);
                if (old != null && moves > old.homeMoves()) {
                    put(old.withHome(home, moves));
                }
            }
            case Change.PlacementWanted(int id, int home, var shards) -> {
                TenantRecord old = tenant(id);
                if (old != null) {
                    put(old.withWish(home, shards));
                }
            }
            case Change.StandInAsked(int id, int inPlaceOf) -> makeStandIn(id, inPlaceOf);
            case Change.TenantReplaced(int id, int standIn) -> replace(id, standIn);
            case Change.PartitionsAsked(int id, int partitions) -> widen(tenant(id), partitions);
            case Change.TenantDeleted(int id, long position) -> delete(id, position);
            case Change.RestoreAsked asked -> beginRestore(asked);
            case Change.TenantRestored(int id) -> finishRestore(restoreWith(id));
            case Change.RestoreAbandoned(int id) -> end(restoreWith(id));
            case Change.KeyCreated(var key) -> {
                if (key.tenant().equals(KeyEntry.EVERY_TENANT) || tenant(key.tenant()) != null) {
                    keys.add(key);
                }
            }
            case Change.KeyRevoked(var hash) -> keys.revoke(hash);
        }
        version++;
        openShards = null;
        encoded = null;
        recent.addLast(change);
        if (recent.size() > CHANGES_KEPT) {
            recent.removeFirst();
        }
    }

    /**
     * Leaps past every version and ID that lost changes may have used. Copies that have those changes are then replaced,
     * and no new tenant meets a lost one's records.
     */
    public void resumeAfterLoss() {
        version = ((version >>> LOSS_SHIFT) + 1) << LOSS_SHIFT;
        recent.clear();
        encoded = null;
    }

    private int nextTenantId() {
        return nextId(Math.max(ended.highestId(), tenants.isEmpty() ? 0 : tenants.lastKey()));
    }

    private int nextId(int highestUsed) {
        return 1 + Math.max(highestUsed, (int) (version >>> LOSS_SHIFT) * IDS_PER_LOSS);
    }

    /** A retired node's ID may be used again, but only with another disk. */
    private void join(NodeInfo info, long incarnation) {
        NodeEntry old = nodes.get(info.id());
        Standing standing =
                old == null || (old.isRetired() && old.hadOtherDisk(incarnation)) ? Standing.ACTIVE : old.standing();
        if (old == null || old.standing() != standing) {
            cells.admit(info, nodes.values());
        }
        nodes.put(info.id(), new NodeEntry(info, incarnation, standing));
        if (old != null) {
            // With a new disk, a node may come back smaller.
            loopsOf(info.id()).stream()
                    .filter(loop -> LoopIds.indexOf(loop) >= info.loops())
                    .forEach(loop -> advance(loop, Standing.ACTIVE, Standing.DRAINING));
        }
    }

    private void advance(String id, Standing from, Standing to) {
        nodes.computeIfPresent(id, (_, node) -> node.standing() == from ? node.with(to) : node);
    }

    private void ask(Change.TenantAsked asked) {
        TenantRecord old = tenant(asked.name());
        if (old != null) {
            widen(old, asked.partitions());
        } else if (tenants.size() < TENANTS_MAX && !asked.name().endsWith(TenantEntry.STAND_IN_SUFFIX)) {
            end(restoreOf(asked.name()));
            int home = asked.home();
            var entry = new TenantEntry(nextTenantId(), asked.name(), asked.seed(), home, home, List.of(home));
            put(new TenantRecord(entry, asked.partitions(), 0));
        }
    }

    private void makeStandIn(int tenantId, int inPlaceOf) {
        TenantRecord tenant = tenant(tenantId);
        TenantRecord earlier = standInFor(tenantId);
        if (tenant != null
                && inPlaceOf == (earlier == null ? 0 : earlier.entry().id())) {
            TenantEntry old = tenant.entry();
            int home = old.wantedHome();
            var entry = new TenantEntry(
                    nextTenantId(), old.name() + TenantEntry.STAND_IN_SUFFIX, old.seed(), home, home, List.of(home));
            end(earlier);
            put(new TenantRecord(entry, 1, 0));
        }
    }

    private void replace(int tenantId, int standInId) {
        TenantRecord tenant = tenant(tenantId);
        TenantRecord standIn = standInFor(tenantId);
        if (tenant != null && standIn != null && standIn.entry().id() == standInId) {
            TenantEntry made = standIn.entry();
            tenants.remove(tenantId);
            ended.add(tenantId);
            standInsByName.remove(made.name());
            var entry = new TenantEntry(
                    standInId, tenant.entry().name(), made.seed(), made.home(), made.home(), List.of(made.home()));
            put(new TenantRecord(entry, tenant.partitions(), 0));
        }
    }

    private void widen(@Nullable TenantRecord tenant, int partitions) {
        if (tenant != null) {
            put(new TenantRecord(tenant.entry(), Math.max(tenant.partitions(), partitions), tenant.homeMoves()));
        }
    }

    private void delete(int tenantId, long position) {
        TenantRecord tenant = tenant(tenantId);
        if (tenant != null) {
            String name = tenant.entry().name();
            end(standInFor(tenantId));
            end(tenant);
            keys.of(name).forEach(key -> keys.revoke(key.hash()));
            ended.noteDeletion(name, position, version + 1);
        }
    }

    private void beginRestore(Change.RestoreAsked asked) {
        TenantRecord earlier = restoreOf(asked.name());
        if (tenant(asked.name()) == null
                && asked.inPlaceOf() == (earlier == null ? 0 : earlier.entry().id())) {
            end(earlier);
            ended.noteRestore(asked.name(), asked.seed(), asked.position());
            int home = asked.home();
            var entry = new TenantEntry(
                    nextTenantId(),
                    asked.name() + TenantEntry.STAND_IN_SUFFIX,
                    asked.seed(),
                    home,
                    home,
                    List.of(home));
            put(new TenantRecord(entry, asked.partitions(), 0));
        }
    }

    private @Nullable TenantRecord restoreWith(int id) {
        TenantRecord tenant = tenant(id);
        return tenant == null ? null : restoreOf(tenant.entry().clientName());
    }

    private void finishRestore(@Nullable TenantRecord standIn) {
        if (standIn != null) {
            standInsByName.remove(standIn.entry().name());
            put(standIn.withClientName());
        }
    }

    private void end(@Nullable TenantRecord tenant) {
        if (tenant != null) {
            tenants.remove(tenant.entry().id());
            namesOf(tenant).remove(tenant.entry().name());
            ended.add(tenant.entry().id());
        }
    }

    private void put(TenantRecord tenant) {
        tenants.put(tenant.entry().id(), tenant);
        namesOf(tenant).put(tenant.entry().name(), tenant);
    }

    private Map<String, TenantRecord> namesOf(TenantRecord tenant) {
        return tenant.entry().isStandIn() ? standInsByName : tenantsByName;
    }
}
