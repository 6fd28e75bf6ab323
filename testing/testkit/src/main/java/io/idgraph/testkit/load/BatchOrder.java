package io.idgraph.testkit.load;

import java.util.concurrent.atomic.AtomicLong;

/** Hands batch numbers to concurrent senders. */
public interface BatchOrder {
    long NONE = -1;

    /** The next batch to send, or {@link #NONE} when this sender is no longer needed. */
    long take();

    default void acknowledged(long number) {}

    /** Every {@code step}th number from {@code first} up to, but not including, {@code end}. */
    static BatchOrder counting(long first, long end, int step) {
        var next = new AtomicLong(first);
        return () -> {
            long number = next.getAndAdd(step);
            return number < end ? number : NONE;
        };
    }
}
