package io.idgraph.rpc;

/** The order of two clients' calls for one setting, by when they were sent. */
public final class CallOrder {
    /** No call lasts this long, so a greater difference is that of a clock which has jumped. */
    public static final long OVERTAKING_MILLIS_MAX = 15_000;

    private static final long FRESH_MILLIS = 250;

    private CallOrder() {}

    public static boolean isOvertaken(long sentAt, long lastSentAt) {
        return sentAt < lastSentAt && lastSentAt - sentAt < OVERTAKING_MILLIS_MAX;
    }

    /** Such a call has only the time of its receipt, which is not held against it, since nodes' clocks differ a little. */
    public static boolean isFresh(long ageMillis, TimeLimit limit) {
        return !limit.isDated() && ageMillis < FRESH_MILLIS && limit.millisLeft() >= 0;
    }
}
