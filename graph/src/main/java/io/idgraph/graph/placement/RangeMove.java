package io.idgraph.graph.placement;

import io.idgraph.graph.table.Keys;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;

/** Hands the points from {@code firstPoint} up to but not including {@code endPoint} from one shard to another. */
public record RangeMove(long firstPoint, long endPoint, int from, int to) {
    public RangeMove {
        if (firstPoint < 0 || endPoint <= firstPoint || endPoint > Keys.POINTS || from == to) {
            throw new IllegalArgumentException("a move needs a range of points and two different shards");
        }
    }

    public void writeTo(ByteWriter out) {
        out.varint(firstPoint).varint(endPoint).varint(from).varint(to);
    }

    public static RangeMove read(ByteReader in) {
        return new RangeMove(in.varint(), in.varint(), in.smallVarint(), in.smallVarint());
    }
}
