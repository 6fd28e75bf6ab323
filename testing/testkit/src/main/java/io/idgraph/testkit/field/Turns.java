package io.idgraph.testkit.field;

import io.idgraph.testkit.Workers;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/** Blocking calls at a fixed rate. Each is timed from when it was due, except in the first third, which warms up. */
final class Turns {
    private static final int THREADS = 64;

    interface Call {
        void make(long turn) throws IOException;
    }

    private final Histogram nanos = new ConcurrentHistogram(3);

    Turns(Workers workers, int perSecond, int seconds, Call call) {
        long start = System.nanoTime();
        long turns = (long) perSecond * seconds;
        var next = new AtomicLong();
        for (int i = 0; i < THREADS; i++) {
            workers.start(() -> {
                for (long turn = next.getAndIncrement();
                        turn < turns && !workers.hasFailed();
                        turn = next.getAndIncrement()) {
                    long due = start + TimeUnit.SECONDS.toNanos(turn) / perSecond;
                    while (System.nanoTime() < due) {
                        LockSupport.parkNanos(due - System.nanoTime());
                    }
                    call.make(turn);
                    if (turn >= turns / 3) {
                        nanos.recordValue(System.nanoTime() - due);
                    }
                }
            });
        }
    }

    double millisAt(double percentile) {
        return Math.round(nanos.getValueAtPercentile(percentile) / 1e5) / 10.0;
    }
}
