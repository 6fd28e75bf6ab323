package io.idgraph.cluster.state;

import io.idgraph.cluster.transfer.Chunk;
import io.idgraph.graph.event.Origin;
import io.idgraph.graph.placement.Placement;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;

/**
 * The end of a restore, as its home is told of it.
 *
 * @param homeEnd empty, and follows the last chunk of the home. Until then the home is not in office, so nothing else
 *     can give it an epoch
 * @param epoch the one that every slice has reached
 * @param positionPast where a {@link Leap} is to take the tenant
 * @param partitions for its policy
 */
public record Restored(
        Chunk homeEnd, Placement placement, long epoch, long positionPast, int partitions, Origin origin) {
    public static Restored read(ByteReader in) {
        return new Restored(
                Chunk.read(in), Placement.read(in), in.varint(), in.varint(), in.smallVarint(), Origin.read(in));
    }

    public void writeTo(ByteWriter out) {
        placement.writeTo(homeEnd.writeTo(out));
        origin.writeTo(out.varint(epoch).varint(positionPast).varint(partitions));
    }

    public PolicyChange policyChange() {
        return new PolicyChange(null, null, null, null, null, partitions);
    }
}
