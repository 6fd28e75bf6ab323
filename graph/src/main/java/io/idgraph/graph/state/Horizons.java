package io.idgraph.graph.state;

import io.idgraph.graph.event.EventCursor;
import io.idgraph.graph.identifier.PackedIdentifier;
import io.idgraph.graph.profile.Marks;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.Collections;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** For each type that has expired, the time below which links and releases leave it out. It never changes. */
public final class Horizons {
    public static final Horizons NONE = new Horizons(new TreeMap<>());

    private final SortedMap<String, Long> byType;
    private final long highest;

    private Horizons(SortedMap<String, Long> byType) {
        this.byType = Collections.unmodifiableSortedMap(byType);
        highest = byType.values().stream().reduce(Marks.NONE, Math::max);
    }

    public Map<String, Long> byType() {
        return byType;
    }

    public boolean isEmpty() {
        return highest == Marks.NONE;
    }

    /** No horizon falls. */
    public Horizons raised(String type, long ts) {
        if (ts <= byType.getOrDefault(type, Marks.NONE)) {
            return this;
        }
        SortedMap<String, Long> raised = new TreeMap<>(byType);
        raised.put(type, ts);
        return new Horizons(raised);
    }

    public Horizons raisedTo(Horizons other) {
        Horizons raised = this;
        for (Map.Entry<String, Long> horizon : other.byType.entrySet()) {
            raised = raised.raised(horizon.getKey(), horizon.getValue());
        }
        return raised;
    }

    /** Those that are higher than the other's. */
    public Horizons above(Horizons other) {
        SortedMap<String, Long> higher = new TreeMap<>(byType);
        higher.entrySet().removeIf(horizon -> horizon.getValue() <= other.of(horizon.getKey()));
        return new Horizons(higher);
    }

    /** That of the type, or {@link Marks#NONE}. */
    public long of(String type) {
        return byType.getOrDefault(type, Marks.NONE);
    }

    /** That of the packed identifier's type, or {@link Marks#NONE}. */
    public long of(byte[] packed, int offset) {
        return isEmpty() ? Marks.NONE : byType.getOrDefault(PackedIdentifier.typeCountedAs(packed, offset), Marks.NONE);
    }

    /** A bit for each identifier that the event leaves out, by its place in the event. */
    public int leftOutOf(EventCursor event) {
        if (event.ts() >= highest || !event.op().sees()) {
            return 0;
        }
        int leftOut = 0;
        for (int i = 0; i < event.identifierCount(); i++) {
            leftOut |= event.ts() < of(event.array(), event.identifierOffset(i)) ? 1 << i : 0;
        }
        return leftOut;
    }

    public static Horizons read(ByteReader in) {
        SortedMap<String, Long> byType = new TreeMap<>();
        for (int left = in.count(); left > 0; left--) {
            byType.put(in.string(), in.zigzag());
        }
        return new Horizons(byType);
    }

    public void writeTo(ByteWriter out) {
        out.varint(byType.size());
        byType.forEach((type, ts) -> out.string(type).zigzag(ts));
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Horizons horizons && byType.equals(horizons.byType);
    }

    @Override
    public int hashCode() {
        return byType.hashCode();
    }

    @Override
    public String toString() {
        return byType.toString();
    }
}
