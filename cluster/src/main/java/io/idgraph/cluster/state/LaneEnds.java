package io.idgraph.cluster.state;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.SortedMap;
import java.util.TreeMap;

/** The shards that have been a tenant's lanes, each with a position beyond which it keeps nothing of the log. */
public record LaneEnds(SortedMap<Integer, Long> byLane) {
    public static LaneEnds read(ByteReader in) {
        var ends = new LaneEnds(new TreeMap<>());
        for (int lanes = in.count(); lanes > 0; lanes--) {
            ends.byLane.put(in.smallVarint(), in.varint());
        }
        return ends;
    }

    public void writeTo(ByteWriter out) {
        out.list(byLane.entrySet(), (end, to) -> to.varint(end.getKey()).varint(end.getValue()));
    }
}
