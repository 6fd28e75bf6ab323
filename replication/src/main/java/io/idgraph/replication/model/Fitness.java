package io.idgraph.replication.model;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;

/**
 * How well a node could do a leader's work just now.
 *
 * @param isRetiring it is about to stop
 * @param syncMillis how long its log has lately taken to sync
 * @param isStarved something else has its CPU
 */
public record Fitness(boolean canWrite, boolean isLoading, boolean isRetiring, long syncMillis, boolean isStarved) {
    public static final Fitness UNKNOWN = new Fitness(true, true, false, 0, false);

    private static final int SLOW_FACTOR = 3;
    private static final int NOISE_MILLIS = 5;

    public boolean mayLead() {
        return canWrite && !isLoading && !isRetiring;
    }

    public boolean isMuchSlowerThan(Fitness other) {
        return isStarved != other.isStarved ? isStarved : syncMillis > SLOW_FACTOR * other.syncMillis + NOISE_MILLIS;
    }

    /** It must end its message. */
    public ByteWriter write(ByteWriter out) {
        out.bool(canWrite).bool(isLoading).bool(isRetiring).varint(syncMillis);
        return isStarved ? out.bool(true) : out;
    }

    public static Fitness read(ByteReader in) {
        return new Fitness(in.bool(), in.bool(), in.bool(), in.smallVarint(), in.hasMore() && in.bool());
    }
}
