package io.idgraph.cluster.shard;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Running totals of each tenant's bytes over all of a node's shards, so that the large ones are known without a walk. */
final class TenantSizes {
    private final Int2ObjectMap<Total> totals = new Int2ObjectOpenHashMap<>();
    private final Int2ObjectMap<Total> large = new Int2ObjectLinkedOpenHashMap<>();
    private long largeAboveBytes = Long.MAX_VALUE;

    private static final class Total {
        final List<TenantReplica> replicas = new ArrayList<>(1);
        long bytes;
        int homesWithGiants;
    }

    void setLargeAbove(long bytes) {
        largeAboveBytes = bytes;
    }

    /** A small tenant with giants counts too, since one block can multiply its size. */
    void forEachOfLarge(Consumer<TenantReplica> action) {
        large.values().forEach(total -> total.replicas.forEach(action));
    }

    Share open(TenantReplica replica) {
        Total total = totals.computeIfAbsent(replica.ref().id(), _ -> new Total());
        total.replicas.add(replica);
        return new Share(replica, total);
    }

    /** One replica's part of its tenant's total. */
    final class Share {
        private final TenantReplica replica;
        private final Total total;
        private long bytes;
        private long heapBytes;
        private int homesWithGiants;

        private Share(TenantReplica replica, Total total) {
            this.replica = replica;
            this.total = total;
        }

        long bytes() {
            return bytes;
        }

        long heapBytes() {
            return heapBytes;
        }

        boolean hasGiants() {
            return homesWithGiants > 0;
        }

        void set(long newBytes, long newHeapBytes, boolean hasGiants) {
            total.bytes += newBytes - bytes;
            total.homesWithGiants += (hasGiants ? 1 : 0) - homesWithGiants;
            bytes = newBytes;
            heapBytes = newHeapBytes;
            homesWithGiants = hasGiants ? 1 : 0;
            if (total.bytes > largeAboveBytes || total.homesWithGiants > 0) {
                large.put(replica.ref().id(), total);
            } else {
                large.remove(replica.ref().id());
            }
        }

        void close() {
            set(0, 0, false);
            total.replicas.remove(replica);
            if (total.replicas.isEmpty()) {
                totals.remove(replica.ref().id());
            }
        }
    }
}
