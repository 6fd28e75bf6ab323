package io.idgraph.cluster.recovery;

import io.idgraph.cluster.state.CopiedTenant;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;

/**
 * How far a stand-in has got.
 *
 * @param position 0 until it has a home
 * @param copiedEpoch 0 unless records have been copied to it
 * @param isEmpty whether it has no identifier
 */
public record StandInProgress(long position, long copiedEpoch, boolean isEmpty) {
    public static StandInProgress read(ByteReader in) {
        return new StandInProgress(in.varint(), in.varint(), in.bool());
    }

    boolean isCopying() {
        return copiedEpoch > 0 && copiedEpoch < CopiedTenant.LAST_EPOCH && position == 0;
    }

    ByteWriter writeTo(ByteWriter out) {
        return out.varint(position).varint(copiedEpoch).bool(isEmpty);
    }
}
