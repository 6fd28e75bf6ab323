package io.idgraph.control.placement;

import io.idgraph.control.catalog.ShardEntry;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A shard or the control group, while a plan is being made. */
final class PlannedShard {
    final ShardEntry entry;
    final @Nullable Host leader;

    /** Where its replicas are wanted. */
    final List<Host> hosts = new ArrayList<>();

    /** The parts of tenants that are here or on their way here, and their total. */
    final List<PlannedTenant.Part> parts = new ArrayList<>();

    final Bin contents = new Bin(new Weight(1, 1, 1));

    /** What each replica weighs on its node. */
    Weight weight = Weight.NONE;

    /** The work of ordering events, which falls on the leader. */
    double leaderWork;

    boolean moving;

    private final boolean settled;

    PlannedShard(ShardEntry entry, @Nullable Host leader, boolean settled) {
        this.entry = entry;
        this.leader = leader;
        this.settled = settled;
        moving = entry.isMoving();
    }

    int id() {
        return entry.id();
    }

    boolean takesTenants() {
        return entry.open() && id() != ShardEntry.CONTROL_GROUP;
    }

    /** Whether it can afford a move that is not a repair. */
    boolean isSound() {
        return leader != null && settled && !moving && hosts.stream().allMatch(host -> host.health == Health.UP);
    }

    List<Host> hostsWith(Host leaving, Host arriving) {
        return hosts.stream()
                .map(host -> host.equals(leaving) ? arriving : host)
                .toList();
    }

    void add(PlannedTenant.Part part) {
        parts.add(part);
        contents.add(part.weight());
    }

    void remove(PlannedTenant.Part part) {
        parts.remove(part);
        contents.remove(part.weight());
    }
}
