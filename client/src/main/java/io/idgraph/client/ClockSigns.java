package io.idgraph.client;

import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;

/**
 * Looks for signs that the times of receipt around a range came from wrong clocks. Clocks that were fast show by going back
 * when they are set, however long after the range. Slow ones show by the senders' times, which run ahead of them.
 */
final class ClockSigns {
    /** A write enters the log within 7 seconds or never, and clocks that agree differ by one. */
    static final long SLACK_MILLIS = 15_000;

    /** If slow clocks have moved any of a range's entries before it, the last ones before it are theirs. */
    private static final int LINKS_BEFORE = 20;

    private final LogRange range;
    private final Deque<Boolean> wereAheadBefore = new ArrayDeque<>();
    private long aheadLessOthersWithin;
    private long latest = Long.MIN_VALUE / 2;
    private long wentBackAt;

    ClockSigns(LogRange range) {
        this.range = range;
    }

    /** For each entry from some way before the range to the end of the log. */
    void follow(LogEntry entry) {
        Long time = RangeReader.timeOf(entry);
        if (time == null || !range.byTime()) {
            return;
        }
        if (wentBackAt == 0 && time < latest - SLACK_MILLIS) {
            wentBackAt = entry.position();
        }
        latest = Math.max(latest, time);
        Long ts = entry.ts();
        if (!entry.op().equals("link") || ts == null || ts == 0 || time > range.to()) {
            return;
        }
        boolean isAhead = ts > time + SLACK_MILLIS;
        if (time >= range.from()) {
            aheadLessOthersWithin += isAhead ? 1 : -1;
        } else if (wereAheadBefore.add(isAhead) && wereAheadBefore.size() > LINKS_BEFORE) {
            wereAheadBefore.remove();
        }
    }

    void check(LogRange found) {
        if (wentBackAt != 0) {
            throw refusal(
                    "the log's times go back at position " + wentBackAt + ", because nodes' clocks were wrong", found);
        }
        if (aheadLessOthersWithin > 0 || 2 * Collections.frequency(wereAheadBefore, true) > wereAheadBefore.size()) {
            throw refusal(
                    "most links around the range are dated after their receipt, so the nodes' clocks were slow or the senders' fast",
                    found);
        }
    }

    /** @param leadMillis how far the cluster's clocks are now ahead of the caller's, by which the range was presumably read */
    static void checkLead(long leadMillis, LogRange found) {
        if (Math.abs(leadMillis) > SLACK_MILLIS) {
            throw refusal(
                    "the cluster's clocks are " + Math.abs(leadMillis) / 1000 + " s "
                            + (leadMillis < 0 ? "behind" : "ahead of") + " this machine's",
                    found);
        }
    }

    /** Nothing says since when the clocks had been wrong. */
    static void checkSteps(long inDoubtUntil, LogRange range, LogRange found) {
        if (range.from() <= inDoubtUntil) {
            throw refusal(
                    "the cluster's clocks were set, so the log's times up to " + Instant.ofEpochMilli(inDoubtUntil)
                            + " may be wrong",
                    found);
        }
    }

    private static IdgraphException refusal(String sign, LogRange found) {
        String guess = found.to() == 0 ? "" : ". By the log's own times it is " + found.from() + " to " + found.to();
        return new IdgraphException(409, "conflict", sign + ". Give the range as positions" + guess, null);
    }
}
