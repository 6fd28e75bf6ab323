package io.idgraph.cluster.admission;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;

/** How many more bytes a tenant may take somewhere. Batches without links cure what links do, so they get more. */
public record Room(long forLinks, long forRetractions) {
    public static final Room AMPLE = new Room(Long.MAX_VALUE, Long.MAX_VALUE);

    static Room read(ByteReader in) {
        return new Room(in.zigzag(), in.zigzag());
    }

    ByteWriter writeTo(ByteWriter out) {
        return out.zigzag(forLinks).zigzag(forRetractions);
    }

    public long of(boolean links) {
        return links ? forLinks : forRetractions;
    }

    Room least(Room other) {
        return new Room(Math.min(forLinks, other.forLinks), Math.min(forRetractions, other.forRetractions));
    }
}
