package io.idgraph.control.placement;

import io.idgraph.control.catalog.Change;
import io.idgraph.control.catalog.NodeEntry.Standing;
import io.idgraph.control.catalog.ShardEntry;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Moves the replicas that cannot stay: on a node that is gone, draining or too slow, in a zone with another, or in another cell. */
final class ReplicaRepair {
    private final Layout layout;

    ReplicaRepair(Layout layout) {
        this.layout = layout;
    }

    /** In order of urgency, since all share the same limit on copies. The largest are the hardest to find room for. */
    void run() {
        List<PlannedShard> open = layout.groups.stream()
                .filter(group -> group.entry.open())
                .sorted(Comparator.comparing((PlannedShard group) -> group.takesTenants())
                        .thenComparingDouble(group -> -group.weight.bytes()))
                .toList();
        open.stream()
                .filter(shard -> shard.entry.isMoving() && isStuck(shard))
                .forEach(shard -> layout.changes.add(new Change.ReplicasWanted(shard.id(), shard.entry.replicas())));
        open.forEach(this::rebuild);
        open.forEach(this::drain);
        open.forEach(this::replaceLaggard);
        open.forEach(this::separateZones);
        open.forEach(this::returnToCell);

        retireEmptyNodes(open);
    }

    /**
     * A move cannot end if its target has gone silent or is on the same machine, nor if it would drop a live replica
     * and keep a silent one. One that gets nowhere goes on only while nothing else could save the replica.
     */
    private boolean isStuck(PlannedShard shard) {
        ShardEntry entry = shard.entry;
        var targets = new ReplicaTargets(layout, shard);
        List<Host> arriving =
                shard.hosts.stream().filter(host -> !entry.staysOn(host.id())).toList();
        List<Host> leaving = entry.replicas().stream()
                .filter(node -> !entry.staysOn(node))
                .map(layout::host)
                .toList();
        boolean dropsLive = leaving.stream().anyMatch(host -> !host.health.isSilent());
        boolean hasChoice = layout.delays.hopeless().contains(shard.id())
                && (leaving.stream().allMatch(Host::isMember)
                        || arriving.stream().anyMatch(targets::hasOtherThanShunned));
        return hasChoice
                || arriving.stream()
                        .anyMatch(host ->
                                host.health.isSilent() || targets.wouldOverfill(host) || host.sharesNodeWith(leaving))
                || (dropsLive && shard.hosts.stream().anyMatch(host -> host.health.isSilent()));
    }

    private void rebuild(PlannedShard shard) {
        shard.hosts.stream().filter(Host::isLost).findFirst().ifPresent(lost -> replaceAnywhere(shard, lost));
    }

    private void drain(PlannedShard shard) {
        shard.hosts.stream()
                .filter(host -> !host.entry.isActive()
                        && shard.hostsWithout(host).stream().allMatch(Host::isReporting))
                .findFirst()
                .ifPresent(leaving -> replaceAnywhere(shard, leaving));
    }

    /** One shard of a node at a time, since it may keep up with the rest. */
    private void replaceLaggard(PlannedShard shard) {
        for (Host host : List.copyOf(shard.hosts)) {
            if (shard.laggards.contains(host.id())
                    && shard.hosts.stream().allMatch(Host::isReporting)
                    && layout.groups.stream()
                            .noneMatch(other ->
                                    other.moving && other.entry.replicas().contains(host.id()))) {
                replaceInCell(shard, host, Fill.AMPLE, Host.zoneCount(shard.hosts));
            }
        }
    }

    private void separateZones(PlannedShard shard) {
        if (shard.isSound() && layout.couldSpanMoreZones(shard)) {
            int zones = Host.zoneCount(shard.hosts);
            List.copyOf(shard.hosts).forEach(host -> replaceInCell(shard, host, Fill.AMPLE, zones + 1));
        }
    }

    private void returnToCell(PlannedShard shard) {
        for (Host host : List.copyOf(shard.hosts)) {
            if (!shard.isAtHome(host) && shard.isSound()) {
                replaceInCell(shard, host, Fill.FULL, Host.zoneCount(shard.hosts));
            }
        }
    }

    private void replaceAnywhere(PlannedShard shard, Host leaving) {
        if (layout.canSend(shard)) {
            replace(shard, leaving, new ReplicaTargets(layout, shard).inPlaceOf(leaving));
        }
    }

    private void replaceInCell(PlannedShard shard, Host leaving, Fill fill, int zonesMin) {
        if (layout.canSend(shard)) {
            List<Host> targets = new ReplicaTargets(layout, shard)
                    .within(fill).stream()
                            .filter(host -> Host.zoneCount(shard.hostsWith(leaving, host)) >= zonesMin)
                            .toList();
            replace(shard, leaving, Host.apartFrom(shard.hostsWithout(leaving), targets));
        }
    }

    /** Waits for one of the targets to be free, rather than take a worse one and copy the shard twice. */
    private void replace(PlannedShard shard, Host leaving, List<Host> targets) {
        Host.cheapest(Host.preferred(targets).stream().filter(layout::canReceive), shard.weight)
                .ifPresent(target -> layout.moveReplica(shard, leaving, target));
    }

    /** A node's loops leave together. */
    private void retireEmptyNodes(List<PlannedShard> open) {
        Set<String> inUse = new HashSet<>(layout.groupMembers);
        open.forEach(shard -> inUse.addAll(shard.entry.nodes()));
        List<Host> draining = layout.hosts.stream()
                .filter(host -> host.entry.standing() == Standing.DRAINING)
                .toList();
        List<Host> holding =
                draining.stream().filter(host -> inUse.contains(host.id())).toList();
        for (Host host : draining) {
            if (!host.sharesNodeWith(holding)) {
                layout.changes.add(new Change.NodeRetired(host.id()));
            }
        }
    }
}
