package io.idgraph.control.placement;

import io.idgraph.control.catalog.Change;
import io.idgraph.control.catalog.ShardEntry;
import io.idgraph.replication.Member;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Adds shards until there are enough for the nodes, and for the tenant that asks for most. */
final class ShardSupply {
    private static final int NEW_PER_ROUND_MAX = 32;
    private static final Weight EMPTY_SHARD = new Weight(0, 0, 1);

    private final Layout layout;
    private int nextId;

    ShardSupply(Layout layout, int nextId) {
        this.layout = layout;
        this.nextId = nextId;
    }

    void run() {
        int asked = layout.tenants.stream()
                .mapToInt(tenant -> tenant.partitions)
                .max()
                .orElse(0);
        long missing = Math.max(layout.sizing.shards(), asked)
                - layout.groups.stream().filter(this::counts).count();
        if (layout.availableHosts.size() >= ShardEntry.REPLICAS) {
            for (int made = 0; made < Math.min(missing, NEW_PER_ROUND_MAX); made++) {
                create();
            }
        }
    }

    /**
     * A shard that has lost founders before opening may never open. Its ID is not used again, since those founders
     * may yet return; another shard is made in its stead.
     */
    private boolean counts(PlannedShard shard) {
        return shard.id() != ShardEntry.CONTROL_GROUP && (shard.entry.open() || !mayNeverOpen(shard.entry.founders()));
    }

    /** One lost founder is enough if another has ever doubted its disk, since that one waits for both the others. */
    private boolean mayNeverOpen(List<Member> founders) {
        return founders.stream().filter(this::isLost).count() >= 2
                || founders.stream().anyMatch(founder -> layout.host(founder.node()).health == Health.GONE);
    }

    private boolean isLost(Member founder) {
        Host host = layout.host(founder.node());
        return host.health.isSilent() || !host.entry.member().equals(founder);
    }

    private void create() {
        List<Host> founders = new ArrayList<>();
        while (founders.size() < ShardEntry.REPLICAS) {
            List<Host> others = layout.availableHosts.stream()
                    .filter(host -> !founders.contains(host))
                    .toList();
            Host founder = Host.cheapest(Host.apartFrom(founders, others).stream(), EMPTY_SHARD)
                    .orElseThrow();
            founder.replicas.add(EMPTY_SHARD);
            founders.add(founder);
        }
        // The first founder usually leads.
        Collections.rotate(founders, nextId);
        List<Member> members =
                founders.stream().map(host -> host.entry.member()).toList();
        layout.changes.add(new Change.ShardCreated(ShardEntry.foundedBy(nextId++, members)));
    }
}
