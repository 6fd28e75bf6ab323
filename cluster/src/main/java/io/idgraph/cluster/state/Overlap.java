package io.idgraph.cluster.state;

import io.idgraph.graph.epoch.Footprint;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;

/**
 * How an epoch of events stands to those before it. It follows the plan in the epoch's entry. An epoch without one was
 * planned against the very state that it runs on, after every slice had the epochs before.
 *
 * @param missed how many of the epochs just before it the slices may have lacked when they answered
 * @param neededAfter the last epoch that every slice has, and that no draft under way has missed
 */
public record Overlap(int missed, long neededAfter, Footprint footprint) {
    public static Overlap read(ByteReader in) {
        return new Overlap(in.smallVarint(), in.varint(), Footprint.read(in));
    }

    public int byteSize() {
        return footprint.byteSize() + 2 * Long.BYTES;
    }

    public void writeTo(ByteWriter out) {
        footprint.writeTo(out.varint(missed).varint(neededAfter));
    }
}
