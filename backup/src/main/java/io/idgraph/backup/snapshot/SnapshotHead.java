package io.idgraph.backup.snapshot;

import io.idgraph.cluster.state.HomeReplica;
import io.idgraph.graph.placement.Placement;
import io.idgraph.graph.state.Home;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;

/**
 * What a tenant's home knows of it at the moment of a snapshot.
 *
 * @param era that of its latest leap, which its position does not show until the next entry
 * @param digest of its log, through the position
 * @param partitions what its policy asks for
 * @param continuity see {@link HomeReplica#writeContinuity}
 */
public record SnapshotHead(
        long position,
        long era,
        long digest,
        long identifiers,
        int partitions,
        Placement placement,
        byte[] continuity) {

    static SnapshotHead of(HomeReplica home) {
        Home rules = home.rules();
        return new SnapshotHead(
                rules.position(),
                home.era(),
                home.chain().digest(),
                rules.counts().identifiers(),
                rules.policy().partitions(),
                home.view().placement(),
                new ByteWriter().add(home::writeContinuity).toBytes());
    }

    static SnapshotHead read(ByteReader in) {
        return new SnapshotHead(
                in.varint(), in.varint(), in.i64(), in.varint(), in.smallVarint(), Placement.read(in), in.blob());
    }

    void writeTo(ByteWriter out) {
        out.varint(position).varint(era).i64(digest).varint(identifiers).varint(partitions);
        out.add(placement::writeTo).blob(continuity);
    }
}
