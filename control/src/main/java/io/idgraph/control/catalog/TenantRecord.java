package io.idgraph.control.catalog;

import io.idgraph.control.api.Quota;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.control.api.TenantLineage;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * A tenant's entry, with what only placement needs.
 *
 * @param partitions the most shards that its policy has ever asked for
 * @param homeMoves the most moves that a home of the tenant has been seen to have made
 */
public record TenantRecord(TenantEntry entry, int partitions, int homeMoves) {
    /** Where an ID would be, says that a lineage and a quota come first. Otherwise the lineage follows from the seed. */
    private static final int HAS_LINEAGE = 0;

    static TenantRecord read(ByteReader in) {
        TenantLineage stored = in.skipIf(HAS_LINEAGE) ? TenantLineage.read(in) : null;
        Quota quota = stored == null ? Quota.NONE : Quota.read(in);
        int id = in.smallVarint();
        String name = in.string();
        long seed = in.i64();
        TenantLineage lineage = stored == null ? TenantLineage.ofSeed(seed) : stored;
        var entry = new TenantEntry(
                id, name, seed, lineage, in.smallVarint(), in.smallVarint(), Lists.readShards(in), quota);
        return new TenantRecord(entry, in.smallVarint(), in.smallVarint());
    }

    void writeTo(ByteWriter out) {
        out.u8(HAS_LINEAGE).add(entry.lineage()::writeTo).add(entry.quota()::writeTo);
        out.varint(entry.id()).string(entry.name()).i64(entry.seed());
        out.varint(entry.home()).varint(entry.wantedHome());
        Lists.writeShards(entry.wantedShards(), out);
        out.varint(partitions).varint(homeMoves);
    }

    /** Without wishes for shards that the catalog has lost. */
    TenantRecord wishingOnlyFor(IntPredicate isListed) {
        int home = isListed.test(entry.wantedHome()) ? entry.wantedHome() : entry.home();
        List<Integer> slices =
                entry.wantedShards().stream().filter(isListed::test).toList();
        return withWish(home, slices.isEmpty() ? List.of(home) : slices);
    }

    TenantRecord withQuota(Quota change) {
        return new TenantRecord(entry.withQuota(entry.quota().with(change)), partitions, homeMoves);
    }

    TenantRecord withHome(int home, int moves) {
        return new TenantRecord(placed(home, entry.wantedHome(), entry.wantedShards()), partitions, moves);
    }

    TenantRecord withWish(int wantedHome, List<Integer> wantedShards) {
        return new TenantRecord(placed(entry.home(), wantedHome, wantedShards), partitions, homeMoves);
    }

    private TenantEntry placed(int home, int wantedHome, List<Integer> wantedShards) {
        return new TenantEntry(
                entry.id(),
                entry.name(),
                entry.seed(),
                entry.lineage(),
                home,
                wantedHome,
                List.copyOf(wantedShards),
                entry.quota());
    }
}
