package io.idgraph.platform;

import java.util.concurrent.CompletableFuture;

/** Extends a file by durable writes, one at a time. It may leave zeros after what it has written. */
public interface Appender {
    /**
     * Writes and syncs the first bytes of the array, off the loop. They must not change until the future completes.
     * After a failure any part of them may be in the file, and this appender is of no more use.
     */
    CompletableFuture<Void> append(byte[] source, int length);

    /** How long the disk took over the last append, without the wait for a busy loop to hear of it. */
    long lastAppendMillis();

    /** Not while an append is under way. */
    void close();
}
