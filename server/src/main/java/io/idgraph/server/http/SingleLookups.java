package io.idgraph.server.http;

import org.jspecify.annotations.Nullable;

/**
 * Answers one connection's bodiless GETs that have one key, on one thread. They are too many to be worth a {@link Request}
 * each, so it is given only their targets. It must take no lock that a loop takes.
 */
public interface SingleLookups {
    /** False unless the target is a plain lookup that the key may make at this moment. The next three calls speak of it. */
    boolean read(byte[] bytes, int targetStart, int targetEnd);

    String account();

    /** Null if it has to wait. Otherwise the answer is short and whole, and valid until the thread's next. */
    @Nullable
    Response answerAtOnce();

    /** For one that has to wait, if only for those before it. */
    Waiter open(WaitingLookup lookup);

    Rank rank();

    void answered(int status, long nanos);

    /** Brings a {@link WaitingLookup} to its answer. */
    interface Waiter {
        /** Called while it is the first in line. Gives null only if it has declined, or will wake the lookup. */
        @Nullable
        Response answer();

        /** Called while it is further back, to begin whatever it would otherwise wait for as the first. */
        void prepare();
    }
}
