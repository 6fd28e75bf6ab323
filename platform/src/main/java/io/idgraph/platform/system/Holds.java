package io.idgraph.platform.system;

import java.lang.ref.WeakReference;
import java.util.function.ObjLongConsumer;

/** Times the loop's tasks, and reports those that hold it for long. */
final class Holds {
    static final String COLLECTOR = "collector";

    private static final long LONG_NANOS = 1_000_000;

    private ObjLongConsumer<String> listener = (_, _) -> {};
    private Object culprit = "";
    private long totalNanos;

    /** Any young collection clears it, which tells a pause from a slow task at no cost. */
    private WeakReference<Object> canary = new WeakReference<>(null);

    void reportTo(ObjLongConsumer<String> newListener) {
        listener = newListener;
    }

    /** Returns the time, for {@link #end}. */
    long begin(Runnable task) {
        culprit = task.getClass();
        if (canary.refersTo(null)) {
            canary = new WeakReference<>(new Object());
        }
        return System.nanoTime();
    }

    void blame(Object work) {
        culprit = work instanceof Enum ? work : work.getClass();
    }

    void end(long began) {
        long nanos = System.nanoTime() - began;
        totalNanos += nanos;
        if (nanos >= LONG_NANOS) {
            listener.accept(canary.refersTo(null) ? COLLECTOR : name(), nanos);
        }
    }

    /** Of all tasks so far, by the clock. */
    long totalNanos() {
        return totalNanos;
    }

    /** A lambda goes by the class that it was written in. */
    private String name() {
        if (!(culprit instanceof Class<?> type)) {
            return culprit.toString();
        }
        String name = type.getName();
        int lambda = name.indexOf("$$");
        return name.substring(name.lastIndexOf('.') + 1, lambda < 0 ? name.length() : lambda);
    }
}
