package io.idgraph.cluster.recovery;

import io.idgraph.cluster.state.CopiedTenant;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;

/**
 * How far a stand-in has got.
 *
 * @param position 0 until it has a home
 * @param copiedEpoch 0 unless records have been copied to it
 * @param copiedPosition the old tenant's position that those records show
 * @param isEmpty whether it has no identifier
 */
public record StandInProgress(long position, long copiedEpoch, long copiedPosition, boolean isEmpty) {
    public static StandInProgress read(ByteReader in) {
        return new StandInProgress(in.varint(), in.varint(), in.varint(), in.bool());
    }

    boolean isCopying() {
        return copiedEpoch > 0 && copiedEpoch < CopiedTenant.LAST_EPOCH && position == 0;
    }

    ByteWriter writeTo(ByteWriter out) {
        return out.varint(position).varint(copiedEpoch).varint(copiedPosition).bool(isEmpty);
    }
}
