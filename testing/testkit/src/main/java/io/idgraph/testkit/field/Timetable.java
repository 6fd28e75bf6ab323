package io.idgraph.testkit.field;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import org.HdrHistogram.Histogram;

/**
 * Runs a sender at a fixed rate on its event loop, whatever became of its earlier requests, and tells when all of
 * those have ended.
 */
final class Timetable {
    /** A driver that is behind still reads its answers. */
    private static final int TURNS_IN_A_ROW_MAX = 64;

    private final ScheduledExecutorService loop;
    private final Window window;
    private final Histogram lateness;
    private final CompletableFuture<Boolean> finished = new CompletableFuture<>();
    private long turn;
    private long unfinished;
    private boolean over;

    Timetable(ScheduledExecutorService loop, Window window, Histogram lateness) {
        this.loop = loop;
        this.window = window;
        this.lateness = lateness;
    }

    /** Gives {@code send} the time at which each turn was due. {@code phase}, from 0 to 1, staggers several drivers. */
    CompletableFuture<?> run(double turnsPerSecond, double phase, LongConsumer send) {
        later(0, () -> advance(1e9 / turnsPerSecond, phase, send));
        return finished;
    }

    void later(long delayNanos, Runnable task) {
        var _ = loop.schedule(() -> guarded(task), delayNanos, TimeUnit.NANOSECONDS);
    }

    /** A fault of the driver's own must end the run, not vanish in the loop. */
    void guarded(Runnable task) {
        try {
            task.run();
        } catch (RuntimeException e) {
            finished.completeExceptionally(e);
        }
    }

    long unfinished() {
        return unfinished;
    }

    void began(int items) {
        unfinished += items;
    }

    void ended(int items) {
        unfinished -= items;
        if (over && unfinished == 0) {
            finished.complete(true);
        }
    }

    private void advance(double periodNanos, double phase, LongConsumer send) {
        for (int inARow = 0; ; inARow++, turn++) {
            double offset = window.nanosUntilDue((turn + phase) * periodNanos);
            if (!(offset < window.endNanos() - window.startNanos())) {
                over = true;
                ended(0);
                return;
            }
            long due = window.startNanos() + (long) offset;
            long late = System.nanoTime() - due;
            if (late < 0 || inARow == TURNS_IN_A_ROW_MAX) {
                later(Math.max(1, -late), () -> advance(periodNanos, phase, send));
                return;
            }
            if (window.times(due)) {
                lateness.recordValue(late);
            }
            send.accept(due);
        }
    }
}
