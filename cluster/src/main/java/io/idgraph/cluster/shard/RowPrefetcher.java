package io.idgraph.cluster.shard;

import io.idgraph.cluster.state.HomeReplica;
import io.idgraph.graph.slice.Slice;
import java.util.Arrays;

/**
 * Pulls the objects that every batch goes through into the processor's cache, for a row of tenants. Each loop follows one
 * pointer more, and none branches on what it loads. See {@link io.idgraph.graph.table.Prefetch}.
 */
final class RowPrefetcher {
    private final TenantReplica[] tenants;
    private int count;

    @SuppressWarnings("UnusedVariable") // Keeps the compiler from dropping the loads.
    private long sum;

    RowPrefetcher(int rowMax) {
        tenants = new TenantReplica[rowMax];
    }

    void add(TenantReplica tenant) {
        tenants[count++] = tenant;
    }

    /** Empties the row. */
    void fetch() {
        long loaded = 0;
        for (int i = 0; i < count; i++) {
            loaded += tenants[i].prefetch();
        }
        for (int i = 0; i < count; i++) {
            loaded += tenants[i].prefetchParts();
        }
        var slices = new Slice[count];
        var homes = new HomeReplica[count];
        int homeCount = 0;
        for (int i = 0; i < count; i++) {
            HomeReplica home = tenants[i].ownership().active();
            if (home != null) {
                slices[homeCount] = tenants[i].slice().records();
                homes[homeCount++] = home;
            }
        }
        for (int i = 0; i < count; i++) {
            loaded += tenants[i].prefetchJob();
        }
        sum = loaded + fetchHomes(slices, homes, homeCount);
        Arrays.fill(tenants, 0, count, null);
        count = 0;
    }

    private static long fetchHomes(Slice[] slices, HomeReplica[] homes, int count) {
        long loaded = 0;
        for (int i = 0; i < count; i++) {
            loaded += slices[i].prefetch() + homes[i].prefetch();
        }
        for (int i = 0; i < count; i++) {
            loaded += slices[i].prefetchParts() + homes[i].prefetchParts();
        }
        for (int i = 0; i < count; i++) {
            loaded += slices[i].prefetchLock() + homes[i].rules().prefetchParts();
        }
        return loaded;
    }
}
