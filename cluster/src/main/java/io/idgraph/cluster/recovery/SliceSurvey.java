package io.idgraph.cluster.recovery;

import io.idgraph.cluster.shard.TenantReplica;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.Optional;

/** How far one shard's records of a tenant have got, and what they weigh. */
public record SliceSurvey(long epoch, long position, long bytes) {
    static SliceSurvey of(Optional<TenantReplica> tenant) {
        return tenant.map(here ->
                        new SliceSurvey(here.slice().epoch(), here.slice().position(), here.bytes()))
                .orElse(new SliceSurvey(0, 0, 0));
    }

    public static SliceSurvey read(ByteReader in) {
        return new SliceSurvey(in.varint(), in.varint(), in.varint());
    }

    ByteWriter writeTo(ByteWriter out) {
        return out.varint(epoch).varint(position).varint(bytes);
    }
}
