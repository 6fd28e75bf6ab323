package io.idgraph.control.catalog;

import java.util.List;
import java.util.stream.Stream;

/** Compares a copy of the catalog with the one that replaces it, which may come from a control group that went back. */
public final class LostChanges {
    private LostChanges() {}

    /**
     * The changes that would bring back what only the first knows of nodes, shards' whereabouts, revocations and
     * tenants. Keys are left lost, since nobody may be left who knows that one was revoked.
     */
    public static List<Change> between(Catalog old, Catalog next) {
        Stream<Change> nodes = old.nodes().stream()
                .filter(node -> !node.isRetired())
                .map(node -> new Change.NodeJoined(node.info(), node.incarnation()));
        Stream<Change> shards = old.openShards().stream()
                .map(shard ->
                        new Change.ReplicasSeen(shard.id(), shard.replicas(), shard.generation(), shard.seenAt()));
        Stream<Change> revocations = old.keys().revoked().stream().map(Change.KeyRevoked::new);
        Stream<Change> tenants = old.tenants().stream()
                .filter(tenant -> !tenant.entry().isStandIn())
                .map(tenant -> new Change.TenantRecalled(tenant, predecessorOf(tenant, old, next)));
        return Stream.of(revocations, nodes, shards, tenants)
                .flatMap(changes -> changes)
                .filter(change -> isMissingFrom(next, change))
                .toList();
    }

    public static boolean isMissingFrom(Catalog catalog, Change change) {
        return switch (change) {
            case Change.NodeJoined joined -> catalog.node(joined.info().id()) == null;
            case Change.ReplicasSeen seen -> {
                ShardEntry known = catalog.group(seen.shard());
                yield known != null && known.isOlderThan(seen);
            }
            case Change.KeyRevoked(var hash) -> !catalog.keys().isRevoked(hash);
            case Change.TenantRecalled recalled -> {
                TenantRecord known = catalog.tenant(recalled.tenant().entry().id());
                yield catalog.hasPlaceFor(recalled)
                        && (known == null
                                || recalled.isSuccession()
                                || known.homeMoves() < recalled.tenant().homeMoves());
            }
            default -> false;
        };
    }

    /** The tenant of the same name in the next catalog, if it is this one, or this one had replaced it. Otherwise 0. */
    private static int predecessorOf(TenantRecord tenant, Catalog old, Catalog next) {
        TenantRecord namesake = next.tenant(tenant.entry().name());
        if (namesake == null || namesake.entry().seed() != tenant.entry().seed()) {
            return 0;
        }
        int id = namesake.entry().id();
        long seed = tenant.entry().seed();
        return id == tenant.entry().id()
                        || old.isReplaced(id, seed)
                        || old.formerTenants().contains(id, seed)
                ? id
                : 0;
    }
}
