package io.idgraph.rpc;

import io.idgraph.platform.Loop;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.BooleanSupplier;

/**
 * Bounds how often the calls to one group are tried again while it does not answer. Each on its own timer, thousands of
 * them would take all of the time that the group's nodes need to come back. A few find out for the rest.
 */
final class RetryGate {
    private static final long ROUND_MILLIS = 20;
    private static final int RETRIES_PER_ROUND = 8;
    private static final long OPENINGS_APART_MILLIS = 250;

    /** A call that wants another try. */
    interface Retry {
        /** Returns false, having done nothing, if the call has ended. */
        boolean run();
    }

    private final Loop loop;
    private final BooleanSupplier isHopeless;
    private final Deque<Retry> waiting = new ArrayDeque<>();
    private int passed;
    private long openedAt;

    RetryGate(Loop loop, BooleanSupplier isHopeless) {
        this.loop = loop;
        this.isHopeless = isHopeless;
        openedAt = loop.millis();
    }

    /** Returns whether the retry has to wait. */
    boolean pass(Retry retry) {
        if (passed == RETRIES_PER_ROUND) {
            waiting.add(retry);
            return true;
        }
        if (retry.run() && passed++ == 0) {
            loop.schedule(ROUND_MILLIS, this::nextRound);
        }
        return false;
    }

    /** A call that never failed proves less, since those that wait may be failing for a reason of their own. */
    void answered(boolean afterRetries) {
        if (!waiting.isEmpty() && (afterRetries || loop.millis() - openedAt >= OPENINGS_APART_MILLIS)) {
            open();
        }
    }

    private void nextRound() {
        passed = 0;
        if (isHopeless.getAsBoolean()) {
            open();
        }
        while (passed < RETRIES_PER_ROUND && !waiting.isEmpty()) {
            pass(waiting.removeFirst());
        }
    }

    private void open() {
        openedAt = loop.millis();
        while (!waiting.isEmpty()) {
            loop.execute(waiting.removeFirst()::run);
        }
    }
}
