package io.idgraph.control.placement;

import io.idgraph.control.catalog.ShardEntry;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Which nodes may be given a replica of one shard, and whether one that is being sent it should still get it. */
record ReplicaTargets(Layout layout, PlannedShard shard) {
    /** For a move that can wait: the nodes of its cell that have this much room, and that take their copies. */
    List<Host> within(Fill fill) {
        return among(layout.availableFor(shard), host -> !host.shunned && shard.mayMoveTo(host) && hasRoom(host, fill));
    }

    /** The best there are for a replica that cannot stay. Three replicas matter most, then room, then their cell and zones. */
    List<Host> inPlaceOf(Host leaving) {
        List<Host> trusted = inPlaceOf(leaving, host -> !host.shunned);
        return trusted.isEmpty() ? inPlaceOf(leaving, _ -> true) : trusted;
    }

    boolean hasOtherThanShunned(Host leaving) {
        return !inPlaceOf(leaving, host -> !host.shunned).isEmpty();
    }

    /** Sizes may have grown since the move began, or another control leader may have begun it. */
    boolean wouldOverfill(Host target) {
        return shard.weight.takesMemory()
                && target.isAbove(Fill.LIMIT)
                && !costsNoTenantRoom(target, target.fullness());
    }

    private List<Host> inPlaceOf(Host leaving, Predicate<Host> trusted) {
        Predicate<Host> allowed = trusted.and(shard::mayMoveTo);
        List<Host> staying = shard.hostsWithout(leaving);
        List<Host> near = among(layout.availableFor(shard), allowed);
        List<Host> found = among(near, host -> host.isApartFrom(staying) && hasRoom(host, Fill.TIGHT));
        found = orElse(found, near, host -> hasRoom(host, Fill.AMPLE));
        found = orElse(found, near, host -> hasRoom(host, Fill.FULL));
        found = orElse(found, layout.availableHosts, allowed.and(host -> hasRoom(host, Fill.FULL)));
        found = orElse(found, layout.availableHosts, allowed.and(this::hasRoomAtAPinch));
        return Host.apartFrom(staying, found);
    }

    /** The control group's state is a copy of what every node has anyway. */
    private boolean hasRoom(Host host, Fill fill) {
        return shard.id() == ShardEntry.CONTROL_GROUP || host.hasRoomFor(shard.copyWeight(), fill);
    }

    /** Nodes accept more than the planner gives them, and what they have accepted must fit on their successors. */
    private boolean hasRoomAtAPinch(Host host) {
        Weight weight = shard.copyWeight();
        boolean needsOwnNode = host.shareOf(weight) > Fill.AMPLE.share;
        return (needsOwnNode && host.hasRoomFor(weight, Fill.LIMIT))
                || (host.isNodeMeasured() && costsNoTenantRoom(host, host.peakWith(weight)));
    }

    /** A shard has the room of its fullest node, so one more that is as full changes nothing. */
    private boolean costsNoTenantRoom(Host target, double fullness) {
        return Stream.concat(target.shards.stream(), Stream.of(shard))
                .filter(other -> other.equals(shard) || other.hasTenants())
                .allMatch(other -> other.entry.replicas().stream()
                        .map(layout::host)
                        .anyMatch(host -> !host.equals(target) && host.reaches(fullness)));
    }

    private static List<Host> orElse(List<Host> found, List<Host> hosts, Predicate<Host> condition) {
        return found.isEmpty() ? among(hosts, condition) : found;
    }

    private static List<Host> among(List<Host> hosts, Predicate<Host> condition) {
        return hosts.stream().filter(condition).toList();
    }
}
