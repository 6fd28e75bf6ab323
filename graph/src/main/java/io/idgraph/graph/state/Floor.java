package io.idgraph.graph.state;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;

/** What is kept of an erased identifier, under its fingerprint: no link counts for it unless it is later than this. */
public record Floor(long ts, boolean suppressed) {
    public static Floor of(byte[] value) {
        ByteReader in = new ByteReader(value);
        return new Floor(in.zigzag(), in.bool());
    }

    /** Whether the horizon does its work now. Then it counts as absent, and waits for a sweep. */
    public boolean hasLapsed(Horizons horizons, String type) {
        return !suppressed && ts < horizons.of(type);
    }

    public byte[] toBytes() {
        return new ByteWriter(Long.BYTES).zigzag(ts).bool(suppressed).toBytes();
    }
}
