package io.idgraph.cluster.gateway;

import io.idgraph.cluster.shard.Shard;
import io.idgraph.cluster.shard.Shards;
import io.idgraph.cluster.shard.TenantReplica;
import io.idgraph.cluster.slice.ReadPoint;
import io.idgraph.cluster.state.HomeReplica;
import io.idgraph.cluster.state.SliceReplica;
import io.idgraph.cluster.state.View;
import io.idgraph.graph.answer.Resolution;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.lookup.LookupEntry;
import io.idgraph.graph.lookup.LookupHasher;
import io.idgraph.graph.lookup.LookupKey;
import io.idgraph.graph.profile.ProfileIds;
import io.idgraph.graph.profile.ProfileView;
import io.idgraph.graph.query.WholeResolution;
import io.idgraph.graph.table.Keys;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Answers one tenant's lookups, without members, straight from the replicas on this node: no message, timer or queue.
 * Each method gives null if they cannot show the answer at this moment.
 */
final class LocalLookups {
    private final Shards shards;
    private final int tenantId;
    private final LookupHasher hasher;
    private final ProfileIds ids;

    LocalLookups(Shards shards, int tenantId, Keys keys) {
        this.shards = shards;
        this.tenantId = tenantId;
        hasher = new LookupHasher(keys);
        ids = new ProfileIds(keys);
    }

    /** From any replica of a whole tenant's home that is far enough and fresh enough. */
    @Nullable
    Resolution inHome(int homeShard, List<Identifier> identifiers, long atLeast) {
        Shard shard = shards.replicaIfAny(homeShard);
        TenantReplica tenant = shard == null ? null : shard.tenant(tenantId);
        return shard != null
                        && tenant != null
                        && tenant.isBetweenChanges()
                        && tenant.ownership().hasReached(atLeast)
                        && shard.isFresh(tenant)
                ? inWhole(tenant, identifiers)
                : null;
    }

    /** For a default lookup, once this node has proved that it leads the home. */
    CompletableFuture<@Nullable Resolution> inLeader(int homeShard, List<Identifier> identifiers) {
        Shard shard = shards.replicaIfAny(homeShard);
        return shard == null || !shard.group().isLeader()
                ? CompletableFuture.completedFuture(null)
                : shard.latest(tenantId)
                        .handle((tenant, thrown) -> thrown == null ? inWhole(tenant, identifiers) : null);
    }

    /**
     * From a spread tenant's lookup table. A copy is true from its version up to its replica's reach, and so is the
     * lack of an entry from the start, unless the tenant removes identifiers. The answer is for the first position they share.
     */
    @Nullable
    Resolution inSlices(ReadPoint point, List<Identifier> identifiers) {
        View view = point.view();
        if (!point.publication().hasLookupTable()) {
            return null;
        }
        long asOf = point.position();
        long reach = identifiers.isEmpty() ? view.position() : Long.MAX_VALUE;
        List<@Nullable ProfileView> profiles = new ArrayList<>(identifiers.size());
        for (Identifier identifier : identifiers) {
            LookupKey key = hasher.keyOf(identifier);
            SliceReplica slice = sliceHaving(view, view.placement().shardOfKey(key.key()));
            if (slice == null) {
                return null;
            }
            long exactAt = Math.max(view.position(), slice.position());
            reach = Math.min(reach, exactAt);
            switch (LookupEntry.find(slice.records(), key)) {
                case null -> {
                    asOf = Math.max(asOf, point.publication().mayRemove() ? exactAt : 0);
                    profiles.add(null);
                }
                case LookupEntry.Copy copy -> {
                    asOf = Math.max(asOf, copy.version());
                    profiles.add(copy.view(ids));
                }
                case LookupEntry.Pointer _ -> {
                    return null;
                }
            }
        }
        return asOf <= reach ? new Resolution(asOf, profiles) : null;
    }

    private @Nullable SliceReplica sliceHaving(View view, int shardId) {
        Shard shard = shards.replicaIfAny(shardId);
        TenantReplica tenant = shard == null ? null : shard.tenant(tenantId);
        return tenant != null
                        && tenant.sliceHas(view.epochOf(shardId))
                        && tenant.slice().holdsAllItHadAt(view.epoch())
                ? tenant.slice()
                : null;
    }

    private @Nullable Resolution inWhole(TenantReplica tenant, List<Identifier> identifiers) {
        HomeReplica home = tenant.ownership().active();
        return home == null || !home.isWhole()
                ? null
                : WholeResolution.resolve(home.rules(), tenant.slice().records(), ids, identifiers);
    }
}
