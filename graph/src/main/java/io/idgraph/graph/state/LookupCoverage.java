package io.idgraph.graph.state;

import io.idgraph.graph.table.Keys;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;

/**
 * How much of a spread tenant its lookup table covers. Once filling has begun, every epoch keeps the entries of what it
 * changes, so an entry that is there is right. A missing one proves something only when the table is complete.
 *
 * @param copiedSizeMax profiles of up to this many members are copied into their entries, and larger ones pointed at
 * @param filledTo the profiles with lower keys have their entries, as have all giants; negative before filling begins
 */
public record LookupCoverage(int copiedSizeMax, long filledTo) {
    public static final LookupCoverage NONE = new LookupCoverage(0, -1);

    public static LookupCoverage read(ByteReader in) {
        return new LookupCoverage(in.smallVarint(), in.zigzag());
    }

    public ByteWriter writeTo(ByteWriter out) {
        return out.varint(copiedSizeMax).zigzag(filledTo);
    }

    public boolean hasBegun() {
        return filledTo >= 0;
    }

    public boolean isComplete() {
        return filledTo == Keys.END;
    }
}
