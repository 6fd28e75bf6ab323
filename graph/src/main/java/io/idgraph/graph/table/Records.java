package io.idgraph.graph.table;

import io.idgraph.wire.ByteWriter;

/** A map from hashed 48-bit keys to records of bytes. */
public sealed interface Records permits RecordTable, PagedTable {
    long size();

    long bytes();

    boolean contains(long key);

    /** Appends the record's bytes. Returns false if there is no such record. */
    boolean read(long key, ByteWriter out);

    void put(long key, byte[] source, int offset, int length);

    void delete(long key);

    /** See {@link SlotTable#expect}. */
    void expect(long from, long to, int count);

    /** Lists keys as {@link SlotTable#collect} does. The values mean nothing to the caller. */
    long collect(long from, long to, int count, Entries out);

    /** Starts to load these records into the processor's cache. */
    void touch(long[] keys, int count);

    /** Spares the search for the record that is used next, whose key had this place in the last {@link #touch}. */
    void recall(int touched);

    void clear();
}
