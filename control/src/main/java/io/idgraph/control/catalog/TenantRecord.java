package io.idgraph.control.catalog;

import io.idgraph.control.api.TenantEntry;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.List;

/**
 * A tenant's entry, with what only placement needs.
 *
 * @param partitions the most shards that its policy has ever asked for
 * @param homeMoves how often the home had moved when it came to the entry's {@code home}
 */
public record TenantRecord(TenantEntry entry, int partitions, int homeMoves) {
    static TenantRecord read(ByteReader in) {
        var entry = new TenantEntry(
                in.smallVarint(), in.string(), in.i64(), in.smallVarint(), in.smallVarint(), Lists.readShards(in));
        return new TenantRecord(entry, in.smallVarint(), in.smallVarint());
    }

    void writeTo(ByteWriter out) {
        out.varint(entry.id()).string(entry.name()).i64(entry.seed());
        out.varint(entry.home()).varint(entry.wantedHome());
        Lists.writeShards(entry.wantedShards(), out);
        out.varint(partitions).varint(homeMoves);
    }

    TenantRecord withHome(int home, int moves) {
        return new TenantRecord(placed(home, entry.wantedHome(), entry.wantedShards()), partitions, moves);
    }

    TenantRecord withWish(int wantedHome, List<Integer> wantedShards) {
        return new TenantRecord(placed(entry.home(), wantedHome, wantedShards), partitions, homeMoves);
    }

    TenantRecord withClientName() {
        var named = new TenantEntry(
                entry.id(), entry.clientName(), entry.seed(), entry.home(), entry.wantedHome(), entry.wantedShards());
        return new TenantRecord(named, partitions, homeMoves);
    }

    private TenantEntry placed(int home, int wantedHome, List<Integer> wantedShards) {
        return new TenantEntry(entry.id(), entry.name(), entry.seed(), home, wantedHome, List.copyOf(wantedShards));
    }
}
