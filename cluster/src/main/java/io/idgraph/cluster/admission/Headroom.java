package io.idgraph.cluster.admission;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;

/**
 * How many more bytes a tenant may take somewhere. Batches without links cure what links do, so they get more.
 *
 * @param forCopies for what the tenant has already, when that is moved or recovered. It may use the {@link BlockReserve}
 * @param forBlocks for the pairs that blocks cut, which lie outside the heap
 */
public record Headroom(long forLinks, long forCopies, long forRetractions, long forBlocks) {
    public static final Headroom AMPLE = new Headroom(Long.MAX_VALUE, Long.MAX_VALUE, Long.MAX_VALUE, Long.MAX_VALUE);
    public static final Headroom NONE = new Headroom(0, 0, 0, 0);

    static Headroom read(ByteReader in) {
        return new Headroom(in.zigzag(), in.zigzag(), in.zigzag(), in.zigzag());
    }

    ByteWriter writeTo(ByteWriter out) {
        return out.zigzag(forLinks).zigzag(forCopies).zigzag(forRetractions).zigzag(forBlocks);
    }

    public long of(boolean links) {
        return links ? forLinks : forRetractions;
    }

    Headroom less(long bytes) {
        return new Headroom(forLinks - bytes, forCopies - bytes, forRetractions - bytes, forBlocks - bytes);
    }

    Headroom least(Headroom other) {
        return new Headroom(
                Math.min(forLinks, other.forLinks),
                Math.min(forCopies, other.forCopies),
                Math.min(forRetractions, other.forRetractions),
                Math.min(forBlocks, other.forBlocks));
    }
}
