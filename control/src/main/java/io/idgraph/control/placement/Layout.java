package io.idgraph.control.placement;

import io.idgraph.control.api.ControlSettings;
import io.idgraph.control.api.Footprint;
import io.idgraph.control.catalog.Catalog;
import io.idgraph.control.catalog.Change;
import io.idgraph.control.catalog.NodeEntry;
import io.idgraph.control.catalog.ShardEntry;
import io.idgraph.control.catalog.TenantRecord;
import io.idgraph.control.placement.Observations.Effort;
import io.idgraph.control.placement.Observations.Leadership;
import io.idgraph.platform.LoopIds;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The cluster as it will be once every wish so far has come true. A plan is made by changing it. */
final class Layout {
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
    final MoveWatch.Delays delays;
    final Set<String> groupMembers;
    final List<Change> changes = new ArrayList<>();

    private final Map<String, Host> hostsById = new HashMap<>();
    private final Map<String, List<Host>> loopsByNode = new HashMap<>();
    private final Map<Integer, PlannedShard> groupsById = new HashMap<>();

    Layout(Catalog catalog, Observations seen, ControlSettings settings) {
        this(catalog, catalog.tenants(), seen, settings);
    }

    /** The other tenants count only towards their shards' totals. */
    Layout(Catalog catalog, Collection<TenantRecord> movable, Observations seen, ControlSettings settings) {
        this.settings = settings;
        delays = seen.delays();
        groupMembers = seen.members();
        sizing = Sizing.of(catalog.nodes().stream()
                .filter(node -> node.isActive() && seen.healthOf(node.id()) != Health.GONE)
                .map(NodeEntry::info)
                .toList());
        catalog.nodes().forEach(node -> add(node, catalog, seen));
        catalog.groups().forEach(group -> add(group, catalog, seen));
        movable.forEach(tenant -> add(tenant, seen));
        groups.forEach(shard -> shard.addRest(
                catalog.tenantsOn(shard.id()),
                Weight.of(seen.unlistedSizes().getOrDefault(shard.id(), Footprint.NONE))));
        groups.forEach(this::weigh);
        hosts.forEach(Host::noteUnexplainedMemory);
        availableHosts = hosts.stream().filter(Host::isAvailable).toList();
        openShards = groups.stream().filter(PlannedShard::takesTenants).toList();
        for (Cell cell : cells.values()) {
            BusyHomes.mark(cell, settings.eventsPerCore());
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

    boolean couldSpanMoreZones(PlannedShard shard) {
        int zones = Host.zoneCount(shard.hosts);
        return zones < ShardEntry.REPLICAS && zones < Host.zoneCount(availableFor(shard));
    }

    /** Whether the shard's leader has the capacity to send one more copy. */
    boolean canSend(PlannedShard shard) {
        return shard.leader != null
                && shard.isMeasured()
                && !shard.moving
                && shard.leader.sending < settings.movesPerNode();
    }

    boolean canReceive(Host host) {
        return host.receiving < settings.movesPerNode();
    }

    void moveReplica(PlannedShard shard, Host from, Host to) {
        from.replicas.remove(shard.weight);
        from.lingering = from.lingering.plus(shard.weight);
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
        if (shard.isDead() || delays.leaderless().contains(shard.id())) {
            return; // Nothing is sent, perhaps for good, so it must not keep others from the target.
        }
        to.receiving++;
        to.lingering = to.lingering.plus(shard.copyWeight().beyond(shard.weight));
        to.measured &= shard.isMeasured();
        // One that gets nowhere must not hold up its leader's others.
        if (shard.leader != null && !delays.hopeless().contains(shard.id())) {
            shard.leader.sending++;
        }
    }

    private void add(NodeEntry node, Catalog catalog, Observations seen) {
        List<Host> loops = loopsByNode.computeIfAbsent(LoopIds.nodeOf(node.id()), _ -> new ArrayList<>());
        var host = new Host(
                node,
                seen.healthOf(node.id()),
                seen.efforts().getOrDefault(node.id(), Effort.UNKNOWN),
                seen.memories().get(node.id()),
                cells.computeIfAbsent(catalog.cells().ofNode(node.id()), Cell::new),
                loops);
        loops.add(host);
        host.shunned = delays.shunned().contains(node.id()) || host.effort.isStarved();
        host.cell.hosts.add(host);
        hosts.add(host);
        hostsById.put(host.id(), host);
    }

    private void add(ShardEntry entry, Catalog catalog, Observations seen) {
        // A founder of the control group may never have joined.
        for (String loop : entry.nodes()) {
            for (String node : List.of(LoopIds.nodeOf(loop), loop)) {
                if (!hostsById.containsKey(node)) {
                    add(NodeEntry.absent(node), catalog, seen);
                }
            }
        }
        @Nullable Leadership lead = seen.leaders().get(entry.id());
        Footprint size = entry.id() == ShardEntry.CONTROL_GROUP
                ? Footprint.NONE
                : seen.shardSizes().get(entry.id());
        var shard = new PlannedShard(
                entry,
                cells.computeIfAbsent(catalog.cells().ofShard(entry.id()), Cell::new),
                lead == null ? null : hostsById.get(lead.node()),
                lead,
                size == null ? null : Weight.of(size));
        groups.add(shard);
        if (entry.id() != ShardEntry.CONTROL_GROUP) {
            shard.cell.shards.add(shard);
        }
        groupsById.put(entry.id(), shard);
    }

    private void add(TenantRecord record, Observations seen) {
        var tenant = new PlannedTenant(record, seen.tenants().get(record.entry().id()), groupsById);
        tenants.add(tenant);
        tenant.addToShards();
        tenant.cell().tenants.add(tenant);
        tenant.home.leaderWork += tenant.rate;
        tenant.slices.forEach(shard -> shard.leaderWork += tenant.lookupWork / tenant.slices.size());
        if (tenant.moving) {
            tenant.presentHome.shrinking = true;
            tenant.presentSlices.forEach(shard -> shard.shrinking = true);
        }
    }

    private void weigh(PlannedShard shard) {
        Weight reported = Objects.requireNonNullElse(shard.reported, Weight.NONE);
        Weight contents = shard.contents
                .load()
                .withoutCount()
                .plus(new Weight(0, 0, shard.id() == ShardEntry.CONTROL_GROUP ? 0 : 1));
        shard.weight = shard.shrinking ? contents : contents.atLeast(reported);
        for (String node : shard.entry.replicas()) {
            Host host = host(node);
            shard.silentReplicas += host.health.isSilent() ? 1 : 0;
            host.held = host.held.plus(reported);
            host.lingering = host.lingering.plus(
                    shard.copyWeight().beyond(shard.entry.staysOn(node) ? shard.weight : Weight.NONE));
        }
        for (String node : shard.entry.wanted()) {
            place(shard, host(node));
            if (!shard.entry.replicas().contains(node)) {
                startCopy(shard, host(node));
            }
        }
    }
}
