package io.idgraph.graph.state;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;

/**
 * How far automatic repair has got. Applying one twice, or an old one late, does no harm.
 *
 * @param piecesDone how many of the pieces ever queued have been dealt with
 * @param sweep the number of the sweep that {@code sweptTo} belongs to, or 0
 * @param sweptTo the place among the held pairs at which that sweep goes on
 * @param needsSweepFrom the position of a split whose held pairs were too many to list, or 0
 */
public record RepairProgress(long piecesDone, long sweep, long sweptTo, long needsSweepFrom) {
    public static RepairProgress read(ByteReader in) {
        return new RepairProgress(in.varint(), in.varint(), in.varint(), in.varint());
    }

    public void writeTo(ByteWriter out) {
        out.varint(piecesDone).varint(sweep).varint(sweptTo).varint(needsSweepFrom);
    }
}
