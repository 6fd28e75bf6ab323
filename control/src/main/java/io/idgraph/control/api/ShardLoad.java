package io.idgraph.control.api;

import java.util.List;
import java.util.function.IntPredicate;

/**
 * What one shard replica holds and how busy it is, for placement.
 *
 * @param unlisted what the tenants take that are too small and idle to be among {@code tenants}
 */
public record ShardLoad(int shard, long bytes, List<TenantLoad> tenants, Footprint unlisted) {
    public ShardLoad(int shard, long bytes, List<TenantLoad> tenants) {
        this(shard, bytes, tenants, Footprint.NONE);
    }

    /** Measures this node's replicas of the wanted shards. */
    public interface Source {
        List<ShardLoad> of(IntPredicate wanted);
    }

    public Footprint size() {
        return new Footprint(
                bytes,
                unlisted.heapBytes()
                        + tenants.stream()
                                .mapToLong(part -> part.size().heapBytes())
                                .sum());
    }

    /**
     * One tenant's part.
     *
     * @param homeBytes the part of its size that goes with its home
     * @param homeMoves how often the tenant's home has moved, or -1 if this shard is not its home
     * @param events the tenant's position, if this is its home
     * @param slices the shards that hold the tenant's data now, if this is its home
     * @param identifiers how many the tenant has, or 0 if this is not its home or has not said
     */
    public record TenantLoad(
            int tenant,
            Footprint size,
            long homeBytes,
            int homeMoves,
            long events,
            List<Integer> slices,
            long identifiers) {
        /** With nothing on the heap. */
        public TenantLoad(int tenant, long bytes, int homeMoves, long events, List<Integer> slices) {
            this(tenant, new Footprint(bytes, 0), 0, homeMoves, events, slices, 0);
        }

        public TenantLoad withIdentifiers(long count) {
            return new TenantLoad(tenant, size, homeBytes, homeMoves, events, slices, count);
        }

        public long bytes() {
            return size.bytes();
        }
    }
}
