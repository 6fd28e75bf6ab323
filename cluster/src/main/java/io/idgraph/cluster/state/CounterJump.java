package io.idgraph.cluster.state;

import io.idgraph.graph.profile.ProfileIds;
import io.idgraph.graph.state.Home;
import io.idgraph.replication.Counters;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.ServiceException;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.time.Duration;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How far a tenant's counters jump once entries may be lost, so that nothing which clients or other shards may have
 * seen is given out again. The jump follows the clock, since one backup may be restored many times. A backfill makes
 * profiles faster than their counter can follow the clock, so IDs also get a new series.
 *
 * @param seconds from the start of 2025 to the loss
 * @param isLegacy for the leaps of releases before 0.4.0, which had no series, and a fixed step for a wrong clock
 */
public record CounterJump(long seconds, boolean isLegacy) {
    /** The least jump of an epoch, by which a slice knows a leap. */
    static final long LEAST = 1L << 32;

    // After 2^30 seconds these fill a quarter of the positions below 2^53, and half of the IDs.
    private static final long POSITIONS_PER_SECOND = 1L << 21;
    private static final long IDS_PER_SECOND = 1L << 15;

    /** How far past a whole second a leap ends, by which a log's gap shows that it was no legacy one. */
    private static final long MARK = 1;

    /** Keeps positions below 2^53, and the numbers of IDs below 2^46. */
    private static final long ERAS = 1L << 31;

    private static final long SKEW_SECONDS_MAX = 60;
    private static final long STORED_IF_NOT_LEGACY = 1L << 40;

    public CounterJump(long seconds) {
        this(seconds, false);
    }

    /** For a tenant that takes over from one that had reached this position, and may have given out more. */
    public static long firstPositionAfter(long position, long wallMillis) {
        return justAfter(eraOf(position), Counters.secondsSince2025(wallMillis)).pastPosition(position) + 1;
    }

    /** For a tenant that goes on in this era, from this position. */
    public static long firstPositionIn(long era, long after) {
        return new CounterJump(era).pastPosition(after) + 1;
    }

    /** The least era for a copy of a tenant. It also passes a leap that the tenant may have made since it was in this one. */
    public static long eraPast(long onRecord, long wallMillis) {
        long pastUnknownLeap = onRecord + Counters.SECONDS_SPREAD;
        return requireUsable(Counters.secondsPast(pastUnknownLeap, Counters.secondsSince2025(wallMillis)));
    }

    /** For a tenant whose era is unknown. Each restore leads the clock by some hours more, so this allows for dozens. */
    public static long eraBeyondRestores(int lossSeconds, long wallMillis) {
        return Math.max(lossSeconds, Counters.secondsSince2025(wallMillis))
                + Duration.ofDays(7).toSeconds();
    }

    public static long requireUsable(long era) {
        if (era >= ERAS) {
            throw new ServiceException(Failure.CONFLICT, "the tenant has no unused positions left to go on from");
        }
        return era;
    }

    /** For a tenant that is made now, and may have existed in what the directory has lost. */
    public static CounterJump ofNewTenant(int lossSeconds, long wallMillis) {
        return justAfter(lossSeconds, Counters.secondsSince2025(wallMillis)).after(new CounterJump(lossSeconds));
    }

    /**
     * A leap by the present time. One that did not pass a recent leap would take that for the work of a fast clock, and
     * go hours ahead, beyond where a later restore leaps to.
     */
    static CounterJump justAfter(long earlierSeconds, long nowSeconds) {
        return new CounterJump(1
                + (earlierSeconds - nowSeconds < SKEW_SECONDS_MAX ? Math.max(earlierSeconds, nowSeconds) : nowSeconds));
    }

    /** Two positions with a leap between them lie in different eras. */
    public static long eraOf(long position) {
        return position / POSITIONS_PER_SECOND;
    }

    /** A leap into the era passes over this position. */
    public static long startOf(long era) {
        return era * POSITIONS_PER_SECOND;
    }

    /** The leap that left this gap in a log, or null if none can have. */
    static @Nullable CounterJump between(long from, long to) {
        return Stream.of(new CounterJump(eraOf(to), true), new CounterJump(0, true), new CounterJump(eraOf(to)))
                .filter(leap -> leap.pastPosition(from) == to)
                .findFirst()
                .orElse(null);
    }

    public static CounterJump read(ByteReader in) {
        long stored = in.varint();
        return new CounterJump(stored & ~STORED_IF_NOT_LEGACY, (stored & STORED_IF_NOT_LEGACY) == 0);
    }

    public void writeTo(ByteWriter out) {
        out.varint(isLegacy ? seconds : seconds | STORED_IF_NOT_LEGACY);
    }

    /** This leap, made to pass an earlier one whose clock was ahead. */
    public CounterJump after(@Nullable CounterJump earlier) {
        return isLegacy || earlier == null ? this : new CounterJump(Counters.secondsPast(earlier.seconds, seconds));
    }

    long pastEpoch(long epoch) {
        return Math.max(epoch + LEAST, (isLegacy ? seconds : Counters.secondsPast(epoch / LEAST, seconds)) * LEAST);
    }

    long pastPosition(long position) {
        if (isLegacy) {
            return Counters.leap(position, seconds * POSITIONS_PER_SECOND, LEAST);
        }
        long past = Counters.secondsPast(eraOf(position), seconds) * POSITIONS_PER_SECOND + MARK;
        boolean looksLegacy = past == position + LEAST;
        return looksLegacy ? past + POSITIONS_PER_SECOND : past;
    }

    /** The IDs follow from the position, since that is all that a replay of the log knows of the leap. */
    void applyTo(Home rules) {
        long position = pastPosition(rules.position());
        long era = isLegacy ? seconds : eraOf(position);
        long number = Counters.leap(ProfileIds.numberOf(rules.lastId()), era * IDS_PER_SECOND, LEAST);
        rules.skipTo(position, isLegacy ? number : ProfileIds.inSeries(era, number));
    }
}
