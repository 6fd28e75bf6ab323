package io.idgraph.graph.state;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;

/** What a tenant's removals mean for its later events. Until the first, events are spared all their checks. */
public final class Removals {
    /** The {@link #firstAge} of a tenant that has removed nothing. */
    public static final long NO_AGE = Long.MAX_VALUE;

    private long identifiers;
    private long firstAge = NO_AGE;
    private boolean hasFloors;

    Removals() {}

    long identifiers() {
        return identifiers;
    }

    public boolean hasAny() {
        return identifiers > 0;
    }

    /** The age that was next at the first removal. See {@link PairRecord#isOfEndAged}. */
    public long firstAge() {
        return firstAge;
    }

    public void add(long nextAge) {
        identifiers++;
        firstAge = Math.min(firstAge, nextAge);
    }

    public boolean hasFloors() {
        return hasFloors;
    }

    public void noteFloor() {
        hasFloors = true;
    }

    void writeTo(ByteWriter out) {
        out.varint(identifiers).varint(firstAge).bool(hasFloors);
    }

    void restore(ByteReader in) {
        identifiers = in.varint();
        firstAge = in.varint();
        hasFloors = in.bool();
    }
}
