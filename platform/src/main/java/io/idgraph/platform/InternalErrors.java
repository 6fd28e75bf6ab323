package io.idgraph.platform;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import org.slf4j.LoggerFactory;

/** Where an exception goes that nothing expected and that need not stop the node. Any thread. */
public final class InternalErrors {
    private static final LongAdder COUNT = new LongAdder();

    private InternalErrors() {}

    public static void report(Throwable thrown) {
        COUNT.increment();
        LoggerFactory.getLogger(InternalErrors.class).error("Internal error", thrown);
    }

    /** Since the process started. */
    public static long count() {
        return COUNT.sum();
    }

    /** Like {@code whenComplete}, which would bury what the callback throws in a future that nobody holds. */
    @SuppressWarnings("FutureReturnValueIgnored") // That future cannot fail.
    public static <T> void whenDone(CompletableFuture<T> future, BiConsumer<? super T, Throwable> callback) {
        future.handle((value, thrown) -> {
            try {
                callback.accept(value, thrown);
            } catch (RuntimeException | Error unexpected) {
                report(unexpected);
            }
            return null;
        });
    }
}
