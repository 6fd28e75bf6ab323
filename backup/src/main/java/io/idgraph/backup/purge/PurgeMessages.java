package io.idgraph.backup.purge;

import io.idgraph.cluster.state.Purges;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The bodies of the calls of a purge, each named after its {@code Method}. */
public final class PurgeMessages {
    private PurgeMessages() {}

    /** Also for {@code WAVE_ENDED}, which lists the orders that all shards have carried out. */
    record PurgeShard(int shard, List<Wave.Order> orders) {
        static PurgeShard read(ByteReader in) {
            return new PurgeShard(in.smallVarint(), in.list(Wave.Order::read));
        }

        ByteWriter encode() {
            return new ByteWriter().varint(shard).list(orders, Wave.Order::writeTo);
        }
    }

    /** The reply says whether every replica has reached that number. */
    record AwaitRewrites(int shard, long rewrites) {
        static AwaitRewrites read(ByteReader in) {
            return new AwaitRewrites(in.smallVarint(), in.varint());
        }

        ByteWriter encode() {
            return new ByteWriter().varint(shard).varint(rewrites);
        }
    }

    /**
     * The reply says whether the node's files have nothing from before these numbers.
     *
     * @param rewrites by shard
     */
    record PurgeNode(Map<Integer, Long> rewrites, List<Integer> tenants) {
        static PurgeNode read(ByteReader in) {
            return new PurgeNode(readByShard(in), in.list(ByteReader::smallVarint));
        }

        ByteWriter encode() {
            return encodeByShard(rewrites).list(tenants, (tenant, out) -> out.varint(tenant));
        }
    }

    static Map<Integer, Long> readByShard(ByteReader in) {
        Map<Integer, Long> numbers = new TreeMap<>();
        in.list(AwaitRewrites::read).forEach(one -> numbers.put(one.shard(), one.rewrites()));
        return numbers;
    }

    static ByteWriter encodeByShard(Map<Integer, Long> numbers) {
        return new ByteWriter()
                .list(
                        numbers.entrySet(),
                        (shard, out) -> out.varint(shard.getKey()).varint(shard.getValue()));
    }

    public record ArchivePruned(int shard, long folder, List<Tenant> tenants) {
        public record Tenant(int id, Purges.Listing listing) {
            static Tenant read(ByteReader in) {
                return new Tenant(in.smallVarint(), Purges.Listing.read(in));
            }

            void writeTo(ByteWriter out) {
                listing.writeTo(out.varint(id));
            }
        }

        public static ArchivePruned read(ByteReader in) {
            return new ArchivePruned(in.smallVarint(), in.i64(), in.list(Tenant::read));
        }

        public ByteWriter encode() {
            return new ByteWriter().varint(shard).i64(folder).list(tenants, Tenant::writeTo);
        }
    }
}
