package io.idgraph.cluster.shard;

import io.idgraph.cluster.state.HomeReplica;
import io.idgraph.control.api.Footprint;
import io.idgraph.control.api.ShardLoad;
import io.idgraph.control.api.ShardLoad.TenantLoad;
import it.unimi.dsi.fastutil.ints.IntIterator;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.List;

/** Chooses the tenants that a shard's leader names in its reports, so that thousands of idle ones cost nothing. */
public final class LoadReport {
    /** About this many are named for their size, and at most as many again for their traffic. */
    private static final int KEPT = 512;

    private final Shard shard;
    private final IntSet named = new IntLinkedOpenHashSet();
    private boolean hasSeenAll;

    public LoadReport(Shard shard) {
        this.shard = shard;
    }

    /** Must follow any change of the tenant but a few events. */
    public void consider(TenantReplica tenant) {
        if (isWorthNaming(tenant)) {
            include(tenant.ref().id());
        }
    }

    /** The busiest come first after each report, and so get the places. */
    public void noteEvents(TenantReplica tenant) {
        if (named.size() < 2 * KEPT || isLarge(tenant)) {
            include(tenant.ref().id());
        }
    }

    /** In the next report at least. */
    public void include(int tenant) {
        named.add(tenant);
    }

    public ShardLoad take() {
        if (!hasSeenAll) {
            hasSeenAll = true;
            shard.tenants().forEach(this::consider);
        }
        List<TenantLoad> loads = new ArrayList<>(named.size());
        long bytesLeft = shard.bytes();
        long heapBytesLeft = shard.tally().heapBytes;
        for (IntIterator ids = named.iterator(); ids.hasNext(); ) {
            TenantReplica tenant = shard.tenantInAnyState(ids.nextInt());
            if (tenant != null) {
                loads.add(loadOf(tenant));
                bytesLeft -= tenant.bytes();
                heapBytesLeft -= tenant.heapBytes();
            }
            if (tenant == null || !isWorthNaming(tenant)) {
                ids.remove();
            }
        }
        return new ShardLoad(shard.id(), shard.bytes(), loads, new Footprint(bytesLeft, heapBytesLeft));
    }

    /** A report that names every tenant. */
    public static ShardLoad inFull(Shard shard) {
        return new ShardLoad(
                shard.id(),
                shard.bytes(),
                shard.tenants().stream().map(LoadReport::loadOf).toList());
    }

    /** The control leader learns only from reports that a home has moved, and where slices are. */
    private boolean isWorthNaming(TenantReplica tenant) {
        HomeReplica home = tenant.ownership().active();
        if (home == null) {
            return tenant.bytes() > 0;
        }
        return !home.isWhole()
                || home.moves() > 0
                || (!TenantObjects.isAboutEmpty(tenant.bytes()) && (named.size() <= KEPT || isLarge(tenant)));
    }

    private boolean isLarge(TenantReplica tenant) {
        return tenant.bytes() * KEPT >= shard.bytes();
    }

    private static TenantLoad loadOf(TenantReplica tenant) {
        int id = tenant.ref().id();
        HomeReplica home = tenant.ownership().active();
        var size = new Footprint(tenant.bytes(), tenant.heapBytes());
        return home != null
                ? new TenantLoad(
                        id,
                        size,
                        tenant.homeBytes(),
                        home.moves(),
                        home.rules().position(),
                        home.view().placement().shards(),
                        home.rules().counts().identifiers())
                : new TenantLoad(id, size, 0, -1, 0, List.of(), 0);
    }
}
