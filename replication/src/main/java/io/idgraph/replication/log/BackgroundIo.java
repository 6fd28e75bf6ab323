package io.idgraph.replication.log;

import io.idgraph.platform.Disk;
import io.idgraph.platform.Loop;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;

/** Keeps the loop from ever waiting for a disk to read or write. */
public record BackgroundIo(Loop loop, Disk disk) {
    /** Either callback runs as a task of its own, so that no future can swallow what it throws. */
    public <T> void run(Disk.Blocking<T> calls, Consumer<T> then, Consumer<IOException> otherwise) {
        await(disk.offLoop(calls), then, otherwise);
    }

    /** The same for calls that are under way. */
    public <T> void await(CompletableFuture<T> calls, Consumer<T> then, Consumer<IOException> otherwise) {
        calls.whenComplete((result, thrown) -> {
            Throwable failure = thrown instanceof CompletionException ? thrown.getCause() : thrown;
            loop.execute(failure instanceof IOException e ? () -> otherwise.accept(e) : () -> then.accept(result));
        });
    }
}
