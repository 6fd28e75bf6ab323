package io.idgraph.control.placement;

import io.idgraph.control.catalog.Change;
import io.idgraph.control.catalog.NodeEntry.Standing;
import io.idgraph.control.catalog.ShardEntry;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Moves the replicas that cannot stay: on a node that is gone or draining, or in a zone with another. */
final class ReplicaRepair {
    private final Layout layout;
    private final int zonesWanted;

    ReplicaRepair(Layout layout) {
        this.layout = layout;
        zonesWanted = Host.zoneCount(layout.availableHosts);
    }

    /** In order of urgency, since all share the same limit on copies. */
    void run() {
        List<PlannedShard> open =
                layout.groups.stream().filter(group -> group.entry.open()).toList();
        open.forEach(this::callOffIfStuck);
        open.forEach(this::rebuild);
        open.forEach(this::drain);
        open.forEach(this::separateZones);
        retireEmptyNodes(open);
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
                .ifPresent(lost -> replace(shard, lost, 1));
    }

    private void drain(PlannedShard shard) {
        shard.hosts.stream()
                .filter(host -> !host.entry.isActive() && othersAnswer(shard, host))
                .findFirst()
                .ifPresent(leaving -> replace(shard, leaving, 1));
    }

    private void separateZones(PlannedShard shard) {
        int zones = Host.zoneCount(shard.hosts);
        if (zones < zonesWanted && shard.isSound()) {
            List.copyOf(shard.hosts).forEach(host -> replace(shard, host, zones + 1));
        }
    }

    private void replace(PlannedShard shard, Host leaving, int zonesMin) {
        Host target = layout.canSend(shard) ? targetFor(shard, leaving, zonesMin) : null;
        if (target != null) {
            layout.moveReplica(shard, leaving, target);
        }
    }

    /** Waits for a busy node in a better zone rather than copy the shard twice. */
    private @Nullable Host targetFor(PlannedShard shard, Host leaving, int zonesMin) {
        List<Host> staying =
                shard.hosts.stream().filter(host -> !host.equals(leaving)).toList();
        List<Host> candidates = Host.apartFrom(
                staying,
                layout.availableHosts.stream()
                        .filter(host -> host.hasRoomFor(shard.weight) && !shard.hosts.contains(host))
                        .toList());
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

    private static boolean othersAnswer(PlannedShard shard, Host leaving) {
        return shard.hosts.stream()
                .allMatch(host -> host.equals(leaving) || host.health == Health.UP || host.health == Health.RECOVERING);
    }
}
