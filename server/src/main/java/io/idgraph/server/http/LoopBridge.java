package io.idgraph.server.http;

import io.idgraph.rpc.Futures;
import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Supplier;

/**
 * Carries calls from one HTTP thread to the node's loop, and their results back. Waking a thread costs more than a
 * small request does, so all that gathers during one turn of either thread crosses together.
 */
final class LoopBridge {
    private final Mailbox calls;
    private final Mailbox results;

    private final EventLoop httpThread;
    private final Executor loop;
    private final boolean isOnLoop;

    LoopBridge(EventLoop httpThread, Executor loop, boolean isOnLoop) {
        this.httpThread = httpThread;
        this.loop = loop;
        this.isOnLoop = isOnLoop;
        calls = new Mailbox(httpThread, loop);
        results = new Mailbox(loop, httpThread);
    }

    boolean isOnLoop() {
        return isOnLoop;
    }

    <T> CompletableFuture<T> call(Supplier<CompletableFuture<T>> call) {
        if (!httpThread.inEventLoop()) {
            // A request that ran out of time may go on where it began, after its connection has moved here.
            return CompletableFuture.supplyAsync(() -> call(call), httpThread).thenCompose(result -> result);
        }
        if (isOnLoop) {
            // A later result waits for a task of its own, or the next request would run in the midst of protocol code.
            CompletableFuture<T> direct = Futures.attempt(call);
            return direct.isDone() ? direct : direct.whenCompleteAsync((_, _) -> {}, loop);
        }
        CompletableFuture<T> result = new CompletableFuture<>();
        // On the loop a throw would stop the node.
        calls.post(() -> Futures.attempt(call)
                .whenComplete((value, thrown) -> results.post(() -> {
                    if (thrown == null) {
                        result.complete(value);
                    } else {
                        result.completeExceptionally(thrown);
                    }
                })));
        return result;
    }

    /** Used by the sender's thread only. */
    private static final class Mailbox {
        private final Executor sender;
        private final Executor receiver;
        private List<Runnable> posted = new ArrayList<>();

        Mailbox(Executor sender, Executor receiver) {
            this.sender = sender;
            this.receiver = receiver;
        }

        void post(Runnable task) {
            posted.add(task);
            if (posted.size() == 1) {
                sender.execute(this::deliver);
            }
        }

        private void deliver() {
            List<Runnable> tasks = posted;
            posted = new ArrayList<>();
            try {
                receiver.execute(() -> tasks.forEach(Runnable::run));
            } catch (RejectedExecutionException shuttingDown) {
                // The connections that waited for these are closed.
            }
        }
    }
}
