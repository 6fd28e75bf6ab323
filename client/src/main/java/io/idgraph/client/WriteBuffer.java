package io.idgraph.client;

import io.idgraph.client.TenantBacklog.Pending;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The events that a writer holds, by tenant, within a limit on their size. Its monitor guards all of the writer. */
final class WriteBuffer {
    private final int bytesMax;
    private final boolean isShared;
    private final Map<String, TenantBacklog> backlogs = new HashMap<>();
    private final Map<String, RuntimeException> failures = new LinkedHashMap<>();

    /** For each flush under way, the failures since it began. A resume must not hide them from it. */
    private final Map<Thread, List<RuntimeException>> flushes = new HashMap<>();

    private long bytes;
    private long eventsAdded;
    private boolean closed;

    /** @param isShared whether a tenant may hold only as much as is free, so that one that waits leaves room for others */
    WriteBuffer(int bytesMax, boolean isShared) {
        if (bytesMax <= 0) {
            throw new IllegalArgumentException("the buffer's size must be positive");
        }
        this.bytesMax = bytesMax;
        this.isShared = isShared;
    }

    /** Blocks while it is full. {@code onFirst} gets the tenant's backlog if this event begins it. */
    synchronized CompletableFuture<Result> add(String tenant, byte[] json, Consumer<TenantBacklog> onFirst) {
        long cost = Pending.cost(json);
        await(() -> bytes == 0 || bytes + cost + leftFreeBy(tenant) <= bytesMax || failures.containsKey(tenant));
        rethrow(failures.get(tenant));
        if (closed) {
            throw new IllegalStateException("the writer is closed");
        }
        Pending event = new Pending(++eventsAdded, json, new CompletableFuture<>());
        TenantBacklog backlog = backlogs.computeIfAbsent(tenant, TenantBacklog::new);
        backlog.events.add(event);
        bytes += cost;
        backlog.bytes += cost;
        if (backlog.events.size() == 1) {
            onFirst.accept(backlog);
        }
        return event.result();
    }

    /** Frees the backlog's first events, which have their results. Says whether it has more. */
    synchronized boolean release(TenantBacklog backlog, int count) {
        for (int i = 0; i < count; i++) {
            long cost = Pending.cost(backlog.events.removeFirst().json());
            bytes -= cost;
            backlog.bytes -= cost;
        }
        if (backlog.events.isEmpty()) {
            backlogs.remove(backlog.tenant);
        }
        notifyAll();
        return !backlog.events.isEmpty();
    }

    /** A later event must not overtake the ones that failed, so the tenant takes no more. */
    synchronized void fail(TenantBacklog backlog, RuntimeException cause) {
        failures.put(backlog.tenant, cause);
        flushes.values().forEach(seen -> seen.add(cause));
        backlog.events.forEach(event -> event.result().completeExceptionally(cause));
        release(backlog, backlog.events.size());
    }

    synchronized void resume(String tenant) {
        failures.remove(tenant);
    }

    synchronized void flush() {
        long last = eventsAdded;
        List<RuntimeException> seen = new ArrayList<>(failures.values());
        flushes.put(Thread.currentThread(), seen);
        try {
            await(() -> backlogs.values().stream()
                    .allMatch(backlog -> backlog.events.getFirst().number() > last));
        } finally {
            flushes.remove(Thread.currentThread());
        }
        // One tenant's refusal must not pass for that of another, whose events may be saved.
        seen.sort(Comparator.comparing(failure -> failure instanceof IdgraphException e && e.saysNothingWasSaved()));
        seen.forEach(WriteBuffer::rethrow);
    }

    synchronized void close() {
        closed = true;
        flush();
    }

    private long leftFreeBy(String tenant) {
        TenantBacklog backlog = isShared ? backlogs.get(tenant) : null;
        return backlog == null ? 0 : backlog.bytes;
    }

    private void await(BooleanSupplier condition) {
        try {
            while (!condition.getAsBoolean()) {
                wait();
            }
        } catch (InterruptedException e) {
            throw IdgraphException.interrupted(e);
        }
    }

    private static void rethrow(@Nullable RuntimeException failure) {
        if (failure instanceof IdgraphException cause) {
            throw cause.again();
        } else if (failure != null) {
            throw new IllegalStateException("the writer has failed", failure);
        }
    }
}
