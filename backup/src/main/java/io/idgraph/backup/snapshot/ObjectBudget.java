package io.idgraph.backup.snapshot;

import io.idgraph.platform.Loop;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Bounds the objects that a node holds at once, however many snapshots it is writing or loading. They take turns. */
final class ObjectBudget {
    /** Each is copied a few times on its way. */
    private static final long BYTES_MAX = 16 << 20;

    /** So that small ones are bounded in number. */
    private static final long BYTES_EACH_MIN = 256 << 10;

    private record Waiter(long bytes, CompletableFuture<Void> turn) {}

    private final Loop loop;
    private final Deque<Waiter> waiting = new ArrayDeque<>();
    private long held;

    ObjectBudget(Loop loop) {
        this.loop = loop;
    }

    /** Counts the bytes from the start of the work, which is always in a later task, to its end. */
    <T> CompletableFuture<T> holding(long aboutBytes, Supplier<CompletableFuture<T>> work) {
        var waiter = new Waiter(Math.clamp(aboutBytes, BYTES_EACH_MIN, BYTES_MAX), new CompletableFuture<>());
        waiting.add(waiter);
        admit();
        return waiter.turn().thenCompose(_ -> work.get()).whenComplete((_, _) -> {
            held -= waiter.bytes();
            admit();
        });
    }

    private void admit() {
        while (!waiting.isEmpty() && held + waiting.getFirst().bytes() <= BYTES_MAX) {
            Waiter next = waiting.removeFirst();
            held += next.bytes();
            loop.execute(() -> next.turn().complete(null));
        }
    }
}
