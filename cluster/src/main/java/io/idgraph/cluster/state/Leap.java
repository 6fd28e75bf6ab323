package io.idgraph.cluster.state;

import io.idgraph.graph.state.Home;
import io.idgraph.replication.Counters;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How far a tenant's counters jump once its shard has lost entries, so that nothing which clients or other shards may
 * have seen is given out again. The jump follows the clock, since one backup may be restored many times.
 *
 * @param seconds from the start of 2025 to the loss
 */
public record Leap(long seconds) {
    /** The jump for a wrong clock, and the least for an epoch, by which a slice knows a leap. */
    static final long LEAST = 1L << 32;

    // After 2^30 seconds these fill a quarter of the positions below 2^53, and half of the IDs.
    private static final long POSITIONS_PER_SECOND = 1L << 21;
    private static final long IDS_PER_SECOND = 1L << 15;
    /** The IDs of this second lie beyond those of eight leaps under a wrong clock. */
    private static final long SECONDS_PAST_FIXED_LEAPS = 8 * LEAST / IDS_PER_SECOND;

    /** For a tenant that takes over from one that had reached this position, and may have given out more. */
    public static long firstPositionAfter(long position, long wallMillis) {
        long seconds = Math.max(
                Counters.secondsSince2025(wallMillis),
                Math.max(position / POSITIONS_PER_SECOND, SECONDS_PAST_FIXED_LEAPS));
        return (seconds + 1) * POSITIONS_PER_SECOND + 1;
    }

    /** A leap beyond all that a tenant at this position gives out in its last moments. */
    public static Leap past(long position, long wallMillis) {
        return to(firstPositionAfter(position + POSITIONS_PER_SECOND, wallMillis));
    }

    /** The inverse of {@link #position}. */
    public static Leap to(long position) {
        return new Leap(position / POSITIONS_PER_SECOND);
    }

    /** Where it takes a tenant that is not ahead of it. */
    public long position() {
        return seconds * POSITIONS_PER_SECOND;
    }

    /** The leap that left this gap in a log, or null if none can have. */
    static @Nullable Leap between(long from, long to) {
        return Stream.of(to(to), new Leap(0))
                .filter(leap -> leap.pastPosition(from) == to)
                .findFirst()
                .orElse(null);
    }

    public static Leap read(ByteReader in) {
        return new Leap(in.varint());
    }

    public void writeTo(ByteWriter out) {
        out.varint(seconds);
    }

    long pastEpoch(long epoch) {
        return Math.max(epoch + LEAST, seconds * LEAST);
    }

    long pastPosition(long position) {
        return Counters.leap(position, position(), LEAST);
    }

    void applyTo(Home rules) {
        rules.skipTo(pastPosition(rules.position()), Counters.leap(rules.lastId(), seconds * IDS_PER_SECOND, LEAST));
    }
}
