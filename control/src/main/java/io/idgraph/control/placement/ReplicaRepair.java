package io.idgraph.control.placement;

import io.idgraph.control.catalog.Change;
import io.idgraph.control.catalog.NodeEntry.Standing;
import io.idgraph.control.catalog.ShardEntry;
import io.idgraph.platform.Problem;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Moves the replicas that cannot stay: on a node that is gone or draining, in a zone with another, or in another cell. */
final class ReplicaRepair {
    private final Layout layout;

    ReplicaRepair(Layout layout) {
        this.layout = layout;
    }

    /** In order of urgency, since all share the same limit on copies. */
    void run() {
        List<PlannedShard> open =
                layout.groups.stream().filter(group -> group.entry.open()).toList();
        open.forEach(this::callOffIfStuck);
        open.forEach(this::rebuild);
        open.forEach(this::drain);
        open.forEach(this::separateZones);
        open.forEach(this::returnToCell);
        retireEmptyNodes(open);
    }

    List<Problem> shortages() {
        List<Problem> problems = new ArrayList<>();
        for (Host host : layout.hosts.stream().filter(host -> !host.isMember()).toList()) {
            List<Integer> stuck = host.shards.stream()
                    .filter(shard -> shard.takesTenants()
                            && successors(shard, host, layout.availableHosts).isEmpty())
                    .map(PlannedShard::id)
                    .toList();
            if (!stuck.isEmpty()) {
                problems.add(new Problem(
                        "no_room",
                        "%s is %s, and no other node has room for its replicas of the shards %s. Add a node"
                                .formatted(host.machine, host.entry.isActive() ? "gone" : "draining", stuck)));
            }
        }
        return problems;
    }

    /** A move cannot end if its target has gone silent, nor if it would drop a live replica and keep a silent one. */
    private void callOffIfStuck(PlannedShard shard) {
        ShardEntry entry = shard.entry;
        if (!entry.isMoving()) {
            return;
        }
        List<Host> silent =
                shard.hosts.stream().filter(host -> host.health.isSilent()).toList();
        boolean targetLost = silent.stream().anyMatch(host -> !entry.replicas().contains(host.id()));
        boolean dropsLive = entry.replicas().stream()
                .anyMatch(node ->
                        !entry.staysOn(node) && !layout.host(node).health.isSilent());
        if (targetLost || (dropsLive && !silent.isEmpty())) {
            layout.changes.add(new Change.ReplicasWanted(shard.id(), entry.replicas()));
        }
    }

    private void rebuild(PlannedShard shard) {
        shard.hosts.stream()
                .filter(host -> host.health == Health.GONE || (host.health == Health.DOWN && !host.entry.isActive()))
                .findFirst()
                .ifPresent(lost -> replaceAnywhere(shard, lost));
    }

    private void drain(PlannedShard shard) {
        shard.hosts.stream()
                .filter(host -> !host.entry.isActive() && othersAnswer(shard, host))
                .findFirst()
                .ifPresent(leaving -> replaceAnywhere(shard, leaving));
    }

    private void separateZones(PlannedShard shard) {
        int zones = Host.zoneCount(shard.hosts);
        if (zones < ShardEntry.REPLICAS && shard.isSound() && zones < Host.zoneCount(layout.availableFor(shard))) {
            List.copyOf(shard.hosts).forEach(host -> replace(shard, host, layout.availableFor(shard), zones + 1));
        }
    }

    private void returnToCell(PlannedShard shard) {
        for (Host host : List.copyOf(shard.hosts)) {
            if (!shard.isAtHome(host) && shard.isSound()) {
                replace(shard, host, layout.availableFor(shard), Host.zoneCount(shard.hosts));
            }
        }
    }

    /** Three replicas matter more than their cell. */
    private void replaceAnywhere(PlannedShard shard, Host leaving) {
        List<Host> near = layout.availableFor(shard);
        replace(shard, leaving, successors(shard, leaving, near).isEmpty() ? layout.availableHosts : near, 1);
    }

    private void replace(PlannedShard shard, Host leaving, List<Host> hosts, int zonesMin) {
        Host target = layout.canSend(shard) ? targetFor(shard, leaving, hosts, zonesMin) : null;
        if (target != null) {
            layout.moveReplica(shard, leaving, target);
        }
    }

    /** Waits for a busy node in a better zone rather than copy the shard twice. */
    private @Nullable Host targetFor(PlannedShard shard, Host leaving, List<Host> hosts, int zonesMin) {
        List<Host> candidates = successors(shard, leaving, hosts);
        return Host.cheapest(candidates.stream().filter(host -> layout.canReceive(host, shard)), shard.weight)
                .filter(host -> Host.zoneCount(shard.hostsWith(leaving, host)) >= zonesMin)
                .orElse(null);
    }

    private void retireEmptyNodes(List<PlannedShard> open) {
        Set<String> inUse = new HashSet<>();
        open.forEach(shard -> inUse.addAll(shard.entry.nodes()));
        for (Host host : layout.hosts) {
            if (host.entry.standing() == Standing.DRAINING && !inUse.contains(host.id())) {
                layout.changes.add(new Change.NodeRetired(host.id()));
            }
        }
    }

    private static List<Host> successors(PlannedShard shard, Host leaving, List<Host> hosts) {
        return Host.apartFrom(
                shard.hostsBut(leaving),
                hosts.stream()
                        .filter(host -> host.hasRoomFor(shard.weight) && !shard.hosts.contains(host))
                        .toList());
    }

    private static boolean othersAnswer(PlannedShard shard, Host leaving) {
        return shard.hosts.stream().allMatch(host -> host.equals(leaving) || host.isReporting());
    }
}
