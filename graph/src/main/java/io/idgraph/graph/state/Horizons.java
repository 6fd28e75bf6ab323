package io.idgraph.graph.state;

import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.table.Fingerprint;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.SortedMap;
import java.util.TreeMap;

/** For each type, the time below which a tenant has forgotten it. A horizon never falls. */
public final class Horizons {
    /** No time is below it. */
    public static final long NONE = Long.MIN_VALUE;

    private final SortedMap<String, Long> byType = new TreeMap<>();
    private long highest = NONE;

    public static Horizons read(ByteReader in) {
        Horizons horizons = new Horizons();
        horizons.restore(in);
        return horizons;
    }

    public long highest() {
        return highest;
    }

    public long of(String type) {
        return byType.getOrDefault(type, NONE);
    }

    /** Whether a time is below the horizon of the packed identifier that starts here. */
    public boolean areAbove(long ts, byte[] packed, int offset) {
        return ts < highest && ts < of(Fingerprint.typeOf(packed, offset));
    }

    public boolean areAbove(long ts, Identifier identifier) {
        return areAbove(ts, identifier.packed(), 0);
    }

    public void raise(String type, long ts) {
        byType.merge(type, ts, Math::max);
        highest = Math.max(highest, ts);
    }

    public ByteWriter writeTo(ByteWriter out) {
        return out.list(
                byType.entrySet(), (horizon, to) -> to.string(horizon.getKey()).zigzag(horizon.getValue()));
    }

    void restore(ByteReader in) {
        for (int left = in.count(); left > 0; left--) {
            raise(in.string(), in.zigzag());
        }
    }
}
