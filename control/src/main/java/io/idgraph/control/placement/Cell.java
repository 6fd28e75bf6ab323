package io.idgraph.control.placement;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** A cell, while a plan is being made. A tenant is in the cell of its home. */
final class Cell {
    final int id;
    final List<Host> hosts = new ArrayList<>();
    final List<PlannedShard> shards = new ArrayList<>();
    final List<PlannedTenant> tenants = new ArrayList<>();

    Cell(int id) {
        this.id = id;
    }

    List<Host> members() {
        return hosts.stream().filter(Host::isMember).toList();
    }

    /** One of the members for each machine. */
    List<Host> nodes() {
        return hosts.stream()
                .filter(host -> host.isMember() && host.isFirstLoop())
                .toList();
    }

    List<Host> availableHosts() {
        return hosts.stream().filter(Host::isAvailable).toList();
    }

    List<PlannedShard> openShards() {
        return shards.stream().filter(PlannedShard::takesTenants).toList();
    }

    List<PlannedShard> soundShards() {
        return shards.stream()
                .filter(shard -> shard.takesTenants() && shard.isSound())
                .toList();
    }

    /** The median of its machines. */
    double usualStarvedSeconds() {
        List<Host> nodes = nodes();
        return nodes.stream()
                .mapToDouble(host -> host.effort.starvedSeconds())
                .sorted()
                .skip(nodes.size() / 2)
                .findFirst()
                .orElse(0);
    }

    /** One copy of each of its tenants. */
    Weight load() {
        return Stream.concat(
                        tenants.stream().map(PlannedTenant::weight),
                        shards.stream().map(shard -> shard.rest))
                .reduce(Weight.NONE, Weight::plus);
    }

    Weight capacity() {
        return members().stream().map(host -> host.capacity).reduce(Weight.NONE, Weight::plus);
    }
}
