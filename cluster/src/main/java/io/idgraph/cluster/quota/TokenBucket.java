package io.idgraph.cluster.quota;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.List;

/** One rate's tokens. A batch is taken whole, so the bucket may go into debt. */
final class TokenBucket {
    /** Over a second, so that a client which waits as {@code Retry-After} says loses nothing by it. */
    private static final double BURST_SECONDS = 1.25;

    /** Without some debt, small requests would keep the bucket too low for any larger one. */
    private static final double DEBT_SECONDS = 0.5;

    /** In any such time, at most a quarter more than the rate may pass. */
    private static final int WINDOW_SECONDS = 10;

    /** How long an asker counts as having found its bucket empty. It spans {@code Retry-After} and a failed call. */
    static final long LATELY_MILLIS = 2_000;

    private long perSecond;
    private double tokens;
    private long countedAt;
    private long emptyAt = Long.MIN_VALUE;

    /**
     * @param needs of the requests that wait, in order. Each is granted whole or not at all
     * @param spare wanted for requests to come
     * @param foundEmpty whether a bucket of this rate has lately granted the asker less than it wanted
     */
    record Ask(List<Integer> needs, long spare, boolean foundEmpty) {
        static Ask read(ByteReader in) {
            return new Ask(in.list(ByteReader::smallVarint), in.varint(), in.bool());
        }

        void writeTo(ByteWriter out) {
            out.list(needs, (need, to) -> to.varint(need)).varint(spare).bool(foundEmpty);
        }
    }

    /** @param waitMillis until there is more, or 0 if all was granted */
    record Grant(long tokens, long waitMillis) {
        static Grant read(ByteReader in) {
            return new Grant(in.varint(), in.varint());
        }

        void writeTo(ByteWriter out) {
            out.varint(tokens).varint(waitMillis);
        }
    }

    static double mostAtOnce(long perSecond) {
        return 1.25 * WINDOW_SECONDS * perSecond;
    }

    /** What a higher rate adds to the burst is there at once, so a new bucket is full. */
    void setRate(long rate, long now) {
        if (rate != perSecond) {
            tokens = level(now) + BURST_SECONDS * Math.max(0, rate - perSecond);
            // A debt that was brief at the old rate must not last long at the new.
            tokens = tokens < 0 && rate < perSecond ? tokens * rate / perSecond : tokens;
            countedAt = now;
            perSecond = rate;
        }
    }

    Grant grant(Ask ask, long now) {
        // The empty bucket was another, so this one has taken over from it, and the burst is spent.
        if (ask.foundEmpty && emptyAt < now - 2 * LATELY_MILLIS) {
            take(burst(), level(now), now);
            emptyAt = now;
        }
        Grant grant = draw(ask, now);
        if (grant.waitMillis > 0) {
            emptyAt = now;
        }
        return grant;
    }

    private Grant draw(Ask ask, long now) {
        long granted = 0;
        for (int need : ask.needs) {
            double required = Math.clamp(need - DEBT_SECONDS * perSecond, 1, burst());
            if (level(now) < required) {
                return new Grant(granted, (long) Math.ceil((required - level(now)) * 1000 / perSecond));
            }
            // A large batch keeps what has come in while its sender's wait was rounded up to seconds.
            boolean hasJustFilled = unbounded(now) <= required + perSecond;
            take(costOf(need), hasJustFilled ? unbounded(now) : level(now), now);
            granted += need;
        }
        long spare = Math.clamp((long) level(now), 0, Math.max(0, ask.spare));
        if (spare > 0) {
            take((double) spare, level(now), now);
        }
        return new Grant(
                granted + spare, spare < ask.spare ? 1 + (long) (Math.max(0, -level(now)) * 1000 / perSecond) : 0);
    }

    /** For how long it is in debt, if that is longer than small requests make it. Otherwise 0. */
    long longDebtMillis(long now) {
        double seconds = -level(now) / perSecond;
        return seconds > BURST_SECONDS ? (long) (seconds * 1000) : 0;
    }

    /** Takes on another bucket's debt. */
    void owe(long millis, long now) {
        take(0, Math.min(level(now), -millis / 1000.0 * perSecond), now);
        emptyAt = now + millis;
    }

    /** The most that a batch can take without a long debt. */
    static double mostWithoutLongDebt(long perSecond) {
        return 2 * BURST_SECONDS * perSecond;
    }

    void giveBack(long unused) {
        tokens += unused;
    }

    /** Whether a new one would do as well. */
    boolean isIdle(long now) {
        return unbounded(now) > burst() + perSecond;
    }

    /** Batches of several seconds' worth are spaced so that no window has one too many. */
    private double costOf(int need) {
        double perWindow = Math.max(1, Math.floor(mostAtOnce(perSecond) / need));
        return Math.max(need, WINDOW_SECONDS * (double) perSecond / perWindow);
    }

    private void take(double amount, double from, long now) {
        tokens = from - amount;
        countedAt = now;
    }

    private double level(long now) {
        return Math.min(burst(), unbounded(now));
    }

    private double unbounded(long now) {
        return tokens + (now - countedAt) / 1000.0 * perSecond;
    }

    private double burst() {
        return BURST_SECONDS * perSecond;
    }
}
