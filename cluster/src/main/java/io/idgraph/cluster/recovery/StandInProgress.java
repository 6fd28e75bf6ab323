package io.idgraph.cluster.recovery;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;

/**
 * How far a stand-in has got.
 *
 * @param position 0 until it has a home
 * @param isCopy whether records have been copied to it
 * @param isEmpty whether it has no identifier
 */
public record StandInProgress(long position, boolean isCopy, boolean isEmpty) {
    public static StandInProgress read(ByteReader in) {
        return new StandInProgress(in.varint(), in.bool(), in.bool());
    }

    ByteWriter writeTo(ByteWriter out) {
        return out.varint(position).bool(isCopy).bool(isEmpty);
    }
}
