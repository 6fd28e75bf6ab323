package io.idgraph.cluster.api;

import io.idgraph.graph.policy.Policy;
import io.idgraph.graph.result.Counts;
import io.idgraph.graph.state.Horizons;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.List;

/**
 * A tenant at one position, as its home sees it.
 *
 * @param typesKeptApart those whose recent new pairs were mostly held as {@code shared}
 */
public record TenantInfo(
        Policy policy,
        long position,
        Counts counts,
        int home,
        List<Integer> shards,
        List<String> typesKeptApart,
        Horizons horizons,
        long purgedTo,
        long archivePurgedTo) {
    public static TenantInfo read(ByteReader in) {
        return new TenantInfo(
                Policy.read(in),
                in.varint(),
                Counts.read(in),
                in.smallVarint(),
                in.list(ByteReader::smallVarint),
                in.list(ByteReader::string),
                Horizons.read(in),
                in.varint(),
                in.varint());
    }

    public ByteWriter writeTo(ByteWriter out) {
        policy.writeTo(out);
        counts.writeTo(out.varint(position));
        horizons.writeTo(
                out.varint(home).list(shards, (shard, to) -> to.varint(shard)).strings(typesKeptApart));
        return out.varint(purgedTo).varint(archivePurgedTo);
    }
}
