package io.idgraph.control.placement;

import io.idgraph.platform.Problem;
import java.util.ArrayList;
import java.util.List;

/** What a finished plan has had to leave undone, and what an operator can do about it. */
final class Obstacles {
    private static final String NO_ROOM = "no_room";
    private static final String STALLED_MOVE = "stalled_move";

    private final Layout layout;
    private final List<Problem> problems = new ArrayList<>();

    private Obstacles(Layout layout) {
        this.layout = layout;
    }

    static List<Problem> in(Layout layout) {
        var obstacles = new Obstacles(layout);
        layout.hosts.stream()
                .filter(host -> !host.isMember() && !host.entry.isRetired())
                .forEach(obstacles::checkLeaving);
        layout.groups.stream()
                .filter(shard -> layout.delays.overdue().contains(shard.id()))
                .forEach(obstacles::noteOverdue);
        layout.cells.values().forEach(obstacles::check);
        return obstacles.problems;
    }

    private void checkLeaving(Host host) {
        List<PlannedShard> homeless = host.shards.stream()
                .filter(shard -> shard.takesTenants()
                        && new ReplicaTargets(layout, shard).inPlaceOf(host).isEmpty())
                .toList();
        if (!homeless.isEmpty()) {
            add(
                    NO_ROOM,
                    "%s is %s, and no other node has room for its replicas of the shards %s. Add a node that is at least as large"
                            .formatted(host.id(), host.entry.isActive() ? "gone" : "draining", idsOf(homeless)));
        }
        if (!host.entry.isActive()
                && layout.groupMembers.contains(host.id())
                && layout.groups.stream().noneMatch(group -> group.entry.nodes().contains(host.id()))) {
            add(
                    STALLED_MOVE,
                    host.id()
                            + " is draining, and a shard still counts on it after a move that was called off. Keep it running, and bring back any node that is down");
        }
        List<String> awaited = host.shards.stream()
                .filter(shard -> shard.entry.open() && !host.isLost())
                .flatMap(shard -> shard.hostsWithout(host).stream())
                .filter(other -> other.health.isSilent())
                .map(Host::id)
                .distinct()
                .sorted()
                .toList();
        if (!awaited.isEmpty()) {
            add(
                    STALLED_MOVE,
                    "%s is draining, and waits until %s, with which it shares replicas, are back or rebuilt. Keep it running"
                            .formatted(host.id(), awaited));
        }
    }

    private void noteOverdue(PlannedShard shard) {
        add(
                STALLED_MOVE,
                "the move of shard %d from %s to %s is overdue. Check those nodes' disks and the links between them"
                        .formatted(shard.id(), shard.entry.replicas(), shard.entry.wanted()));
    }

    private void check(Cell cell) {
        if (cell.shards.stream().anyMatch(shard -> shard.moving)
                || cell.hosts.stream().anyMatch(host -> host.isReporting() && !host.measured)) {
            return;
        }
        var placement = new TenantPlacement(layout, cell);
        cell.tenants.stream()
                .filter(placement::lacksRoomForPartitions)
                .forEach(tenant -> add(
                        NO_ROOM,
                        "the nodes have no room to spread the tenant %s over %d partitions. Add a node"
                                .formatted(tenant.name, tenant.partitions)));
        List<PlannedShard> crowded =
                cell.soundShards().stream().filter(layout::couldSpanMoreZones).toList();
        if (!crowded.isEmpty() && cell.members().stream().noneMatch(host -> host.shunned || host.receiving > 0)) {
            add(
                    NO_ROOM,
                    "the shards %s have two replicas in one zone, since no other zone has room. Add a node in the zone that has fewest"
                            .formatted(idsOf(crowded)));
        }
        List<String> full = cell.availableHosts().stream()
                .filter(host -> host.isFirstLoop() && host.shareHeld() > Fill.TIGHT.share && host.isAbove(Fill.TIGHT))
                .map(Host::id)
                .toList();
        if (!full.isEmpty() && layout.changes.isEmpty()) {
            boolean hasZones =
                    cell.members().stream().anyMatch(host -> !host.zone().isEmpty());
            add(
                    NO_ROOM,
                    "the memory or the heap of %s is nearly full, and no other node has room for what they hold%s, or raise their --memory or -Xmx. Only -Xmx helps with profiles of over 1,024 members, which stay together"
                            .formatted(
                                    full,
                                    hasZones ? " without giving up a zone. Add a node in their zone" : ". Add a node"));
        }
    }

    private void add(String kind, String message) {
        problems.add(new Problem(kind, message));
    }

    private static List<Integer> idsOf(List<PlannedShard> shards) {
        return shards.stream().map(PlannedShard::id).sorted().toList();
    }
}
