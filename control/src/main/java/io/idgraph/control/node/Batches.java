package io.idgraph.control.node;

import io.idgraph.rpc.Futures;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/** Sends what has gathered, one call at a time, so that a burst costs the control group few entries. */
final class Batches<T> {
    private final ControlLink link;
    private final BiFunction<List<T>, Long, CompletableFuture<?>> send;
    private List<T> waiting = new ArrayList<>();
    private CompletableFuture<Void> sent = new CompletableFuture<>();
    private long lastDeadline = Long.MIN_VALUE;
    private boolean isSending;

    /** @param send takes the items and a deadline */
    Batches(ControlLink link, BiFunction<List<T>, Long, CompletableFuture<?>> send) {
        this.link = link;
        this.send = send;
    }

    CompletableFuture<Void> add(T item, long deadline) {
        CompletableFuture<Void> result = link.await(sent, deadline);
        waiting.add(item);
        lastDeadline = Math.max(lastDeadline, deadline);
        if (!isSending) {
            sendWaiting();
        }
        return result;
    }

    private void sendWaiting() {
        isSending = !waiting.isEmpty();
        if (isSending) {
            List<T> items = waiting;
            CompletableFuture<Void> result = sent;
            waiting = new ArrayList<>();
            sent = new CompletableFuture<>();
            Futures.forward(send.apply(items, lastDeadline).thenAccept(_ -> {}), result);
            Futures.whenDone(result, (_, _) -> sendWaiting());
        }
    }
}
