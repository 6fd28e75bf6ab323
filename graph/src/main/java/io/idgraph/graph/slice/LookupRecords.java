package io.idgraph.graph.slice;

import org.jspecify.annotations.Nullable;

/** A slice's lookup table, as it is or as it was. */
public interface LookupRecords {
    byte @Nullable [] lookupEntry(long key, byte[] name);

    /** The position from which the lack of an entry holds. */
    long lastRemoval();
}
