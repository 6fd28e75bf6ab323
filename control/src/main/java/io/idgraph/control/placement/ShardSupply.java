package io.idgraph.control.placement;

import io.idgraph.control.catalog.Change;
import io.idgraph.control.catalog.ShardEntry;
import io.idgraph.replication.Member;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.stream.Collectors;

/**
 * Adds shards to each cell until it has one for each loop, and enough for the tenant that asks for most. Writes are paid
 * for by shard and peer, so more would only cost more.
 */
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
        int room = NEW_PER_ROUND_MAX;
        for (Cell cell : layout.cells.values()) {
            int asked = cell.tenants.stream()
                    .mapToInt(tenant -> Math.max(tenant.partitions, tenant.slices.size()))
                    .max()
                    .orElse(0);
            asked += (int)
                    cell.shards.stream().filter(shard -> shard.isBeingCleared).count();
            cell.shards.stream()
                    .filter(shard -> !counts(shard))
                    .forEach(shard -> layout.changes.add(new Change.ShardGivenUp(shard.id())));
            List<PlannedShard> supply =
                    cell.shards.stream().filter(this::counts).toList();
            long missing = Math.max(
                    Math.max(Math.max(Sizing.SHARDS_MIN, forLoops(cell)), asked) - supply.size(),
                    missingForPartitions(cell, supply));
            List<Host> hosts = cell.availableHosts();
            for (; missing > 0 && room > 0 && canFound(cell, hosts); missing--, room--) {
                create(hosts);
            }
        }
    }

    /**
     * Fewer than the loops if a small machine would need a replica of each. Replicas never move between a machine's
     * loops, so one that gains loops later could not share them out.
     */
    private static int forLoops(Cell cell) {
        Collection<Long> loopsByNode = cell.members().stream()
                .collect(Collectors.groupingBy(host -> host.node, Collectors.counting()))
                .values();
        LongUnaryOperator places = shards -> loopsByNode.stream()
                .mapToLong(loops -> Math.min(ShardEntry.REPLICAS * loops, shards))
                .sum();
        int shards = cell.members().size();
        while (places.applyAsLong(shards) < (long) ShardEntry.REPLICAS * shards) {
            shards--;
        }
        return shards;
    }

    /** A node's first loop joins before its others, and would get all of a new cluster's shards. */
    private static boolean canFound(Cell cell, List<Host> hosts) {
        int loops = hosts.stream()
                .filter(Host::isFirstLoop)
                .mapToInt(host -> host.entry.info().loops())
                .sum();
        return hosts.stream().map(host -> host.node).distinct().count() >= ShardEntry.REPLICAS
                && (!cell.shards.isEmpty() || hosts.size() >= loops);
    }

    /** A tenant is not spread onto a shard that is dead. */
    private static long missingForPartitions(Cell cell, List<PlannedShard> supply) {
        return cell.tenants.stream()
                .filter(tenant -> tenant.slices.size() < tenant.partitions)
                .mapToLong(tenant -> tenant.partitions
                        - tenant.slices.size()
                        - supply.stream()
                                .filter(shard -> !shard.isDead() && !tenant.slices.contains(shard))
                                .count())
                .max()
                .orElse(0);
    }

    /**
     * A shard that has lost founders before opening may never open, so another is made in its stead. It is given up,
     * since a replica that waits for ever would keep its node's damaged files, and so hold back every purge.
     */
    private boolean counts(PlannedShard shard) {
        return shard.entry.open() || !mayNeverOpen(shard.entry.founders());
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

    private void create(List<Host> hosts) {
        List<Host> founders = new ArrayList<>();
        while (founders.size() < ShardEntry.REPLICAS) {
            List<Host> others = hosts.stream()
                    .filter(host -> !host.sharesNodeWith(founders))
                    .toList();
            List<Host> roomy =
                    others.stream().filter(host -> !host.isAbove(Fill.AMPLE)).toList();
            Host founder = Host.cheapest(
                            Host.apartFrom(founders, roomy.isEmpty() ? others : roomy).stream(), EMPTY_SHARD)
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
