package io.idgraph.backup.census;

import io.idgraph.cluster.shard.Shard;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.List;

/**
 * A shard's answer to the census.
 *
 * @param closure see {@link Shard#closure}
 * @param archivedUnder the cluster ID of its {@link ArchiveMarks}
 */
record ShardReport(
        int shard, long generation, long closure, long archivedUnder, long objectsArchived, List<Part> parts) {
    static ShardReport read(ByteReader in) {
        return new ShardReport(in.smallVarint(), in.varint(), in.varint(), in.i64(), in.varint(), in.list(Part::read));
    }

    ByteWriter writeTo(ByteWriter out) {
        return out.varint(shard)
                .varint(generation)
                .varint(closure)
                .i64(archivedUnder)
                .varint(objectsArchived)
                .list(parts, Part::writeTo);
    }

    boolean isClosed() {
        return closure != Shard.OPEN;
    }

    /** So it is when a restored cluster has served before it meets its archive. */
    static boolean areAllOpen(List<ShardReport> reports) {
        return reports.stream().noneMatch(ShardReport::isClosed);
    }
}
