package io.idgraph.client;

import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;

/** The one timer thread of all clients. It ends while it is idle, so a client needs no closing. */
final class Timers {
    private static final ScheduledThreadPoolExecutor THREAD =
            new ScheduledThreadPoolExecutor(1, daemons("idgraph-timer"));

    static {
        THREAD.setRemoveOnCancelPolicy(true);
        THREAD.setKeepAliveTime(1, TimeUnit.MINUTES);
        THREAD.allowCoreThreadTimeOut(true);
    }

    private Timers() {}

    static Future<?> at(Deadline time, Runnable task) {
        return THREAD.schedule(task, time.nanosLeft(), TimeUnit.NANOSECONDS);
    }

    static ThreadFactory daemons(String name) {
        return task -> {
            Thread thread = new Thread(task, name);
            thread.setDaemon(true);
            return thread;
        };
    }
}
