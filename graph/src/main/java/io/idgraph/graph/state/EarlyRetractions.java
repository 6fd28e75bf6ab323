package io.idgraph.graph.state;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.BitSet;

/**
 * A filter of the pairs that were retracted before they were ever linked or held. Every other record in the pair table
 * is known to both its ends, so with this a new pair hardly ever has to be looked up. A full filter only costs time.
 */
public final class EarlyRetractions {
    private static final int BITS = 1 << 16;

    private BitSet keys = new BitSet(0);

    /** Asked for every new pair, and a cache miss away in the set. */
    private boolean isEmpty = true;

    public void add(long pairKey) {
        keys.set((int) (pairKey % BITS));
        isEmpty = false;
    }

    public boolean isEmpty() {
        return isEmpty;
    }

    public boolean mayContain(long pairKey) {
        return keys.get((int) (pairKey % BITS));
    }

    void writeTo(ByteWriter out) {
        out.blob(keys.toByteArray());
    }

    void restore(ByteReader in) {
        keys = BitSet.valueOf(in.blob());
        isEmpty = keys.isEmpty();
    }
}
