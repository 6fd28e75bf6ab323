package io.idgraph.rpc;

import io.idgraph.platform.Loop;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.HashMap;
import java.util.Map;

/**
 * Puts a deadline in terms of another node's monotonic clock, which each of its replies shows. That clock has run on while
 * the reply travelled, so the other node's deadline is never the later one. No wall clock has to be right.
 */
final class PeerClocks {
    /** Two clocks may differ in speed by one part in so many. */
    private static final long DRIFT_ONE_IN = 50;

    /** Each of the two clocks is rounded down. */
    private static final long ROUNDING_MILLIS = 2;

    private final Loop loop;
    private final long life;
    private final Map<String, Reading> readings = new HashMap<>();

    /** A time on the clock of one node, between its start and its end. */
    record Moment(long life, long millis) {
        static final Moment UNKNOWN = new Moment(0, 0);

        static Moment read(ByteReader in) {
            return new Moment(in.i64(), in.i64());
        }

        ByteWriter writeTo(ByteWriter out) {
            return out.i64(life).i64(millis);
        }
    }

    private record Reading(Moment theirs, long ownMillis) {}

    PeerClocks(Loop loop, long life) {
        this.loop = loop;
        this.life = life;
    }

    Moment now() {
        return new Moment(life, loop.millis());
    }

    void heard(String node, Moment theirs) {
        readings.put(node, new Reading(theirs, loop.millis()));
    }

    /** The deadline is in {@link Loop#millis}. */
    Moment onClockOf(String node, long deadline) {
        Reading last = readings.get(node);
        return last == null
                ? Moment.UNKNOWN
                : new Moment(last.theirs.life, last.theirs.millis + leastThatPassesIn(deadline - last.ownMillis));
    }

    /** Whether a node that has just been heard would find any time left. */
    boolean leavesTime(long deadline) {
        return leastThatPassesIn(deadline - loop.millis()) > 0;
    }

    /** A moment of another life says nothing, and so counts as past. */
    TimeLimit until(Moment end) {
        return () -> end.life == life ? end.millis - loop.millis() : -1;
    }

    private static long leastThatPassesIn(long ownMillis) {
        return ownMillis - ownMillis / DRIFT_ONE_IN - ROUNDING_MILLIS;
    }
}
