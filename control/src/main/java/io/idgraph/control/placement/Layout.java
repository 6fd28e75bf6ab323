package io.idgraph.control.placement;

import io.idgraph.control.api.ControlSettings;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.control.catalog.Catalog;
import io.idgraph.control.catalog.Change;
import io.idgraph.control.catalog.NodeEntry;
import io.idgraph.control.catalog.ShardEntry;
import io.idgraph.control.catalog.TenantRecord;
import io.idgraph.control.placement.Observations.Effort;
import io.idgraph.control.placement.Observations.Leadership;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The cluster as it will be once every wish so far has come true. A plan is made by changing it. */
final class Layout {
    /** Such a tenant is as fast as its home's nodes. Clearing them takes too long to begin only when they are hot. */
    private static final int SLICES_TO_RESERVE_HOME = 32;

    private static final double NEGLIGIBLE_BYTES = 4 << 20;
    private static final double NEGLIGIBLE_SHARE_OF_CORE = 0.02;

    final ControlSettings settings;
    final Sizing sizing;
    final List<Host> hosts = new ArrayList<>();
    final List<Host> availableHosts;
    final List<PlannedShard> groups = new ArrayList<>();
    final List<PlannedShard> openShards;
    final List<PlannedTenant> tenants = new ArrayList<>();
    final NavigableMap<Integer, Cell> cells = new TreeMap<>();
    final List<Change> changes = new ArrayList<>();

    private final Map<String, Host> hostsById = new HashMap<>();
    private final Map<Integer, PlannedShard> groupsById = new HashMap<>();

    Layout(Catalog catalog, Observations seen, ControlSettings settings) {
        this.settings = settings;
        sizing = Sizing.of(catalog.nodes().stream()
                .filter(node -> node.isActive() && seen.healthOf(node.id()) != Health.GONE)
                .map(NodeEntry::info)
                .toList());
        catalog.nodes().forEach(node -> add(node, catalog, seen));
        catalog.groups().forEach(group -> add(group, catalog, seen));
        catalog.tenants().forEach(tenant -> add(tenant, seen));
        groups.forEach(group -> weigh(group, seen.bytesOf(group.id())));
        tenants.stream()
                .filter(tenant -> tenant.slices.size() >= SLICES_TO_RESERVE_HOME
                        && tenant.cell().hosts.size() >= SLICES_TO_RESERVE_HOME)
                .forEach(tenant -> tenant.home.hosts.forEach(host -> host.reservedFor = tenant.home));
        availableHosts = hosts.stream().filter(Host::isAvailable).toList();
        openShards = groups.stream().filter(PlannedShard::takesTenants).toList();
        for (Cell cell : cells.values()) {
            Bin.share(cell.availableHosts().stream().map(host -> host.replicas).toList(), floor());
            Bin.share(cell.openShards().stream().map(shard -> shard.contents).toList(), floor());
        }
    }

    /** The least averages that are worth evening out. */
    Weight floor() {
        return new Weight(NEGLIGIBLE_BYTES, NEGLIGIBLE_SHARE_OF_CORE * settings.eventsPerCore(), 1);
    }

    Host host(String id) {
        return Objects.requireNonNull(hostsById.get(id));
    }

    /** The nodes that may be given the shard's replicas. */
    List<Host> availableFor(PlannedShard shard) {
        return shard.id() == ShardEntry.CONTROL_GROUP ? availableHosts : shard.cell.availableHosts();
    }

    /** Whether the shard's leader has the capacity to send one more copy. */
    boolean canSend(PlannedShard shard) {
        return shard.leader != null && !shard.moving && shard.leader.sending < settings.movesPerNode();
    }

    boolean canReceive(Host host, PlannedShard shard) {
        return host.receiving < settings.movesPerNode() && host.hasRoomFor(shard.weight) && !shard.hosts.contains(host);
    }

    void moveReplica(PlannedShard shard, Host from, Host to) {
        from.replicas.remove(shard.weight);
        from.shards.remove(shard);
        shard.hosts.remove(from);
        place(shard, to);
        startCopy(shard, to);
        changes.add(new Change.ReplicasWanted(
                shard.id(), shard.hosts.stream().map(Host::id).toList()));
    }

    void place(PlannedShard shard, Host host) {
        shard.hosts.add(host);
        host.shards.add(shard);
        host.replicas.add(shard.weight);
    }

    private void startCopy(PlannedShard shard, Host to) {
        shard.moving = true;
        to.receiving++;
        if (shard.leader != null) {
            shard.leader.sending++;
        }
    }

    private void add(NodeEntry node, Catalog catalog, Observations seen) {
        var host = new Host(
                node,
                seen.healthOf(node.id()),
                seen.efforts().getOrDefault(node.id(), Effort.UNKNOWN),
                cells.computeIfAbsent(catalog.cells().ofNode(node.id()), Cell::new));
        host.cell.hosts.add(host);
        hosts.add(host);
        hostsById.put(host.id(), host);
    }

    private void add(ShardEntry entry, Catalog catalog, Observations seen) {
        // A founder of the control group may never have joined.
        for (String node : entry.nodes()) {
            if (!hostsById.containsKey(node)) {
                add(NodeEntry.absent(node), catalog, seen);
            }
        }
        @Nullable Leadership lead = seen.leaders().get(entry.id());
        var shard = new PlannedShard(
                entry,
                cells.computeIfAbsent(catalog.cells().ofShard(entry.id()), Cell::new),
                lead == null ? null : hostsById.get(lead.node()),
                lead != null && lead.settled());
        groups.add(shard);
        if (entry.id() != ShardEntry.CONTROL_GROUP) {
            shard.cell.shards.add(shard);
        }
        groupsById.put(entry.id(), shard);
    }

    private void add(TenantRecord record, Observations seen) {
        TenantEntry entry = record.entry();
        List<PlannedShard> slices =
                entry.wantedShards().stream().map(this::group).toList();
        var tenant = new PlannedTenant(record, seen.tenants().get(entry.id()), group(entry.wantedHome()), slices);
        tenants.add(tenant);
        tenant.addToShards();
        tenant.cell().tenants.add(tenant);
        tenant.home.leaderWork += tenant.rate;
        slices.forEach(shard -> shard.leaderWork += tenant.lookupWork / slices.size());
    }

    private void weigh(PlannedShard shard, long reportedBytes) {
        Weight contents = shard.contents.load();
        shard.weight = new Weight(
                Math.max((double) reportedBytes, contents.bytes()),
                contents.work(),
                shard.id() == ShardEntry.CONTROL_GROUP ? 0 : 1);
        for (String node : shard.entry.wanted()) {
            place(shard, host(node));
            if (!shard.entry.replicas().contains(node)) {
                startCopy(shard, host(node));
            }
        }
    }

    private PlannedShard group(int id) {
        return Objects.requireNonNull(groupsById.get(id));
    }
}
