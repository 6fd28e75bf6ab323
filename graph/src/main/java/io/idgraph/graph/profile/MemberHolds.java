package io.idgraph.graph.profile;

import io.idgraph.wire.ByteWriter;

/** What one member knows of the partners that it is not linked to now. It never changes. */
public sealed interface MemberHolds permits Partners, UnlinkedPairs {
    /** Those that are held, and those that were retracted after they had been held or linked. */
    long partners();

    long held();

    int listBytes();

    int heapBytes();

    void writeTo(ByteWriter out, boolean withTime);
}
