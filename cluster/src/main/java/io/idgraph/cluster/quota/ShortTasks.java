package io.idgraph.cluster.quota;

import io.idgraph.platform.Loop;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;

/** Work on many tenants, in tasks short enough for the loop. */
final class ShortTasks {
    private static final int PER_TASK = 128;

    private ShortTasks() {}

    static CompletableFuture<Void> forEach(Loop loop, int[] tenants, IntConsumer action) {
        var done = new CompletableFuture<Void>();
        runFrom(0, loop, tenants, action, done);
        return done;
    }

    private static void runFrom(int from, Loop loop, int[] tenants, IntConsumer action, CompletableFuture<Void> done) {
        int to = Math.min(tenants.length, from + PER_TASK);
        Arrays.stream(tenants, from, to).forEach(action);
        if (to < tenants.length) {
            loop.execute(() -> runFrom(to, loop, tenants, action, done));
        } else {
            done.complete(null);
        }
    }
}
