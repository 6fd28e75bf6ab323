package io.idgraph.cluster.api;

import io.idgraph.cluster.history.HistoryBounds;
import io.idgraph.graph.policy.Policy;
import io.idgraph.graph.result.Counts;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.List;

/** A tenant at one position, as its home sees it. */
public record TenantInfo(
        Policy policy,
        long position,
        Counts counts,
        int home,
        List<Integer> shards,
        HistoryBounds history,
        long purgedTo) {
    public static TenantInfo read(ByteReader in) {
        return new TenantInfo(
                Policy.read(in),
                in.varint(),
                Counts.read(in),
                in.smallVarint(),
                in.list(ByteReader::smallVarint),
                HistoryBounds.read(in),
                in.varint());
    }

    public TenantInfo with(HistoryBounds bounds) {
        return new TenantInfo(policy, position, counts, home, shards, bounds, purgedTo);
    }

    public ByteWriter writeTo(ByteWriter out) {
        policy.writeTo(out);
        counts.writeTo(out.varint(position));
        return out.varint(home)
                .list(shards, (shard, to) -> to.varint(shard))
                .add(history::writeTo)
                .varint(purgedTo);
    }
}
