package io.idgraph.control.api;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;

/** What a tenant may use, in the whole cluster. Each limit may be {@link #UNLIMITED}. */
public record Quota(long eventsPerSecond, long lookupsPerSecond, long identifiers) {
    public static final long UNLIMITED = -1;

    /** In a change, for a limit that stays as it is. */
    public static final long UNCHANGED = -2;

    public static final long LIMIT_MAX = 1_000_000_000_000L;
    public static final Quota NONE = new Quota(UNLIMITED, UNLIMITED, UNLIMITED);

    public static Quota read(ByteReader in) {
        return in.bool() ? new Quota(in.zigzag(), in.zigzag(), in.zigzag()) : NONE;
    }

    public void writeTo(ByteWriter out) {
        out.bool(!equals(NONE));
        if (!equals(NONE)) {
            out.zigzag(eventsPerSecond).zigzag(lookupsPerSecond).zigzag(identifiers);
        }
    }

    public Quota with(Quota change) {
        return new Quota(
                change.eventsPerSecond == UNCHANGED ? eventsPerSecond : change.eventsPerSecond,
                change.lookupsPerSecond == UNCHANGED ? lookupsPerSecond : change.lookupsPerSecond,
                change.identifiers == UNCHANGED ? identifiers : change.identifiers);
    }

    public boolean limitsWrites() {
        return eventsPerSecond != UNLIMITED || identifiers != UNLIMITED;
    }
}
