package io.idgraph.replication.model;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;

/**
 * How well a node could do a leader's work just now.
 *
 * @param isRetiring it is about to stop
 * @param syncMillis how long its log has lately taken to sync
 */
public record Fitness(boolean canWrite, boolean isLoading, boolean isRetiring, long syncMillis) {
    public static final Fitness UNKNOWN = new Fitness(true, true, false, 0);

    private static final int SLOW_FACTOR = 3;
    private static final int NOISE_MILLIS = 5;

    public boolean mayLead() {
        return canWrite && !isLoading && !isRetiring;
    }

    public boolean isMuchSlowerThan(Fitness other) {
        return syncMillis > SLOW_FACTOR * other.syncMillis + NOISE_MILLIS;
    }

    public ByteWriter write(ByteWriter out) {
        return out.bool(canWrite).bool(isLoading).bool(isRetiring).varint(syncMillis);
    }

    public static Fitness read(ByteReader in) {
        return new Fitness(in.bool(), in.bool(), in.bool(), in.smallVarint());
    }
}
